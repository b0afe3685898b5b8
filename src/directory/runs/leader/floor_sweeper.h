#pragma once

#include <map>
#include <string>

#include "directory/leader_context.h"

namespace rostrum {

// Retires the versions for which a rising floor was the last unmet retention condition.
class FloorSweeper {
 public:
  explicit FloorSweeper(const LeaderContext& context);

  // Call after the shard has applied a record of `stream`.
  void OnRecordApplied(const std::string& stream);

 private:
  struct Progress {
    RetentionFloor floor;             // That of the last applied record.
    int64_t unswept_step = kMinStep;  // Lower steps are swept, or part of the running sweep.
    bool is_running = false;
  };

  Task<> SweepStream(std::string stream);
  Task<Status> SweepSteps(const StepIndex& index, const std::string& stream, int64_t first_step,
                          int64_t end_step);

  const LeaderContext& context_;
  std::map<std::string, Progress> streams_;
  TaskGroup tasks_;
};

}  // namespace rostrum
