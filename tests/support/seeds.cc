#include "support/seeds.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <string>

namespace rostrum {
namespace {

std::string seed_description;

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

}  // namespace rostrum
