#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "launch/process.h"
#include "protocol/admin_messages.h"
#include "protocol/space_directory.h"

namespace rostrum {

// Starts the names of a stage's files in the log directory, and of its Slurm steps.
std::string MakeStagePrefix(const SpaceDirectory& space, const std::string& stream);

// The command of one run. The destructor ends it and its descendants.
class StageProcess {
 public:
  StageProcess(const SpaceDirectory& space, std::string stream, const Run& run);
  StageProcess(const StageProcess&) = delete;
  StageProcess& operator=(const StageProcess&) = delete;
  ~StageProcess();

  // Tells `command` its run, and the hosts of those `nodes` that are ready. In a Slurm job it
  // avoids the `silent_hosts` that have no such node.
  Status Start(std::vector<std::string> command, const std::vector<NodeStatus>& nodes,
               const std::vector<std::string>& silent_hosts, const CallOptions& call);
  std::optional<int> WaitForExit(Duration timeout);

 private:
  const std::filesystem::path space_path_;
  const std::string stream_;
  const Run run_;
  const std::string slurm_step_prefix_;    // The run id follows it.
  const std::filesystem::path directory_;  // Holds the files of this run, and has its step name.
  std::optional<Process> process_;
};

}  // namespace rostrum
