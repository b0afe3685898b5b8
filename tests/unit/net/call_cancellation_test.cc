#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "base/errors.h"
#include "base/scope_exit.h"
#include "support/loopback_node.h"
#include "support/simulated_network.h"

namespace rostrum {
namespace {

struct QueuedReadRequest {
  static constexpr MessageType kType{Plane::kData, "QueuedRead", Abandonment::kCancelsHandler};
  using Reply = EmptyReply;

  Duration queue_time = std::chrono::hours(1);
};

class QueuedReadService {
 public:
  explicit QueuedReadService(Rpc& rpc) : loop_(rpc.loop()), handlers_(rpc.dispatcher()) {
    handlers_.Register(this, &QueuedReadService::HandleRead);
  }

  bool WaitForRunningCount(int count) const {
    const TimePoint deadline = MakeTestDeadline();
    while (running_count_ != count && Clock::now() < deadline)
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    return running_count_ == count;
  }

 private:
  Task<Result<EmptyReply>> HandleRead(QueuedReadRequest request) {
    ++running_count_;
    const ScopeExit end_read([this] { --running_count_; });
    co_await Sleep(loop_, request.queue_time);
    co_return EmptyReply();
  }

  EventLoop& loop_;
  std::atomic<int> running_count_ = 0;
  RpcHandlers handlers_;
};

class QueuedReadNode : public LoopbackNode {
 public:
  explicit QueuedReadNode(std::string name) : LoopbackNode(std::move(name), kTestToken) {
    ROSTRUM_CHECK(network().Start({}).ok());
  }
  ~QueuedReadNode() { Stop(); }

  const QueuedReadService& service() const { return service_; }

 private:
  QueuedReadService service_{GetRpc()};
};

TEST(CallCancellationTest, CancellationAndClosedConnectionEndOnlyTheirHandlers) {
  QueuedReadNode holder("holder");
  QueuedReadNode cancelling_caller("cancelling");
  std::optional<QueuedReadNode> exiting_caller(std::in_place, "exiting");
  const QueuedReadRequest request;
  for (QueuedReadNode* caller : {&cancelling_caller, &*exiting_caller, &holder}) {
    caller->AddPeer(holder);
    std::ignore = caller->StartTask(caller->GetRpc().Call(holder.GetId(), request, kNoDeadline));
  }
  ASSERT_TRUE(holder.service().WaitForRunningCount(3));
  cancelling_caller.CancelTasks();
  ASSERT_TRUE(holder.service().WaitForRunningCount(2));
  exiting_caller.reset();
  ASSERT_TRUE(holder.service().WaitForRunningCount(1));
  holder.CancelTasks();
  EXPECT_TRUE(holder.service().WaitForRunningCount(0));
}

TEST(CallCancellationTest, CallWaitsOnlyWhileItsHandlerIsKnownToRun) {
  constexpr NodeId kCaller{0};
  constexpr NodeId kHolder{1};
  constexpr Duration kSilenceTimeout = std::chrono::seconds(4);
  SimulatedLoop loop;
  SimulatedNetwork network(loop);
  Rpc& rpc = network.GetRpc(kCaller, Plane::kData);
  std::optional<QueuedReadService> service(std::in_place, network.GetRpc(kHolder, Plane::kData));
  const QueuedReadRequest request{std::chrono::minutes(10)};
  EXPECT_TRUE(loop.RunTask(rpc.CallWhileRunning(kHolder, request, kSilenceTimeout)).ok());

  const auto expect_failure_after = [&](const std::function<void()>& inject_fault) {
    const Future<Result<EmptyReply>> reply(loop);
    TaskGroup tasks;
    tasks.Spawn(ResolveFuture(rpc.CallWhileRunning(kHolder, request, kSilenceTimeout), reply));
    loop.RunFor(std::chrono::minutes(1));
    ASSERT_FALSE(reply.IsReady());
    inject_fault();
    ASSERT_TRUE(loop.RunUntil([&] { return reply.IsReady(); }, kSilenceTimeout * 9 / 8));
    EXPECT_EQ(reply.GetValue().code(), ErrorCode::kOutcomeUnknown);
  };
  expect_failure_after([&] { service.emplace(network.GetRpc(kHolder, Plane::kData)); });
  expect_failure_after([&] { network.PartitionNodes({kCaller}, {kHolder}); });
}

}  // namespace
}  // namespace rostrum
