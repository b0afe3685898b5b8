#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "base/event_loop.h"
#include "base/notifier.h"
#include "base/task.h"
#include "rostrum/status.h"

namespace rostrum {
namespace race_internal {

template <typename T>
struct RaceState {
  Notifier changed;
  std::optional<T> winner;
  Status first_error;
};

template <typename T>
Task<> RunAttempt(Task<Result<T>> attempt, RaceState<T>& state) {
  Result<T> result = co_await attempt;
  if (result.ok() && !state.winner) state.winner = std::move(*result);
  if (!result.ok() && state.first_error.ok()) state.first_error = result.status();
  state.changed.NotifyAll();
}

}  // namespace race_internal

// Starts each of `attempts` once another has failed, or `stagger` after the previous one. Returns
// the first success and cancels the others, or the first error if all fail. Requires an attempt.
template <typename T>
Task<Result<T>> RaceConnections(EventLoop& loop, std::vector<Task<Result<T>>> attempts,
                                Duration stagger) {
  race_internal::RaceState<T> state{Notifier(loop)};
  TaskGroup tasks;
  for (size_t index = 0; !state.winner && index < attempts.size(); ++index) {
    tasks.Spawn(race_internal::RunAttempt(std::move(attempts[index]), state));
    if (!state.winner && tasks.GetTaskCount() > 0 && index + 1 < attempts.size())
      co_await state.changed.Wait(loop.MakeDeadline(stagger));
  }
  while (!state.winner && tasks.GetTaskCount() > 0) co_await state.changed.Wait(kNoDeadline);
  if (state.winner) co_return std::move(*state.winner);
  co_return state.first_error;
}

}  // namespace rostrum
