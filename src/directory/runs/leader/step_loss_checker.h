#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "directory/leader_context.h"
#include "protocol/replica_messages.h"

namespace rostrum {

// A step that has enough versions, but too many lost ones.
struct LostStep {
  int64_t step = 0;
  uint64_t missing_count = 0;                       // It is usable once this many of them return.
  std::map<NodeId, std::vector<ObjectId>> objects;  // By former holder.
  // The pinned inputs of those that return once a worker of their recipe reproduces them.
  std::map<ObjectId, std::map<ObjectId, std::string>> output_inputs;
};

// The newest lost step that a search must not skip.
struct RevocableLoss {
  int64_t step = 0;
  // kUnavailable if its holders are about to offer their copies, or to be declared dead. Otherwise
  // kLost, with the names of the holders that may still have them, or the need for a worker.
  Status error;
  bool needs_only_worker = false;  // Regeneration alone can make the step readable.
};

// Decides whether the loss of a step is final: too many of its versions have only holders that deny
// the copy or have been removed, and cannot be regenerated. Silence, a quarantined copy and an
// unscanned disk are no denial, however long they last (I20).
class StepLossChecker {
 public:
  explicit StepLossChecker(const LeaderContext& context) : context_(context) {}

  // `steps` are newest first. With `accepts_loss`, only the steps that are about to return count.
  Task<std::optional<RevocableLoss>> FindRevocableLoss(const std::vector<LostStep>& steps,
                                                       bool accepts_loss);

 private:
  struct HolderReply {
    std::set<ObjectId> returning_objects;
    std::set<ObjectId> undenied_objects;  // Includes `returning_objects`.
    bool is_silent = false;
  };

  Task<HolderReply> AskHolder(NodeId node, std::vector<ObjectId> objects);
  Task<Result<std::vector<ObjectId>>> ProbeCopies(NodeId node, const ProbeCopiesRequest& request);
  Status DescribeHolders(const LostStep& step, const std::map<NodeId, HolderReply>& replies) const;

  const LeaderContext& context_;
};

}  // namespace rostrum
