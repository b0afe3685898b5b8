#include "directory/subscription/slow_paths.h"

#include <algorithm>

namespace rostrum {
namespace {

constexpr size_t kMaxPathsPerProducer = 8;
constexpr uint32_t kSlowProducerFailureCount = 4;

}  // namespace

void SlowPaths::RecordFastTransfer(NodeId producer, NodeId member_node) {
  const auto entry = producers_.find(producer);
  if (entry == producers_.end()) return;
  entry->second.failure_count = 0;
  std::erase_if(entry->second.paths,
                [&](const Path& path) { return path.member_node == member_node; });
}

void SlowPaths::RecordSlowTransfer(NodeId producer, NodeId member_node, ObjectId object,
                                   double seconds_per_byte, double weight, TimePoint now) {
  auto& [paths, failure_count, failure_time] = producers_[producer];
  Path previous;
  if (const auto entry = std::ranges::find(paths, member_node, &Path::member_node);
      entry != paths.end()) {
    previous = *entry;
    paths.erase(entry);
  } else if (paths.size() == kMaxPathsPerProducer) {
    paths.erase(paths.begin());
  }
  Path path{member_node, object, seconds_per_byte, weight, now, previous.earlier_weight};
  if (previous.object == object) {
    path.weight = std::max(weight, previous.weight);
  } else {
    path.earlier_weight += previous.weight;
  }
  paths.push_back(path);
  if (!path.IsConfirmed() || previous.IsConfirmed()) return;
  ++failure_count;
  failure_time = now;
}

void SlowPaths::RemoveExpiredEntries(TimePoint now) {
  for (auto entry = producers_.begin(); entry != producers_.end();) {
    std::vector<Path>& paths = entry->second.paths;
    std::erase_if(paths, [&](const Path& path) {
      return now >= path.update_time + 2 * tunables_.probation_time;
    });
    entry = paths.empty() ? producers_.erase(entry) : std::next(entry);
  }
}

double SlowPaths::GetSecondsPerByte(NodeId producer, NodeId member_node, TimePoint now) const {
  const auto entry = producers_.find(producer);
  if (entry == producers_.end() || entry->second.paths.empty()) return 0;
  const std::vector<Path>& paths = entry->second.paths;
  if (IsProducerSlow(producer, now)) return paths.back().seconds_per_byte;
  const auto path = std::ranges::find(paths, member_node, &Path::member_node);
  return path != paths.end() && path->IsConfirmed() ? path->seconds_per_byte : 0;
}

bool SlowPaths::WasSlow(NodeId producer, NodeId member_node) const {
  const auto entry = producers_.find(producer);
  return entry != producers_.end() &&
         std::ranges::count(entry->second.paths, member_node, &Path::member_node) > 0;
}

uint32_t SlowPaths::GetFailureCount(NodeId producer) const {
  const auto entry = producers_.find(producer);
  return entry == producers_.end() ? 0 : entry->second.failure_count;
}

bool SlowPaths::IsProducerSlow(NodeId producer, TimePoint now) const {
  const auto entry = producers_.find(producer);
  return entry != producers_.end() && entry->second.failure_count >= kSlowProducerFailureCount &&
         now < entry->second.failure_time + tunables_.probation_time;
}

}  // namespace rostrum
