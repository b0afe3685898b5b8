#include "bench/status_sampler.h"

namespace rostrum {

StatusSampler::StatusSampler(const BenchSpace& space, HistoryWriter& history)
    : space_(space),
      history_(history),
      thread_([this](const std::stop_token& stop) { SampleUntilStopped(stop); }) {}

void StatusSampler::OnNodesFailed(std::vector<std::string> failed_nodes,
                                  std::string surviving_node) {
  const std::scoped_lock lock(mutex_);
  failed_nodes_ = std::move(failed_nodes);
  node_ = std::move(surviving_node);
}

bool StatusSampler::IsAwaitingRepair() const {
  const std::scoped_lock lock(mutex_);
  return !failed_nodes_.empty();
}

StatusSample StatusSampler::GetLatestSample() const {
  const std::scoped_lock lock(mutex_);
  return latest_sample_;
}

void StatusSampler::SampleUntilStopped(const std::stop_token& stop) {
  using namespace std::chrono_literals;
  std::string node;
  for (bool is_last = false; !is_last;) {
    is_last = stop.stop_requested();
    const Result<SpaceStatus> status = space_.FetchStatus(node);
    std::unique_lock lock(mutex_);
    if (status.ok()) {
      latest_sample_ = SummarizeStatus(*status);
      history_.RecordNote({.operation = "status", .details = latest_sample_});
      if (latest_sample_.IsRepaired(failed_nodes_)) failed_nodes_.clear();
    }
    stopped_.wait_for(lock, stop, failed_nodes_.empty() ? 1000ms : 100ms, [] { return false; });
    node = node_;
  }
}

StatusSample StatusSampler::SummarizeStatus(const SpaceStatus& status) {
  StatusSample sample{.problems = status.problems};
  for (const NodeStatus& node : status.nodes) {
    const std::string& name = node.entry.contact.name;
    if (node.entry.state == NodeState::kDead) sample.dead_nodes.push_back(name);
    sample.ram_used_bytes += node.usage.ram_used_bytes;
    sample.disk_used_bytes += node.usage.disk_used_bytes;
    NodeUsage& usage = last_usage_[name];
    if (node.usage.ram_capacity_bytes > 0) usage = node.usage;
    sample.sent_bytes += usage.sent_bytes;
    sample.disk_written_bytes += usage.disk_written_bytes;
    sample.disk_read_bytes += usage.disk_read_bytes;
    sample.cpu_time += usage.cpu_time;
    if (usage.disk_written_bytes > 0) sample.node_written_bytes[name] = usage.disk_written_bytes;
    if (usage.disk_read_bytes > 0) sample.node_read_bytes[name] = usage.disk_read_bytes;
  }
  for (const RaftGroupSummary& shard : status.shards) sample.shard_leaders.push_back(shard.leader);
  for (const auto& [name, stream] : status.streams) {
    sample.live_count += stream.live.version_count;
    sample.under_protected_count += stream.under_protected_count;
    sample.lost_count += stream.lost_count;
  }
  return sample;
}

}  // namespace rostrum
