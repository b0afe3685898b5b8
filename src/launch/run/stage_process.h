#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "launch/process.h"
#include "launch/run/run_supervisor.h"
#include "launch/run/stage_hosts.h"
#include "protocol/space_directory.h"

namespace rostrum {

// Starts the names of a stage's files in the log directory, and of its Slurm steps.
std::string MakeStagePrefix(const SpaceDirectory& space, const std::string& stream);

// The command of one run. The destructor ends it and its descendants.
class StageProcess {
 public:
  StageProcess(const SpaceDirectory& space, const StageOptions& options, const Run& run,
               uint64_t name_count);
  StageProcess(const StageProcess&) = delete;
  StageProcess& operator=(const StageProcess&) = delete;
  ~StageProcess();

  // Tells the command its run and its hosts.
  Status Start(const StageHosts& hosts, const CallOptions& call);
  std::optional<int> WaitForExit(Duration timeout);
  // True if a client of the command has connected to the node from the node's own host.
  bool HasClientOnNode(const std::string& node_name) const;

 private:
  const std::filesystem::path space_path_;
  const StageOptions& options_;
  const Run run_;
  const uint64_t name_count_;
  const std::string slurm_step_prefix_;    // The run id follows it.
  const std::filesystem::path directory_;  // Holds the files of this run, and has its step name.
  const std::string run_variable_;         // The value of ROSTRUM_RUN.
  const std::filesystem::path client_directory_;
  std::vector<FileDescriptor> wrapper_files_;  // The command's $PATH may refer to them.
  std::optional<Process> process_;
};

}  // namespace rostrum
