// Messages that divide the capacity of a full space among puts and repair.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/ids.h"
#include "protocol/message.h"

namespace rostrum {

struct NameLag {
  // A group in the stream's `until_consumed` has acknowledged every version of the name, or the
  // stream has a run and `keep_steps` but no group. Other names' versions may then be unable to
  // retire before this name's next one.
  bool may_lag = false;
  bool has_live_step = false;
  // In a run, the step after the newest complete one.
  std::optional<int64_t> min_pending_step;
  std::optional<int64_t> last_pending_step;  // The highest of those of the name's live versions.
};

struct IsNameLaggingRequest {
  static constexpr MessageType kType{Plane::kConsensus, "IsNameLagging"};
  using Reply = NameLag;

  GroupId shard{};
  std::string name;
};

// Takes each name's lowest live step from `min_step`, and returns the highest of them. One name has
// omitted every step in between, so none of those completes. The reply has no value without such a
// step, and is the highest possible step if the stream has too many names to visit.
struct SkipOmittedStepsRequest {
  static constexpr MessageType kType{Plane::kConsensus, "SkipOmittedSteps"};
  using Reply = std::optional<int64_t>;

  GroupId shard{};
  std::string stream;
  int64_t min_step = 0;
};

// A shard's periodic notice to a node that has returned, while versions that it held await repair.
struct ReserveForRepairNotice {
  static constexpr MessageType kType{Plane::kData, "ReserveForRepair"};

  GroupId shard{};
  uint64_t byte_count = 0;
  uint64_t copy_count = 0;
};

}  // namespace rostrum
