#include "net/rpc.h"

#include <optional>

#include "base/errors.h"
#include "base/notifier.h"
#include "base/scope_exit.h"

namespace rostrum {

Task<Result<Bytes>> Rpc::CallEncoded(NodeId node, MessageType type, Bytes payload,
                                     TimePoint deadline) {
  return RunCall(node, type, std::move(payload), deadline, std::nullopt);
}

Task<Result<Bytes>> Rpc::RunCall(NodeId node, MessageType type, Bytes payload, TimePoint deadline,
                                 std::optional<Duration> silence_timeout) {
  std::optional<Result<Bytes>> outcome;
  Notifier ended(loop_);
  const CallId call = StartCall(node, type, std::move(payload), [&](Result<Bytes> reply) {
    outcome = std::move(reply);
    ended.NotifyAll();
  });
  const auto abandon_call = [&] {
    const bool was_sent = CancelCall(call);
    if (was_sent && type.is_cancellable)
      SendEncoded(node, GetCancelCallType(type.plane), Encode(ToInteger(call)));
    return was_sent;
  };
  const ScopeExit cancel_call([&] {
    if (!outcome) abandon_call();
  });
  const TimePoint wake_time = silence_timeout ? loop_.MakeDeadline(*silence_timeout / 2) : deadline;
  co_await ended.Wait(wake_time);
  if (!outcome && silence_timeout) {
    TaskGroup probes;
    probes.Spawn(ProbeCall(node, type.plane, call, *silence_timeout, ended));
    co_await ended.Wait();
  }
  if (!outcome) {
    const ErrorCode code = abandon_call() ? ErrorCode::kOutcomeUnknown : ErrorCode::kUnavailable;
    outcome = MakeError(code, "{} request timed out", type.name);
  }
  co_return std::move(*outcome);
}

Task<> Rpc::ProbeCall(NodeId node, Plane plane, CallId call, Duration silence_timeout,
                      Notifier& ended) {
  while (true) {
    const TimePoint deadline = loop_.MakeDeadline(silence_timeout / 2);
    auto probe = DecodeReply<bool>(
        CallEncoded(node, GetProbeCallType(plane), Encode(ToInteger(call)), deadline));
    const Result<bool> is_running = co_await probe;
    if (!is_running.ok() || !*is_running) break;
    co_await Sleep(loop_, silence_timeout / 2);
  }
  ended.NotifyAll();
}

}  // namespace rostrum
