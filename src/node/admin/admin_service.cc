#include "node/admin/admin_service.h"

#include "cluster/controller_messages.h"
#include "cluster/voter_fault_reporter.h"
#include "node/admin/admin_drain.h"
#include "node/admin/admin_recovery.h"
#include "node/admin/admin_shutdown.h"
#include "node/admin/admin_status.h"
#include "node/admin/admin_streams.h"
#include "node/admin/run_monitor.h"
#include "node/admin/shutdown_participant.h"

namespace rostrum {
namespace {

Status MakeNoMapError() {
  return {
      ErrorCode::kUnavailable,
      "the node has no cluster map: `rostrum init` has not run, or too few nodes have restarted "
      "to recover the controller"};
}

class AdminServiceImpl final : public AdminService {
 public:
  AdminServiceImpl(const AdminContext& context, AdminCallbacks callbacks)
      : context_(context), callbacks_(std::move(callbacks)), handlers_(context.rpc.dispatcher()) {
    handlers_.Register<UsageRequest>([this](UsageRequest /*request*/) {
      return UsageReply{callbacks_.get_usage(), context_.view.IsReady() && !callbacks_.is_exiting(),
                        context_.loop.GetTime() - join_time_};
    });
    handlers_.Register<DiskErrorRequest>(
        [this](DiskErrorRequest /*request*/) { return callbacks_.get_usage().disk_error; });
    tasks_.Spawn(RecordJoins());
    tasks_.Spawn(CompleteLocalDrain(context_));
  }

  std::unique_ptr<RpcHandlers> RegisterSession(Dispatcher& dispatcher) override {
    auto handlers = std::make_unique<RpcHandlers>(dispatcher);
    handlers->Register<session::InitRequest>(std::bind_front(InitializeSpace, context_));
    handlers->Register<session::ShutdownRequest>(std::bind_front(ShutDownSpace, context_, &tasks_));
    handlers->Register<session::DrainRequest>(std::bind_front(DrainNode, context_));
    handlers->Register<session::RemoveNodeRequest>(std::bind_front(RemoveNode, context_));
    handlers->Register(this, &AdminServiceImpl::HandleStatus);
    RegisterStreamHandlers(context_, *handlers);
    run_monitor_.RegisterSession(*handlers);
    RegisterRecoveryHandlers(context_, *handlers);
    return handlers;
  }

 private:
  Task<> RecordJoins() {
    while (true) {
      co_await context_.view.WaitForChange();
      if (context_.view.local_incarnation() <= last_incarnation_) continue;
      last_incarnation_ = context_.view.local_incarnation();
      join_time_ = context_.loop.GetTime();
    }
  }

  Task<Result<SpaceStatus>> HandleStatus(session::StatusRequest request) {
    const TimePoint deadline = context_.loop.MakeDeadline(request.timeout);
    const bool has_map = co_await context_.AwaitLocalMap(
        Epoch{1}, std::min(deadline, context_.loop.MakeDeadline(
                                         context_.view.settings().failure_timeout / 4)));
    if (!has_map) co_return MakeNoMapError();
    co_return co_await CollectStatus(context_, deadline);
  }

  AdminContext context_;
  AdminCallbacks callbacks_;
  RunMonitor run_monitor_{context_};
  ShutdownParticipant shutdown_participant_{context_, callbacks_};
  Incarnation last_incarnation_{};  // Of this process.
  TimePoint join_time_;
  TaskGroup tasks_;
  RpcHandlers handlers_;
};

}  // namespace

std::unique_ptr<AdminService> AdminService::Create(Rpc& rpc, ClusterView& view,
                                                   LeaderClient& leaders,
                                                   AdminCallbacks callbacks) {
  return std::make_unique<AdminServiceImpl>(AdminContext{rpc.loop(), rpc, view, leaders},
                                            std::move(callbacks));
}

}  // namespace rostrum
