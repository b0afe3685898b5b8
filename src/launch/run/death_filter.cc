#include "launch/run/death_filter.h"

#include <utility>

#include "protocol/supervision_messages.h"

namespace rostrum {

DeathFilter::DeathFilter(const std::vector<NodeStatus>& nodes) {
  for (const NodeStatus& node : nodes) {
    if (!node.is_ready && !HasLeftByDrain(node.entry))
      silent_names_.insert(node.entry.contact.name);
  }
}

void DeathFilter::ObserveStatus(const std::vector<NodeStatus>& nodes) {
  for (const NodeStatus& node : nodes) {
    if (node.is_ready || HasLeftByDrain(node.entry)) silent_names_.erase(node.entry.contact.name);
  }
}

std::vector<std::string> DeathFilter::SelectNewDeaths(const std::vector<std::string>& dead_names) {
  const std::set<std::string> previous_names = std::exchange(ignored_names_, {});
  std::vector<std::string> new_names;
  for (const std::string& name : dead_names) {
    if (silent_names_.erase(name) > 0 || previous_names.contains(name)) {
      ignored_names_.insert(name);
    } else {
      new_names.push_back(name);
    }
  }
  return new_names;
}

void DeathFilter::IgnoreDeaths(const std::vector<std::string>& names) {
  ignored_names_.insert(names.begin(), names.end());
}

}  // namespace rostrum
