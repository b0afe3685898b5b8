#include "node/admin/path_problems.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/units.h"

namespace rostrum {

void AddPathProblems(SpaceStatus& status) {
  constexpr size_t kMaxListedPathCount = 10;
  std::map<NodeId, std::string_view> names;
  std::vector<std::pair<const SlowPath*, const NodeStatus*>> paths;
  for (const NodeStatus& node : status.nodes) {
    if (node.is_ready) names.emplace(node.entry.contact.GetId(), node.entry.contact.name);
    for (const SlowPath& path : node.usage.slow_paths) paths.emplace_back(&path, &node);
  }
  std::erase_if(paths, [&](const auto& entry) { return !names.contains(entry.first->source); });
  std::ranges::stable_sort(paths, {},
                           [](const auto& entry) { return entry.first->direct_bytes_per_second; });
  for (const auto& [path, node] :
       std::span(paths).first(std::min(paths.size(), kMaxListedPathCount))) {
    status.problems.push_back(fmt::format(
        "the path from node {:?} to node {:?} is slow or cut: a direct connection carries {} per "
        "second, "
        "and one through a relay {}",
        names.at(path->source), node->entry.contact.name,

        FormatSize(path->direct_bytes_per_second), FormatSize(path->detour_bytes_per_second)));
  }
  if (paths.size() > kMaxListedPathCount) {
    status.problems.push_back(
        fmt::format("{} more paths are slow", paths.size() - kMaxListedPathCount));
  }
}

}  // namespace rostrum
