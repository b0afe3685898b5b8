// The ranks of a benchmark: child processes that run `rostrum bench rank`.
#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "bench/barrier.h"
#include "bench/campaign/shared_directory.h"
#include "bench/recording_client.h"
#include "launch/process.h"

namespace rostrum {

// Everything that a rank process needs. It is the process's only argument, as JSON.
struct RankSpec {
  std::string space;
  std::string history_directory;
  std::string barrier_stream;
  nlohmann::json configuration;
  std::string role;
  uint32_t index = 0;
  uint32_t attempt = 0;  // Counts the rank's resumptions.
  std::string node;      // Empty for the client's default.
  SharedDirectoryOptions shared_directory;

  std::string GetRankName() const;     // Such as "simulation-3".
  std::string GetProcessName() const;  // Such as "simulation-3.0".
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RankSpec, space, history_directory, barrier_stream,
                                   configuration, role, index, attempt, node, shared_directory)

// What the function of a role works with.
struct RankContext {
  // Reports that the rank is ready, and returns the run's start time once every rank is.
  Result<WallTime> WaitForStart();

  const RankSpec& spec;
  HistoryWriter& history;
  RecordingClient client;
  Barrier barrier;
};

using RoleFunction = std::function<Status(RankContext&)>;

// The phases of the barrier at which every rank arrives.
inline constexpr const char* kReadyPhase = "ready";
inline constexpr const char* kDonePhase = "done";

// The body of a rank process.
Status RunRank(const RankSpec& spec, const RoleFunction& run_role);

// Edits the complete command line of a rank, for example to enter a network namespace.
using RankCommandEditor = std::function<void(const RankSpec&, std::vector<std::string>& arguments)>;

// The driver's side. Use it on the main thread: the kernel kills the ranks when that thread ends.
class RankProcesses {
 public:
  explicit RankProcesses(RankCommandEditor edit_command = nullptr)
      : edit_command_(std::move(edit_command)) {}

  Status SpawnRank(const RankSpec& spec);
  // Fails if a rank has exited with an error. Ranks passed to FailRanks do not count.
  Result<size_t> CountRunningRanks();
  size_t CountRanksOn(const std::string& node) const;
  // Sends SIGSTOP or SIGKILL to the running ranks that `is_victim` selects, and returns them.
  std::vector<RankSpec> FailRanks(const std::function<bool(const RankSpec&)>& is_victim,
                                  int signal_number);

 private:
  struct Entry {
    RankSpec spec;
    Process process;
    bool is_failed = false;
  };

  RankCommandEditor edit_command_;
  std::list<Entry> entries_;
};

}  // namespace rostrum
