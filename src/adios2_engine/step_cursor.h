#pragma once

#include <string>

#include "adios2_engine/stream_connection.h"

namespace rostrum::adios2_engine {

// Gives all ranks of a reader the same sequence of steps. Rank 0 subscribes and acknowledges for
// them. Construction and every function that is not const are collective.
class StepCursor {
 public:
  // Waits until a writer has opened the stream, unless it has unread steps.
  explicit StepCursor(const StreamConnection& connection);

  // Acknowledges the current step, and waits for the next. A negative `timeout` means no limit.
  adios2::StepStatus Advance(double timeout);
  void AcknowledgeStep();

  rostrum_step* step() const { return step_.get(); }
  int64_t step_number() const { return step_number_; }

 private:
  struct Delivery {
    adios2::StepStatus status = adios2::StepStatus::OK;
    int64_t step = 0;
    int64_t run = 0;
  };

  bool HasWriterOrSteps() const;
  void Subscribe();
  Delivery PollStep(double timeout);

  const StreamConnection& connection_;
  UniqueHandle<rostrum_step_subscription> subscription_{nullptr, rostrum_close_step_subscription};
  UniqueHandle<rostrum_step> step_{nullptr, rostrum_free_step};
  int64_t step_number_ = 0;
  bool needs_acknowledgement_ = false;
};

}  // namespace rostrum::adios2_engine
