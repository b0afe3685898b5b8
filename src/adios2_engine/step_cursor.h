#pragma once

#include <string>

#include "adios2_engine/stream_connection.h"

namespace rostrum::adios2_engine {

// Gives all ranks of a reader the same sequence of steps. Rank 0 subscribes and acknowledges for
// them. Construction and every function that is not const are collective, and throw on all ranks.
class StepCursor {
 public:
  // Waits until a writer has opened the stream, unless it has steps that this group has not read.
  explicit StepCursor(const StreamConnection& connection);

  // Acknowledges the current step, and waits for the next. A negative `timeout` means no limit.
  // Skips a step that retires, or is replaced, before every rank has its metadata.
  adios2::StepStatus Advance(double timeout);
  // Every rank must have finished the step before any calls this or Advance.
  void AcknowledgeStep();

  bool has_group() const { return !group_.empty(); }
  rostrum_step* step() const { return step_.get(); }
  int64_t step_number() const { return step_number_; }
  const std::string& metadata() const { return metadata_; }  // Of all the writer's ranks.

 private:
  struct Delivery {
    adios2::StepStatus status = adios2::StepStatus::OK;
    int64_t step = 0;
    int64_t run = 0;
  };

  bool IsGroupListed() const;
  void WaitForWriterOrSteps();
  void Subscribe(bool joins_group);
  void CheckSubscriptionStatus(rostrum_status status) const;
  Delivery PollStep(double timeout);
  // Returns null if the step has retired or been replaced.
  UniqueHandle<rostrum_step> FindDeliveredStep(const Delivery& delivery) const;
  // Collective. Returns false in that same case.
  bool LoadDeliveredStep(const Delivery& delivery);

  const StreamConnection& connection_;
  const std::string group_;
  UniqueHandle<rostrum_step_subscription> subscription_{nullptr, rostrum_close_step_subscription};
  UniqueHandle<rostrum_step> step_{nullptr, rostrum_free_step};
  std::string metadata_;
  int64_t step_number_ = 0;
  bool needs_acknowledgement_ = false;
};

}  // namespace rostrum::adios2_engine
