#include "node/session/remote_writer_watch.h"

#include <algorithm>

#include "protocol/names.h"
#include "protocol/supervision_messages.h"

namespace rostrum {
namespace {

constexpr size_t kMaxWatchedStreamCount = 256;
constexpr int kSilentProbeCount = 12;

}  // namespace

void RemoteWriterWatch::RecordPut(std::string_view name, RunId run) {
  if (run == 0) return;
  if (runs_.size() > kMaxWatchedStreamCount) runs_.clear();
  runs_[std::string(GetStreamName(name))] = {view_.map().GetStream(name).deletion_epoch, run};
  if (task_.GetTaskCount() == 0) task_.Spawn(ReportSilence());
}

Task<> RemoteWriterWatch::ReportSilence() {
  const Duration report_interval = view_.settings().failure_timeout / 4;
  const auto probe_interval = std::chrono::ceil<std::chrono::seconds>(report_interval);
  const Endpoint endpoint = channel_.GetClientEndpoint();
  channel_.StartHostProbes(probe_interval);
  while (true) {
    co_await Sleep(rpc_.loop(), report_interval);
    const std::optional<NodeId> leader = view_.FindLeader(kControllerGroup);
    if (!leader || channel_.GetHostSilence() < kSilentProbeCount * probe_interval) continue;
    for (const auto& [stream, run] : runs_) {
      if (view_.map().GetStream(stream).deletion_epoch == run.first)
        rpc_.Send(*leader,
                  SilentWriterNotice{stream, {run.second, host_, endpoint.address, endpoint.port}});
    }
  }
}

}  // namespace rostrum
