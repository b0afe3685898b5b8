#include "client/admin_client.h"

#include <atomic>

#include "client/connection/connection_manager.h"

namespace rostrum {
namespace {

class NodeAdminClient final : public AdminClient {
 public:
  NodeAdminClient(std::shared_ptr<client::Connection> connection,
                  std::function<bool()> is_interrupted)
      : connection_(std::move(connection)), is_interrupted_(std::move(is_interrupted)) {}

  bool IsConnected() const override { return connection_->GetFailure().ok(); }

 private:
  struct Reply {
    Bytes payload;
    std::atomic<bool> has_arrived = false;
  };

  Result<Bytes> CallEncoded(MessageType type, Bytes payload, Duration timeout) override {
    const TimePoint deadline = AddTimeout(AddTimeout(Clock::now(), timeout), client::kReplyMargin);
    const auto reply = std::make_shared<Reply>();
    ROSTRUM_RETURN_IF_ERROR(connection_->StartCall(
        type, payload, [reply](client::Connection& /*connection*/, ByteView reply_payload) {
          reply->payload = CopyBytes(reply_payload);
          reply->has_arrived = true;
        }));
    const auto has_arrived = [&] { return reply->has_arrived.load(); };
    client::CallContext call(deadline, is_interrupted_);
    while (!has_arrived() && !connection_->HasFailed() && !call.HasExpired()) {
      ROSTRUM_RETURN_IF_ERROR(call.CheckInterruption());
      connection_->ProcessReplies(has_arrived, client::kCheckInterval);
    }
    if (has_arrived()) return std::move(reply->payload);
    ROSTRUM_RETURN_IF_ERROR(connection_->GetFailure());
    return MakeError(ErrorCode::kUnavailable, "node {:?} did not answer {} before the timeout",
                     connection_->node().name, type.name);
  }

  const std::shared_ptr<client::Connection> connection_;
  const std::function<bool()> is_interrupted_;
};

}  // namespace

Result<std::unique_ptr<AdminClient>> AdminClient::Connect(const ConnectOptions& options,
                                                          const CallOptions& call,
                                                          NodeRequirement requirement) {
  const Result<std::filesystem::path> space = ResolveSpacePath(options.space);
  ROSTRUM_RETURN_IF_ERROR(space);
  const client::ConnectorOptions connector_options{
      .space = *space,
      .node = options.node,
      .use_shared_memory = false,
      .is_admin = requirement == NodeRequirement::kRunning};
  const auto connections =
      std::make_shared<client::ConnectionManager>(connector_options, /*waits_for_named_node=*/true);
  client::CallContext context(call);
  Result<std::shared_ptr<client::Connection>> connection = connections->GetConnection(context);
  ROSTRUM_RETURN_IF_ERROR(connection);
  return std::unique_ptr<AdminClient>(
      std::make_unique<NodeAdminClient>(std::move(*connection), call.is_interrupted));
}

}  // namespace rostrum
