#pragma once

#include <functional>
#include <map>
#include <optional>

#include "base/bytes.h"
#include "base/notifier.h"
#include "node/steps/step_directory.h"

namespace rostrum {

// Lets the sessions of a node share equal reads of steps, so that the shards' work does not grow
// with the number of readers. A caller gets only the result of a read that began after its call.
class SharedStepReads {
 public:
  using ReadFunction = std::function<Task<Result<StreamSteps>>()>;

  explicit SharedStepReads(EventLoop& loop) : loop_(loop) {}

  // One caller at a time runs its `read`. If that fails or is cancelled, the next one runs its own.
  Task<Result<StreamSteps>> Read(ReadStepsRequest request, ReadFunction read, TimePoint deadline);

 private:
  struct Entry {
    explicit Entry(EventLoop& loop) : read_ended(loop) {}

    size_t caller_count = 0;
    uint64_t started_count = 0;
    bool is_reading = false;
    Notifier read_ended;
    uint64_t result_number = 0;  // The `started_count` of the read that returned `result`.
    std::optional<StreamSteps> result;
  };

  // Returns for one caller in each iteration of the loop, which must also send heartbeats.
  Task<> AwaitTurn();

  EventLoop& loop_;
  std::map<Bytes, Entry> entries_;  // By encoded request. Each has a caller.
  bool is_turn_taken_ = false;
  Notifier turn_ended_{loop_};
};

}  // namespace rostrum
