#include "launch/stop_space.h"

#include <algorithm>
#include <csignal>
#include <map>
#include <mutex>
#include <set>

#include "base/clock.h"
#include "base/file.h"
#include "base/host.h"
#include "base/parallel.h"
#include "client/admin_client.h"
#include "console/text.h"
#include "launch/flush_evidence.h"
#include "launch/process.h"
#include "launch/process_record.h"
#include "net/blocking_connect.h"
#include "store/shared_directory.h"

namespace rostrum {
namespace {

// How long a responsive node may take to accept a connection, or to exit with nothing to flush.
constexpr Duration kResponseTimeout = std::chrono::seconds(10);
// The time to find a node that runs although no process record says so.
constexpr Duration kStopProbeTimeout = std::chrono::seconds(2);
constexpr size_t kMaxConcurrentProbes = 64;

bool MayRunRemotely(const ProcessRecord& record) {
  return record.pid != 0 && record.host != GetHostName();
}

// Guards a deletion against a damaged record. A system call would read `path` only up to a NUL.
bool IsNodeDirectory(const SpaceDirectory& space, const ProcessRecord& record,
                     const std::filesystem::path& path) {
  return path.native().find('\0') == std::string::npos &&
         path == space.GetNodeDirectory(path.parent_path(), record.name);
}

// Returns the names that still satisfy `is_running` after `timeout`.
std::vector<std::string> WaitForExits(std::vector<std::string> names,
                                      const std::function<bool(const std::string&)>& is_running,
                                      Duration timeout) {
  PollUntil(
      [&] {
        std::erase_if(names, std::not_fn(is_running));
        return names.empty();
      },
      timeout);
  return names;
}

class SpaceStopper {
 public:
  SpaceStopper(const SpaceDirectory& space, Duration timeout)
      : space_(space), deadline_(AddTimeout(Clock::now(), timeout)) {
    for (const ProcessRecord& record : ListProcessRecords(space.path())) {
      if (record.IsRunningLocally()) local_records_[record.name] = record;
      // A paused node may hold the only replicas of a version, so it takes part in the flush.
      record.SendSignal(SIGCONT);
    }
  }

  Result<std::vector<std::string>> FlushAndStop() {
    FlushEvidence evidence(space_);
    // The coordinator may fail, or may reach only a part of the space.
    while (const std::unique_ptr<AdminClient> admin = ConnectToAnyNode()) {
      const Result<ShutdownReport> report = RequestShutdown(*admin, false, GetTimeLeft());
      if (report.code() == ErrorCode::kUnavailable && GetTimeLeft() > Duration()) continue;
      // After a failed flush, the nodes keep running so that nothing is lost.
      ROSTRUM_RETURN_IF_ERROR(report);
      evidence.AddReport(*report);
      if (evidence.CheckDataIsSaved().ok()) break;
    }
    ROSTRUM_RETURN_IF_ERROR(EndLocalProcesses(SIGTERM));
    ROSTRUM_RETURN_IF_ERROR(WaitForSavedLogs(evidence));
    Result<std::vector<std::string>> unflushed_names = evidence.CheckDataIsSaved();
    if (unflushed_names.ok()) evidence.RecordSuccess();
    return unflushed_names;
  }

  Result<std::vector<std::string>> Discard() {
    std::set<std::string> remaining_names;
    if (const std::unique_ptr<AdminClient> admin = ConnectToAnyNode()) {
      const Result<ShutdownReport> report =
          RequestShutdown(*admin, true, std::min(GetTimeLeft(), kResponseTimeout));
      // A node with its own copy of the space directory has no process record in this one.
      if (report.ok()) {
        for (const UnconfirmedNode& node : report->unconfirmed_nodes)
          remaining_names.insert(node.name);
      }
    }
    ROSTRUM_RETURN_IF_ERROR(EndLocalProcesses(SIGKILL));
    for (const ProcessRecord& record : ListProcessRecords(space_.path())) {
      if (record.host == GetHostName()) {
        remaining_names.erase(record.name);
      } else if (!stopped_names_.contains(record.name)) {
        remaining_names.insert(record.name);
      }
    }
    ROSTRUM_RETURN_IF_ERROR(DeleteSpace(space_));
    return std::vector(remaining_names.begin(), remaining_names.end());
  }

 private:
  Duration GetTimeLeft() const { return GetRemainingTime(Clock::now(), deadline_); }

  // Process records only shorten the search. They can be missing, unreadable, or from another PID
  // namespace.
  Duration ChooseConnectTimeout() const {
    const std::vector<ProcessRecord> records = ListProcessRecords(space_.path());
    if (std::ranges::any_of(records, &ProcessRecord::IsRunningLocally) ||
        std::ranges::any_of(records, MayRunRemotely)) {
      return kResponseTimeout;
    }
    return FlushEvidence(space_).CheckDataIsSaved().ok() ? Duration() : kStopProbeTimeout;
  }

  std::unique_ptr<AdminClient> ConnectToAnyNode() const {
    const Duration timeout = std::min(GetTimeLeft(), ChooseConnectTimeout());
    if (timeout == Duration()) return nullptr;
    auto admin = AdminClient::Connect({.space = space_.path()}, {timeout});
    return admin.ok() ? *std::move(admin) : nullptr;
  }

  Result<ShutdownReport> RequestShutdown(AdminClient& admin, bool discard, Duration timeout) {
    Result<ShutdownReport> report = admin.Call(session::ShutdownRequest{discard, timeout});
    ROSTRUM_RETURN_IF_ERROR(report);
    stopped_names_.insert(report->stopped_names.begin(), report->stopped_names.end());
    const auto is_running = [this](const std::string& name) {
      const Result<ProcessRecord> record = ReadProcessRecord(space_.path(), name);
      return local_records_.contains(name) ? local_records_[name].IsRunningLocally()
                                           : record.ok() && record->pid != 0;
    };
    WaitForExits(report->stopped_names, is_running, kResponseTimeout);
    PollUntil([this] { return !IsAnyProcessExiting(space_.path()); }, kResponseTimeout);
    return report;
  }

  // Returns those of `names` that accept no connection for kResponseTimeout, although their process
  // records show no exit. A node accepts connections until it has written its shutdown record.
  std::vector<std::string> ListSilentNodes(std::vector<std::string> names) const {
    std::set<std::string> responsive_names;
    std::mutex mutex;
    RunInParallel(names.size(), kMaxConcurrentProbes, [&](size_t index) {
      const std::string& name = names[index];
      const TimePoint deadline = Clock::now() + kResponseTimeout;
      const auto is_responsive = [&] {
        const Result<NodeContact> contact = space_.ReadContact(name);
        const Result<ProcessRecord> record = ReadProcessRecord(space_.path(), name);
        return !contact.ok() || !record.ok() || !MayRunRemotely(*record) ||
               ConnectTcp(*contact, Plane::kSession, space_.token(), deadline).ok();
      };
      if (!PollUntil(is_responsive, kResponseTimeout)) return;
      const std::lock_guard lock(mutex);
      responsive_names.insert(name);
    });
    std::erase_if(names, [&](const std::string& name) { return responsive_names.contains(name); });
    return names;
  }

  // A node confirms its stop before it saves its logs, and writes its shutdown record afterwards.
  Status WaitForSavedLogs(FlushEvidence& evidence) const {
    std::vector<std::string> names;
    for (const ProcessRecord& record : ListProcessRecords(space_.path())) {
      if (!record.shared_directory.empty() && stopped_names_.contains(record.name))
        names.push_back(record.name);
    }
    const auto is_saving = [&](const std::string& name) {
      if (space_.HasShutdownRecord(name)) return false;
      const Result<ProcessRecord> record = ReadProcessRecord(space_.path(), name);
      return record.ok() && (record->IsRunningLocally() || MayRunRemotely(*record));
    };
    std::vector<std::string> saving_names = WaitForExits(names, is_saving, kStopProbeTimeout);
    do {
      for (const std::string& name : ListSilentNodes(saving_names)) {
        if (!is_saving(name)) continue;
        evidence.RetractConfirmation(name);
        std::erase(names, name);
        std::erase(saving_names, name);
      }
      saving_names = WaitForExits(saving_names, is_saving, kStopProbeTimeout);
    } while (!saving_names.empty() && GetTimeLeft() > Duration());
    std::erase_if(names,
                  [this](const std::string& name) { return space_.HasShutdownRecord(name); });
    if (names.empty()) return {};
    const Result<ProcessRecord> record = ReadProcessRecord(space_.path(), names.front());
    return MakeError(ErrorCode::kUnavailable,
                     "the logs are not confirmed as saved in --spill-dir: {}; {}: {}. `rostrum up` "
                     "resumes the space while their --data-dir is intact",
                     SummarizeList(names), names.front(),
                     record.ok() && !record->error.empty() ? record->error
                                                           : "it is still writing, or has crashed");
  }

  Status EndLocalProcesses(int signal_number) {
    std::vector<std::string> names;
    for (const auto& [name, record] : local_records_) {
      record.SendSignal(signal_number);
      names.push_back(name);
    }
    const auto is_running = [this](const std::string& name) {
      return local_records_[name].IsRunningLocally();
    };
    names = WaitForExits(names, is_running, std::max(GetTimeLeft(), kResponseTimeout));
    if (names.empty()) return {};
    return MakeError(ErrorCode::kUnavailable, "still running at the timeout: {}",
                     SummarizeList(names));
  }

  const SpaceDirectory& space_;
  const TimePoint deadline_;
  std::map<std::string, ProcessRecord> local_records_;
  std::set<std::string> stopped_names_;
};

}  // namespace

Result<std::vector<std::string>> StopSpace(const SpaceDirectory& space,
                                           const StopOptions& options) {
  SpaceStopper stopper(space, options.timeout);
  return options.discard ? stopper.Discard() : stopper.FlushAndStop();
}

Status DeleteSpace(const SpaceDirectory& space) {
  for (const ProcessRecord& record : ListProcessRecords(space.path())) {
    if (record.host == GetHostName() && IsNodeDirectory(space, record, record.node_directory))
      ROSTRUM_RETURN_IF_ERROR(RemoveRecursively(record.node_directory));
    if (IsNodeDirectory(space, record, record.shared_directory))
      ROSTRUM_RETURN_IF_ERROR(RemoveSharedDirectory(record.shared_directory));
  }
  ROSTRUM_RETURN_IF_ERROR(RemoveProcessRecords(space.path()));
  ROSTRUM_RETURN_IF_ERROR(RemoveRecursively(space.path() / kSavedOptionsFile));
  ROSTRUM_RETURN_IF_ERROR(RemoveRecursively(space.path() / kNodeNamesFile));
  ROSTRUM_RETURN_IF_ERROR(RemoveRecursively(space.path() / kUnfinishedRestoreFile));
  ROSTRUM_RETURN_IF_ERROR(RemoveRecursively(space.path() / kAncestryFile));
  return space.Remove();
}

}  // namespace rostrum
