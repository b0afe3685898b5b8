#pragma once

#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "directory/cut/cut_pins.h"
#include "directory/leader_context.h"

namespace rostrum {

// Delivers committed drops to their holders at once, because they free memory, and commits the
// holders' confirmations in infrequent batches.
class DropSender {
 public:
  // Sends the drops of earlier terms, except those that `pins` will pass on later.
  DropSender(const LeaderContext& context, const CutPins& pins);

  void EnqueueDrops(const std::vector<DroppedReplica>& drops);

 private:
  using Holder = std::pair<NodeId, Incarnation>;

  Task<> EnqueueInheritedDrops(const CutPins& pins);
  // Runs while `holder` has an entry in `queues_`.
  Task<> SendDrops(Holder holder);
  // Runs while `confirmations_` is not empty.
  Task<> CommitConfirmations();
  void AddConfirmation(Holder holder, const DropReplicasRequest& request,
                       const DropReplicasReply& reply);

  const LeaderContext& context_;
  // Both are subsets of the state's unconfirmed drops.
  std::map<Holder, std::deque<DroppedReplica>> queues_;
  std::deque<ConfirmDropsCommand::Confirmation> confirmations_;
  TaskGroup tasks_;
};

}  // namespace rostrum
