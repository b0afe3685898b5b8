#include "node/admin/path_problems.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <span>

#include "base/units.h"

namespace rostrum {
namespace {

constexpr size_t kMaxPathProblemCount = 5;
// Fewer slow paths share an end by chance.
constexpr size_t kMinCommonEndPathCount = 3;

struct ReportedPath {
  NodeId reader{};
  SlowPath path;

  bool HasEnd(NodeId node) const { return reader == node || path.source == node; }
};

std::string DescribePathRates(const SlowPath& path) {
  if (path.silent_adapter_index) {
    return fmt::format("nothing arrives on adapter {} of --listen, and the others carry the chunks",
                       *path.silent_adapter_index + 1);
  }
  return fmt::format("a direct connection carries {} per second, and one through a relay {}",
                     FormatSize(path.direct_bytes_per_second),
                     FormatSize(path.detour_bytes_per_second));
}

// Returns the node at which the most paths end, and their count. Requires a path.
std::pair<NodeId, size_t> FindCommonEnd(const std::vector<ReportedPath>& paths) {
  std::map<NodeId, size_t> counts;
  for (const ReportedPath& entry : paths) {
    ++counts[entry.reader];
    ++counts[entry.path.source];
  }
  return *std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; });
}

}  // namespace

void AddPathProblems(SpaceStatus& status) {
  // The problem of an absent or degraded node explains its paths.
  std::map<NodeId, std::string_view> names;
  std::vector<ReportedPath> paths;
  for (const NodeStatus& node : status.nodes) {
    if (!node.is_ready || node.condition.IsDegraded()) continue;
    const NodeId reader = node.entry.contact.GetId();
    names.emplace(reader, node.entry.contact.name);
    for (const SlowPath& path : node.usage.slow_paths) paths.push_back({reader, path});
  }
  std::erase_if(paths, [&](const auto& entry) { return !names.contains(entry.path.source); });
  std::ranges::stable_sort(paths, {},
                           [](const auto& entry) { return entry.path.direct_bytes_per_second; });

  for (size_t count = 0; !paths.empty() && count < kMaxPathProblemCount; ++count) {
    const auto [node, path_count] = FindCommonEnd(paths);
    const bool has_common_end = path_count >= kMinCommonEndPathCount;
    const auto has_end = [end = node](const ReportedPath& entry) { return entry.HasEnd(end); };
    const ReportedPath slowest =
        has_common_end ? *std::ranges::find_if(paths, has_end) : paths.front();
    const std::string ends = fmt::format("from node {:?} to node {:?}",
                                         names.at(slowest.path.source), names.at(slowest.reader));
    if (has_common_end) {
      status.problems.push_back(fmt::format(
          "node {:?} is an end of {} paths that are slow or cut; on the slowest, {}, {}",
          names.at(node), path_count, ends, DescribePathRates(slowest.path)));
      std::erase_if(paths, has_end);
    } else {
      status.problems.push_back(
          fmt::format("the path {} is slow or cut: {}", ends, DescribePathRates(slowest.path)));
      paths.erase(paths.begin());
    }
  }
  if (!paths.empty())
    status.problems.push_back(fmt::format("{} more paths are slow", paths.size()));
}

}  // namespace rostrum
