#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "rostrum/types.h"

namespace rostrum::client {

struct RunStep {
  RunId run = 0;
  int64_t step = 0;
};

// Shards refuse a run's put once a higher step is complete. If each step has its own names, nothing
// else orders a client's concurrent puts. So the put of a new name waits for the client's earlier
// puts of lower steps. A recurring name does not wait: the order of each name suffices for steps
// with the same names. Not thread-safe.
class StepOrder {
 private:
  using PutKey = std::pair<int64_t, uint64_t>;  // The step, and the number in call order.

  struct RunPuts {
    std::set<PutKey> unfinished_puts;
    boost::unordered_flat_set<std::string> names;  // Recent ones. An omission only adds a wait.
  };
  using RunMap = std::map<std::pair<std::string, RunId>, RunPuts>;  // By stream and run.

 public:
  struct Position {
    RunMap::iterator run;
    PutKey key;
    bool is_new_name = false;
  };

  Position AddPut(const std::string& name, RunStep step);
  void RemovePut(const Position& position);
  static bool IsBlocked(const Position& position);

 private:
  RunMap runs_;  // Each has an unfinished put.
  uint64_t put_count_ = 0;
};

}  // namespace rostrum::client
