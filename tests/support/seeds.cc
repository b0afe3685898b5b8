#include "support/seeds.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <string>

#include "base/log.h"

namespace rostrum {
namespace {

std::string seed_description;
const EventLoop* logged_loop = nullptr;

void PrintLogMessage(LogLevel /*level*/, std::string_view message) {
  fmt::print(stderr, "{:.4f} {}\n", ToSeconds(logged_loop->GetTime().time_since_epoch()), message);
}

void ReportSeedAndTerminate(int signal_number) {
  std::ignore = write(STDERR_FILENO, seed_description.data(), seed_description.size());
  std::ignore = std::signal(signal_number, SIG_DFL);
  std::ignore = std::raise(signal_number);
}

}  // namespace

bool ForEachSeed(uint64_t default_count, const std::function<void(uint64_t)>& run_seed) {
  const char* variable = secure_getenv("ROSTRUM_SEEDS");
  const std::string range = variable != nullptr ? variable : fmt::format("1-{}", default_count);
  const uint64_t last_seed = std::stoull(range.substr(range.find('-') + 1));
  for (const int signal_number : {SIGABRT, SIGSEGV}) {
    std::ignore = std::signal(signal_number, ReportSeedAndTerminate);
  }
  for (uint64_t seed = std::stoull(range); seed <= last_seed; ++seed) {
    seed_description = fmt::format("Reproduce with ROSTRUM_SEEDS={}\n", seed);
    SCOPED_TRACE(seed_description);
    run_seed(seed);
    if (testing::Test::HasFailure()) return false;
  }
  return variable == nullptr;
}

SimulationLog::SimulationLog(const EventLoop& loop) {
  logged_loop = &loop;
  if (secure_getenv("ROSTRUM_LOG") != nullptr) log_sink = PrintLogMessage;
}

SimulationLog::~SimulationLog() { log_sink = nullptr; }

}  // namespace rostrum
