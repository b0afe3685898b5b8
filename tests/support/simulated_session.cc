#include "support/simulated_session.h"

#include <utility>

#include "base/checksum.h"

namespace rostrum {

class SimulatedSession::Channel : public SessionChannel {
 public:
  explicit Channel(std::shared_ptr<NodeEnd> node_end) : node_end_(std::move(node_end)) {}

  void Start(Dispatcher& dispatcher, std::function<void()> on_close) override {
    *node_end_ = {&dispatcher, std::move(on_close)};
  }
  bool IsLocal() const override { return true; }
  void RetainUntilPipeCloses(std::shared_ptr<void> /*resource*/) override {}

 private:
  std::shared_ptr<NodeEnd> node_end_;
};

SimulatedSession::SimulatedSession(EventLoop& loop, SimulatedHost& host)
    : loop_(loop), host_(host), process_(host.process) {
  PostToNode([&host, node_end = node_end_] {
    host.process->node->AcceptSession(std::make_unique<Channel>(node_end));
  });
}

SimulatedSession::~SimulatedSession() {
  PostToNode([node_end = node_end_] { node_end->on_close(); });
}

Task<Status> SimulatedSession::SendHello() {
  const session::HelloRequest request{};
  const Result<session::HelloReply> reply = co_await Call(request, Duration::zero());
  if (reply.ok() && reply->is_ready) co_return Status();
  co_return MakeError(ErrorCode::kUnavailable, "node {} is not ready", host_.contact.name);
}

Task<session::CommitPutRequest> SimulatedSession::WriteObject(session::BeginPutRequest request) {
  const auto reply = co_await Call(request, request.timeout);
  const ObjectDescriptor& object = reply->object;
  const auto memory = host_.process->store->FindCopy(object.id)->PinMemory();
  session::ChunksWrittenNotice notice{.put = request.header.id};
  for (uint32_t index = 0; index < object.GetChunkCount(); ++index) {
    notice.checksums.push_back(ComputeChecksum(memory->GetChunk(index)));
  }
  Send(notice);
  co_return session::CommitPutRequest{
      .put = notice.put,
      .checksum = CombineChecksums(notice.checksums, object.chunk_size, object.size),
      .timeout = request.timeout,
      .final_id = notice.put};
}

Task<Result<Bytes>> SimulatedSession::CallEncoded(MessageType type, Bytes payload,
                                                  Duration timeout) {
  if (!IsOpen()) co_return Status(ErrorCode::kUnavailable, "the session is closed");
  const Future<Bytes> reply(loop_);
  SendEncoded(type, std::move(payload), [reply](Bytes bytes, const ReplyLease& /*lease*/) {
    reply.SetValue(std::move(bytes));
  });
  const bool has_reply = co_await reply.Wait(loop_.MakeDeadline(timeout + std::chrono::seconds(1)));
  if (!has_reply) co_return MakeError(ErrorCode::kOutcomeUnknown, "no reply to {}", type.name);
  co_return std::move(reply.GetValue());
}

void SimulatedSession::SendEncoded(MessageType type, Bytes payload, Responder responder) {
  PostToNode(
      [node_end = node_end_, type, payload = std::move(payload), responder = std::move(responder)] {
        node_end->dispatcher->Dispatch(type.id, payload, responder);
      });
}

void SimulatedSession::PostToNode(EventLoop::Callback callback) {
  if (const auto process = process_.lock()) process->loop.Post(std::move(callback));
}

}  // namespace rostrum
