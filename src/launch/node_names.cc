#include "launch/node_names.h"

#include <fmt/core.h>

#include <set>

namespace rostrum {

NodeNamesByHost AssignNodeNames(const std::vector<Host>& hosts,
                                const std::vector<std::string>& existing_names,
                                const NodeNamesByHost& previous_assignment, bool may_move_nodes) {
  NodeNamesByHost assignment;
  std::set<std::string> free_names(existing_names.begin(), existing_names.end());
  std::set<std::string> used_names = free_names;
  std::set<std::string> moved_names;
  for (const auto& [host, name] : previous_assignment) {
    used_names.insert(name);
    if (host != name) moved_names.insert(name);
  }
  for (const Host& host : hosts) {
    const auto previous = previous_assignment.find(host.name);
    if (previous != previous_assignment.end()) {
      free_names.erase(assignment[host.name] = previous->second);
    } else if (!moved_names.contains(host.name) && free_names.erase(host.name) > 0) {
      assignment[host.name] = host.name;
    }
  }
  for (const Host& host : hosts) {
    const auto [entry, is_new] = assignment.try_emplace(host.name, host.name);
    if (!is_new) continue;
    if (may_move_nodes && !free_names.empty()) {
      entry->second = free_names.extract(free_names.begin()).value();
      continue;
    }
    for (int suffix = 2; !used_names.insert(entry->second).second; ++suffix)
      entry->second = fmt::format("{}-{}", host.name, suffix);
  }
  return assignment;
}

}  // namespace rostrum
