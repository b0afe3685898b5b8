#pragma once

#include <set>
#include <vector>

#include "cluster/leader_client.h"
#include "directory/leader_context.h"

namespace rostrum {

// On the leader of an output's shard: removes the queries whose outputs keep their pins and their
// state. Keeping a pin is always safe, so that answer needs no log entry.
void RemoveUnchangedQueries(const LineageTable& table, ResolvePinsRequest& request);

// On the leader of an input's shard: asks the shards of the outputs whether they still need their
// pins. Nobody else releases a pin, so no crash can leak one.
class PinResolver {
 public:
  PinResolver(const LeaderContext& context, LeaderClient& leaders);

  // Call after every log entry.
  void OnStateChanged();
  // A new leader counts the inputs that retired before its term only after a scan.
  uint64_t SumRetiredInputBytes() const;

 private:
  void WatchRetiredInputs();
  Task<> ResolveRetiredInputs();
  Task<> ScanAllPins();
  // Resolves the pins on `inputs`, or every pin if it is null.
  Task<> ResolvePins(const std::set<ObjectId>* inputs);
  Task<> ResolveBatch(const std::vector<PinRow>& pins);

  const LeaderContext& context_;
  const LineageTable& table_;
  LeaderClient& leaders_;
  std::set<ObjectId> retired_inputs_;
  TaskGroup retirement_task_;
  TaskGroup scan_task_;
};

}  // namespace rostrum
