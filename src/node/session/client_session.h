#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "cluster/rank_reporter.h"
#include "net/node_network.h"
#include "node/admin/admin_service.h"
#include "node/session/archive_handlers.h"
#include "node/session/arrival_handlers.h"
#include "node/session/get_handlers.h"
#include "node/session/metadata_handlers.h"
#include "node/session/put_handlers.h"
#include "node/session/run_handlers.h"
#include "node/session/subscription_handlers.h"
#include "node/session/worker_handlers.h"
#include "protocol/heartbeat_messages.h"
#include "protocol/read_lease_messages.h"

namespace rostrum {

// One client's connection. Destroying it cancels the client's operations and releases its pins.
class ClientSession {
 public:
  ClientSession(std::unique_ptr<SessionChannel> channel, PutServices& services,
                ObjectReader& reader, SharedStepReads& shared_step_reads, AdminService& admin);

  // `on_close` must destroy the session.
  void Start(std::function<void()> on_close) { channel_->Start(dispatcher_, std::move(on_close)); }

 private:
  // The handlers that need an initialized cluster map.
  struct Operations {
    Operations(SessionContext& context, PutServices& services)
        : rank_reporter(context.rpc, context.view),
          puts(context, services),
          gets(context, services.holder),
          arrivals(context, services.holder),
          metadata(context),
          runs(context),
          workers(context),
          archives(context),
          subscriptions(context) {}

    RankReporter rank_reporter;
    PutHandlers puts;
    GetHandlers gets;
    ArrivalHandlers arrivals;
    MetadataHandlers metadata;
    RunHandlers runs;
    WorkerHandlers workers;
    ArchiveHandlers archives;
    SubscriptionHandlers subscriptions;
  };

  Result<session::HelloReply> AnswerHello(const session::HelloRequest& request);
  Result<EmptyReply> AnswerPing(const session::PingRequest& request);
  void RecordHeartbeat(const session::HeartbeatNotice& notice);
  Task<> WatchHeartbeats();
  Task<> ReportSilentMembers(std::vector<SilentMemberNotice> notices);
  void EndOperations(const session::CloseNotice& notice);
  void ReleasePins(const session::ReleasePinsNotice& notice);
  void ForwardReadLease(const session::ForwardReadLeaseNotice& message);
  void SharePinsWithChild(const session::ForkNotice& notice);

  PutServices& services_;
  Dispatcher dispatcher_;
  std::unique_ptr<SessionChannel> channel_;
  SessionContext context_;
  std::optional<Operations> operations_;
  std::unique_ptr<RpcHandlers> admin_handlers_;
  uint32_t silent_check_count_ = 0;
  TaskGroup heartbeat_watch_;
  TaskGroup silence_reporter_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
