#include "base/loop_step.h"

#include <sys/resource.h>

#include <cstdlib>
#include <ctime>
#include <string>
#include <utility>

#include "base/log.h"
#include "base/tuning.h"
#include "base/units.h"

namespace rostrum {
namespace {

using std::chrono::milliseconds;

constexpr Duration kMinLogInterval = std::chrono::seconds(1);

struct ThreadUsage {
  Duration time{};
  Duration cpu_time{};
  int64_t sleep_count = 0;
};

thread_local const LoopStep* current_step = nullptr;
// Sampled once per tick of the coarse clock, so that most steps make no system call.
thread_local ThreadUsage start_usage;
thread_local Duration next_log_time{};

Duration ReadClock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

ThreadUsage SampleUsage(Duration time) {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return {time,
          std::chrono::seconds(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
              std::chrono::microseconds(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec),
          usage.ru_nvcsw};
}

[[noreturn]] void AbortOnViolation(std::string_view description) {
  fmt::print(stderr, "invariant violated: {}\n", description);
  std::abort();
}

}  // namespace

LoopStep::LoopStep(std::string_view loop_name, Checks checks)
    : loop_name_(loop_name), checks_(checks), outer_step_(std::exchange(current_step, this)) {
  if (outer_step_ != nullptr) return;
  const Duration time = ReadClock(CLOCK_MONOTONIC_COARSE);
  if (time != start_usage.time) start_usage = SampleUsage(time);
}

LoopStep::~LoopStep() {
  current_step = outer_step_;
  if (outer_step_ != nullptr) return;
  const Duration max_time = milliseconds(checks_ == Checks::kStrict ? 10 : 100);
  const Duration time = ReadClock(CLOCK_MONOTONIC_COARSE);
  if (time - start_usage.time <= max_time) return;

  const ThreadUsage usage = SampleUsage(time);
  const Duration cpu_time = usage.cpu_time - start_usage.cpu_time;
  const bool has_slept = usage.sleep_count > start_usage.sleep_count;
  const Duration step_time = has_slept ? time - start_usage.time : cpu_time;
  if (step_time <= max_time) return;
  const std::string description =
      fmt::format("a step of the {} loop took {}, with {} of CPU time", loop_name_,
                  FormatDuration(step_time), FormatDuration(cpu_time));
  const milliseconds abort_time(GetTuningValue("ROSTRUM_MAX_STEP_MILLISECONDS", 0));
  if (abort_time.count() > 0 && step_time > abort_time) AbortOnViolation(description);
  if (time < next_log_time) return;
  next_log_time = time + kMinLogInterval;
  Log(LogLevel::kWarning, "{}", description);
}

void LoopStep::CheckMayBlock(std::string_view operation) {
  if (current_step == nullptr) return;
  const std::string description =
      fmt::format("the {} loop calls {}, which can block", current_step->loop_name_, operation);
  if (current_step->checks_ == Checks::kStrict) AbortOnViolation(description);
  Log(LogLevel::kError, "invariant violated: {}", description);
}

}  // namespace rostrum
