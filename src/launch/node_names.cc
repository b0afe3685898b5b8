#include "launch/node_names.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

namespace rostrum {

void UpdateNodeNames(NodeNamesByHost& assignment, const NodeNamesByHost& changes) {
  std::set<std::string> names;
  for (const auto& [host, name] : changes) names.insert(name);
  std::erase_if(assignment, [&](const auto& entry) { return names.contains(entry.second); });
  for (const auto& [host, name] : changes) assignment[host] = name;
}

std::vector<std::string> SelectMembers(const MemberList& members, const std::vector<Host>& hosts,
                                       const NodeNamesByHost& assignment) {
  std::set<std::string> resident_names;
  for (const Host& host : hosts) {
    const auto entry = assignment.find(host.name);
    resident_names.insert(entry == assignment.end() ? host.name : entry->second);
  }
  std::vector<std::string> names = members.live_names;
  std::ranges::sort(names, {}, [&](const std::string& name) {
    return std::pair(!resident_names.contains(name), std::string_view(name));
  });
  names.insert(names.end(), members.dead_names.begin(), members.dead_names.end());
  names.resize(std::min(names.size(), hosts.size()));
  std::ranges::sort(names);  // Neighbors in one rack then tend to stay neighbors.
  return names;
}

NodeNamesByHost AssignNodeNames(const std::vector<Host>& hosts,
                                const std::vector<std::string>& existing_names,
                                const NodeNamesByHost& previous_assignment,
                                const std::vector<std::string>& movable_names) {
  std::set<std::string> moved_names;
  for (const auto& [host, name] : previous_assignment) {
    if (host != name) moved_names.insert(name);
  }
  std::set<std::string> used_names = moved_names;
  used_names.insert(existing_names.begin(), existing_names.end());
  NodeNamesByHost assignment;
  for (const Host& host : hosts) {
    const auto previous = previous_assignment.find(host.name);
    std::string& name = assignment[host.name] =
        previous == previous_assignment.end() ? host.name : previous->second;
    if (previous != previous_assignment.end() || !moved_names.contains(name)) continue;
    for (int suffix = 2; !used_names.insert(name).second; ++suffix)
      name = fmt::format("{}-{}", host.name, suffix);
  }

  std::set<std::string> waiting_names(movable_names.begin(), movable_names.end());
  std::vector<std::string> free_hosts;
  for (const Host& host : hosts) {
    if (waiting_names.erase(assignment.at(host.name)) == 0) free_hosts.push_back(host.name);
  }
  auto free_host = free_hosts.begin();
  for (const std::string& name : movable_names) {
    if (waiting_names.contains(name) && free_host != free_hosts.end())
      assignment.at(*free_host++) = name;
  }
  return assignment;
}

}  // namespace rostrum
