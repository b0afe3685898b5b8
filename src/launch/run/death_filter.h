#pragma once

#include <set>
#include <string>
#include <vector>

#include "protocol/admin_messages.h"

namespace rostrum {

// Selects the node deaths that can affect a run: all but those of nodes that have been absent since
// it began, and those that were already found harmless.
class DeathFilter {
 public:
  // `nodes` is the status at the start of the run.
  explicit DeathFilter(const std::vector<NodeStatus>& nodes);

  // While this is true, only ObserveStatus can tell that a node has returned.
  bool HasSilentNodes() const { return !silent_names_.empty(); }
  void ObserveStatus(const std::vector<NodeStatus>& nodes);

  // `dead_names` are all nodes that are dead now.
  std::vector<std::string> SelectNewDeaths(const std::vector<std::string>& dead_names);
  // Lasts for each node until it has returned.
  void IgnoreDeaths(const std::vector<std::string>& names);

 private:
  std::set<std::string> silent_names_;  // Absent since the start, but not yet declared dead.
  std::set<std::string> ignored_names_;
};

}  // namespace rostrum
