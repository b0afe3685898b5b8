#include "bench/campaign/repair_benchmark.h"

#include <algorithm>
#include <functional>
#include <map>
#include <numeric>

#include "base/errors.h"
#include "bench/client_threads.h"
#include "bench/payload.h"
#include "bench/run_summary.h"
#include "bench/statistics.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

std::string GetRetainedName(uint32_t node_index) { return fmt::format("retained/{}", node_index); }

// Returns the time of the first status in which every failed node is dead.
std::optional<WallTime> FindDetectionTime(const std::vector<HistoryRecord>& records,
                                          const FaultDetails& fault) {
  for (const HistoryRecord& record : records) {
    if (record.operation == "status" && record.details.get<StatusSample>().AreDead(fault.nodes)) {
      return record.call_time;
    }
  }
  return std::nullopt;
}

// The retained versions, and the figures of their repair.
class RepairBenchmark {
 public:
  explicit RepairBenchmark(const RepairOptions& options)
      : options_(options), config_(options.campaign.config) {}

  Status PutRetainedVersions(BenchSpace& space);
  Status VerifyRetainedVersions(BenchSpace& space, const std::vector<NodeContact>& nodes) const;
  void ExtendReport(const std::vector<HistoryRecord>& records, Report& report) const;

 private:
  Status VerifyVersion(Client& client, const VersionInfo& info, const CallOptions& call) const;
  void ReportRepairTime(const FaultDetails& fault, double repair_seconds, Report& report) const;

  const RepairOptions& options_;
  const CampaignConfig& config_;
  std::vector<VersionInfo> retained_versions_;
};

Status RepairBenchmark::PutRetainedVersions(BenchSpace& space) {
  const uint32_t node_count = options_.campaign.space.local.node_count;
  retained_versions_.resize(size_t{node_count} * options_.retained_count);
  fmt::print(stderr, "Putting {} retained versions\n", retained_versions_.size());
  ClientThreads threads(space, space.network());
  for (uint32_t node = 0; node < node_count; ++node) {
    threads.Start(node, [this, node, node_count](Client& client, const CallOptions& call) {
      const std::string name = GetRetainedName(node);
      Bytes payload(config_.snapshot_size);
      for (int64_t step = 0; step < options_.retained_count; ++step) {
        FillPayload(MakePayloadSeed(name, step), payload);
        Result<VersionInfo> info = client.Put(name, ByteView(payload), {.step = step}, call);
        ROSTRUM_RETURN_IF_ERROR(info);
        retained_versions_[step * node_count + node] = std::move(*info);
      }
      return Status();
    });
  }
  return threads.Join();
}

Status RepairBenchmark::VerifyRetainedVersions(BenchSpace& space,
                                               const std::vector<NodeContact>& nodes) const {
  // Nothing is timed any more, so the links need not be slow.
  constexpr uint64_t kLinkRateFactor = 10;
  std::vector<uint32_t> hosts(options_.campaign.space.local.node_count);
  std::iota(hosts.begin(), hosts.end(), 0);
  ROSTRUM_RETURN_IF_ERROR(
      space.network()->SetLinkRate(hosts, kLinkRateFactor * config_.network.link_rate));
  ClientThreads threads(space, space.network());
  for (size_t first = 0; first < nodes.size(); ++first) {
    threads.Start(
        GetNodeIndex(nodes[first].name), [&, first](Client& client, const CallOptions& call) {
          for (size_t index = first; index < retained_versions_.size(); index += nodes.size()) {
            ROSTRUM_RETURN_IF_ERROR(VerifyVersion(client, retained_versions_[index], call));
          }
          return Status();
        });
  }
  return threads.Join();
}

Status RepairBenchmark::VerifyVersion(Client& client, const VersionInfo& info,
                                      const CallOptions& call) const {
  const Result<Object> object = client.Get(info.name, {.selector = {info.version}}, call);
  ROSTRUM_RETURN_IF_ERROR(object);
  if (object->bytes.size() == config_.snapshot_size &&
      VerifyPayload(MakePayloadSeed(info.name, info.step.value()), object->bytes)) {
    return {};
  }
  return MakeError(ErrorCode::kLost, "version {} of {:?} differs from its put", info.version,
                   info.name);
}

void RepairBenchmark::ExtendReport(const std::vector<HistoryRecord>& records,
                                   Report& report) const {
  const RunSummary summary = SummarizeRun(records);
  if (!summary.fault || !summary.repair_time) return;
  const WallTime start_time = FindDetectionTime(records, *summary.fault).value();
  const WallTime end_time = summary.fault->time + *summary.repair_time;
  report.AddSeconds("detection_seconds", "Time to declare the nodes dead",
                    ToSeconds(start_time - summary.fault->time));
  ReportRepairTime(*summary.fault, ToSeconds(end_time - start_time), report);

  std::vector<double> handoff_seconds;
  for (const auto& [key, step] : summary.steps) {
    if (GetStreamName(key.first) != config_.GetStream("snapshot") || step.due_time < start_time ||
        step.due_time > end_time) {
      continue;
    }
    handoff_seconds.push_back(step.delivery_time && !step.was_refused
                                  ? ToSeconds(*step.delivery_time - step.due_time)
                                  : kInfiniteSeconds);
  }
  report.AddDistribution("repair_handoff_seconds", "Hand-off, during repair", handoff_seconds);
}

void RepairBenchmark::ReportRepairTime(const FaultDetails& fault, double repair_seconds,
                                       Report& report) const {
  const auto has_failed = [&](const ReplicaInfo& replica) {
    return std::ranges::count(fault.nodes, replica.node) > 0;
  };
  uint64_t repaired_bytes = 0;
  std::map<std::string, uint64_t> source_bytes;
  uint64_t max_source_bytes = 0;
  for (const VersionInfo& info : retained_versions_) {
    std::vector<ReplicaInfo> sources = info.replicas;
    const uint64_t byte_count = std::erase_if(sources, has_failed) * info.size;
    repaired_bytes += byte_count;
    for (const ReplicaInfo& source : sources) {
      max_source_bytes =
          std::max(max_source_bytes, source_bytes[source.node] += byte_count / sources.size());
    }
  }
  const auto link_rate = static_cast<double>(config_.network.link_rate);
  const auto survivor_count =
      static_cast<double>(options_.campaign.space.local.node_count - fault.nodes.size());
  const double campaign_rate =
      static_cast<double>(config_.simulation_ranks * config_.snapshot_size) /
      ToSeconds(config_.period);
  report.AddBytes("repaired_bytes", "Retained bytes on the failed nodes", repaired_bytes);
  report.AddSeconds("repair_seconds", "Time to repair", repair_seconds);
  report.AddSeconds(
      "spare_bandwidth_limit_seconds", "  limit set by all spare link bandwidth",
      static_cast<double>(repaired_bytes) / (survivor_count * link_rate - campaign_rate));
  report.AddSeconds("busiest_source_limit_seconds", "  limit set by the busiest source's link",
                    static_cast<double>(max_source_bytes) / link_rate);
}

}  // namespace

Status RunRepairBenchmark(RepairOptions options) {
  CampaignOptions& campaign = options.campaign;
  if (!campaign.space.space_path.empty() || campaign.config.network.link_rate == 0) {
    return {ErrorCode::kInvalidArgument,
            "bench repair needs a --link-rate above 0, and excludes --space"};
  }
  if (campaign.config.run_id.empty()) campaign.config.run_id = "repair";
  LocalSpaceOptions& local = campaign.space.local;
  if (local.ram_bytes == 0) {
    const uint64_t replica_count = campaign.space.settings.tolerated_failures + 1;
    local.ram_bytes = 16 * kMiB + (3 * replica_count * options.retained_count / 2 + 12) *
                                      campaign.config.snapshot_size;
  }
  RepairBenchmark benchmark(options);
  campaign.before_run = std::bind_front(&RepairBenchmark::PutRetainedVersions, &benchmark);
  campaign.after_run = std::bind_front(&RepairBenchmark::VerifyRetainedVersions, &benchmark);
  return RunCampaign(campaign, std::bind_front(&RepairBenchmark::ExtendReport, &benchmark));
}

}  // namespace rostrum
