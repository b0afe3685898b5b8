#include "client/runs.h"

#include <algorithm>
#include <charconv>
#include <cstdlib>
#include <cstring>
#include <string>
#include <thread>

#include "client/client_impl.h"
#include "protocol/names.h"
#include "protocol/run_messages.h"

namespace rostrum {
namespace {

Status AddResumeStepNames(Client::Impl& impl, const std::string& stream, Run& run,
                          client::CallContext& context) {
  session::ListPublishersRequest request{stream, run.step.value()};
  while (true) {
    auto page = impl.Call(request, context);
    ROSTRUM_RETURN_IF_ERROR(page);
    std::ranges::move(page->names, std::back_inserter(run.names));
    if (!page->next_cursor) return {};
    request.cursor = std::move(*page->next_cursor);
  }
}

// Only one of the concurrent callers succeeds in each round, so the others must spread out.
Status SleepAfterConflict(uint32_t conflict_count, client::CallContext& context) {
  constexpr uint32_t kMaxDoublingCount = 10;
  const Duration max_delay =
      std::chrono::milliseconds(1 << std::min(conflict_count, kMaxDoublingCount));
  client::CallContext delay = context.WithDeadline(std::min(
      context.deadline(), Clock::now() + Duration(client::GenerateRandomId() % max_delay.count())));
  while (!delay.HasExpired()) {
    std::this_thread::sleep_for(std::min(delay.GetRemainingTime(), client::kCheckInterval));
    ROSTRUM_RETURN_IF_ERROR(context.CheckInterruption());
  }
  return {};
}

// A new run would supersede `rostrum run`, which would then end this process. A user may set
// ROSTRUM_RUN too, but only that command sets ROSTRUM_NAME_COUNT.
Status CheckIsUnsupervised(std::string_view stream) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): Rostrum never modifies the environment.
  if (std::getenv("ROSTRUM_NAME_COUNT") == nullptr) return {};
  const Result<RunId> run = client::ResolveRun(stream, std::nullopt);
  if (!run.ok() || *run == 0) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "`rostrum run` has begun run {} of stream {:?} for this process; resume from "
                   "$ROSTRUM_START_STEP instead of calling begin_run",
                   *run, stream);
}

// The client reads the previous run itself, so a request that a frozen node sends late names a run
// that is no longer the current one.
Result<Run> ReplaceRun(Client::Impl& impl, std::string_view stream, uint64_t name_count,
                       const BeginRunOptions& options, const CallOptions& call) {
  const std::optional<RunId> previous_run = options.previous_run;
  ROSTRUM_RETURN_IF_ERROR(ValidateStreamName(stream));
  if (name_count == 0) {
    return Status(ErrorCode::kInvalidArgument, "name_count is 0; it must be at least 1");
  }
  ROSTRUM_RETURN_IF_ERROR(CheckIsUnsupervised(stream));
  ROSTRUM_RETURN_IF_ERROR(impl.CheckHasAllSteps());
  BeginRunRequest request{.stream = std::string(stream),
                          .name_count = name_count,
                          .token = client::GenerateRandomId(),
                          .loss_policy = options.loss_policy,
                          .max_kept_step = options.max_kept_step};
  client::CallContext context(call);
  for (uint32_t conflict_count = 1;; ++conflict_count) {
    const Result<RunState> state = impl.Call(session::GetRunRequest{request.stream}, context);
    ROSTRUM_RETURN_IF_ERROR(state);
    if (previous_run && state->run.id != previous_run) {
      return MakeError(ErrorCode::kFenced, "stream {:?} is in run {}, not in previous_run {}",
                       stream, state->run.id, *previous_run);
    }
    request.previous_run = state->run.id;
    request.call_epoch = state->epoch;
    request.refusal_count = state->refusal_count;
    Result<std::optional<Run>> run = impl.Call(session::BeginRunRequest{request}, context);
    ROSTRUM_RETURN_IF_ERROR(run);
    if (*run) {
      if ((*run)->step && (*run)->names.empty())
        ROSTRUM_RETURN_IF_ERROR(AddResumeStepNames(impl, request.stream, **run, context));
      std::ranges::sort((*run)->names, [](const std::string& left, const std::string& right) {
        return strverscmp(left.c_str(), right.c_str()) < 0;
      });
      return std::move(**run);
    }
    ROSTRUM_RETURN_IF_ERROR(SleepAfterConflict(conflict_count, context));
    if (context.HasExpired()) {
      return MakeError(ErrorCode::kUnavailable,
                       "another call replaced run {} of stream {:?} before the timeout",
                       request.previous_run, stream);
    }
  }
}

}  // namespace

Result<RunId> client::ResolveRun(std::string_view name, std::optional<RunId> run) {
  if (run) return *run;
  const char* variable = std::getenv("ROSTRUM_RUN");  // NOLINT(concurrency-mt-unsafe)
  const std::string_view text = variable == nullptr ? "" : variable;
  if (text.empty()) return RunId{0};
  const size_t separator = text.rfind(':');
  const std::string_view stream = text.substr(0, separator);
  RunId id = 0;
  if (separator != std::string_view::npos && ValidateStreamName(stream).ok()) {
    const auto [end, error] = std::from_chars(text.begin() + separator + 1, text.end(), id);
    if (end == text.end() && id > 0) return stream == GetStreamName(name) ? id : RunId{0};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "ROSTRUM_RUN is {:?}; it must be STREAM:ID, such as \"field:3\"", text);
}

Result<Run> Client::BeginRun(std::string_view stream, uint64_t name_count,
                             const CallOptions& call) {
  return ReplaceRun(*impl_, stream, name_count, {}, call);
}

Result<Run> Client::BeginRun(std::string_view stream, uint64_t name_count,
                             const BeginRunOptions& options, const CallOptions& call) {
  return ReplaceRun(*impl_, stream, name_count, options, call);
}

Result<Run> Client::BeginRun(std::string_view stream, uint64_t name_count, RunId previous_run,
                             const CallOptions& call) {
  return ReplaceRun(*impl_, stream, name_count, {.previous_run = previous_run}, call);
}

Result<RunStatus> Client::GetRun(std::string_view stream, const CallOptions& call) {
  ROSTRUM_RETURN_IF_ERROR(ValidateStreamName(stream));
  const Result<RunState> state = impl_->Call(session::GetRunRequest{std::string(stream)}, call);
  ROSTRUM_RETURN_IF_ERROR(state);
  return state->run;
}

}  // namespace rostrum
