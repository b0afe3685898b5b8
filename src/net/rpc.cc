#include "net/rpc.h"

#include <optional>

#include "base/errors.h"
#include "base/notifier.h"
#include "base/scope_exit.h"

namespace rostrum {

Task<Result<Bytes>> Rpc::CallEncoded(NodeId node, MessageType type, Bytes payload,
                                     TimePoint deadline) {
  std::optional<Result<Bytes>> outcome;
  Notifier replied(loop_);
  const CallId call = StartCall(node, type, std::move(payload), [&](Result<Bytes> reply) {
    outcome = std::move(reply);
    replied.NotifyAll();
  });
  const ScopeExit cancel_call([&] {
    if (!outcome) CancelCall(call);
  });
  co_await replied.Wait(deadline);
  if (!outcome) {
    const ErrorCode code = CancelCall(call) ? ErrorCode::kOutcomeUnknown : ErrorCode::kUnavailable;
    outcome = MakeError(code, "{} request timed out", type.name);
  }
  co_return std::move(*outcome);
}

}  // namespace rostrum
