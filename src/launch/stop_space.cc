#include "launch/stop_space.h"

#include <algorithm>
#include <csignal>

#include "base/clock.h"
#include "base/file.h"
#include "base/host.h"
#include "client/admin_client.h"
#include "console/text.h"
#include "launch/launched_processes.h"
#include "launch/process_record.h"

namespace rostrum {
namespace {

// How long a responsive node may take to accept a connection, or to exit with nothing to flush.
constexpr Duration kResponseTimeout = std::chrono::seconds(10);

bool MayRunRemotely(const ProcessRecord& record) {
  return record.pid != 0 && record.host != GetHostName();
}

// Waits until no record satisfies `is_running`. Returns the names of those that still do.
std::vector<std::string> WaitForExits(std::vector<ProcessRecord> records,
                                      const std::function<bool(const ProcessRecord&)>& is_running,
                                      Duration timeout) {
  PollUntil(
      [&] {
        std::erase_if(records, std::not_fn(is_running));
        return records.empty();
      },
      timeout);
  std::vector<std::string> names(records.size());
  std::ranges::transform(records, names.begin(), &ProcessRecord::name);
  return names;
}

// Returns whether any node answered.
Result<bool> RequestShutdown(const SpaceDirectory& space, const StopOptions& options) {
  const auto admin =
      AdminClient::Connect({.space = space.path()}, {std::min(options.timeout, kResponseTimeout)});
  if (!admin.ok()) return false;
  ROSTRUM_RETURN_IF_ERROR((*admin)->Call(
      session::ShutdownRequest{.discard = options.discard, .timeout = options.timeout}));
  return true;
}

}  // namespace

Result<std::vector<std::string>> StopSpace(const SpaceDirectory& space,
                                           const StopOptions& options) {
  const TimePoint deadline = AddTimeout(Clock::now(), options.timeout);
  const std::vector<ProcessRecord> records = ListProcessRecords(space.path());
  const auto is_local = std::mem_fn(&ProcessRecord::IsRunningLocally);
  // A stopped node may hold the only replicas of a version, so it takes part in the flush.
  for (const ProcessRecord& record : records) record.SendSignal(SIGCONT);

  Result<bool> was_answered = false;
  if (std::ranges::any_of(records, is_local) || std::ranges::any_of(records, MayRunRemotely)) {
    StopOptions request = options;
    if (options.discard) request.timeout = std::min(options.timeout, kResponseTimeout);
    was_answered = RequestShutdown(space, request);
  }
  // After a failed flush, the nodes keep running so that nothing is lost. Without a quorum, each
  // node still flushes by itself on SIGTERM.
  if (!options.discard && was_answered.code() != ErrorCode::kUnavailable) {
    ROSTRUM_RETURN_IF_ERROR(was_answered);
  }
  const bool has_stopped = was_answered.ok() && *was_answered;
  const Duration exit_timeout = has_stopped ? kResponseTimeout : Duration();
  const auto is_remote = [&](const ProcessRecord& record) {
    const Result<ProcessRecord> current = ReadProcessRecord(space.path(), record.name);
    return current.ok() && MayRunRemotely(*current);
  };
  WaitForExits(
      records, [&](const ProcessRecord& record) { return is_local(record) || is_remote(record); },
      exit_timeout);
  std::vector<std::string> unconfirmed_names;
  for (const ProcessRecord& record : records) {
    const bool keeps_data = options.discard && record.pid == 0 && record.host != GetHostName();
    if (keeps_data || is_remote(record)) unconfirmed_names.push_back(record.name);
    if (!record.IsLauncher()) {
      record.SendSignal(options.discard ? SIGKILL : SIGTERM);
    } else if (options.discard || has_stopped) {
      record.SendSignal(SIGTERM);  // srun then kills its tasks, which could not flush.
    }
  }
  const std::vector<std::string> running_names = WaitForExits(
      records, is_local, std::max(GetRemainingTime(Clock::now(), deadline), kResponseTimeout));
  if (!running_names.empty()) {
    return MakeError(ErrorCode::kUnavailable, "still running at the timeout: {}",
                     SummarizeList(running_names));
  }
  if (options.discard) ROSTRUM_RETURN_IF_ERROR(DeleteSpace(space));
  return unconfirmed_names;
}

Status DeleteSpace(const SpaceDirectory& space) {
  for (const ProcessRecord& record : ListProcessRecords(space.path())) {
    // The suffix guards against a damaged record.
    if (record.host == GetHostName() && record.node_directory.ends_with(space.GetId())) {
      ROSTRUM_RETURN_IF_ERROR(RemoveRecursively(record.node_directory));
    }
  }
  ROSTRUM_RETURN_IF_ERROR(RemoveProcessRecords(space.path()));
  ROSTRUM_RETURN_IF_ERROR(RemoveRecursively(space.path() / kSavedOptionsFile));
  return space.Remove();
}

}  // namespace rostrum
