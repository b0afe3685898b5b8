#include "launch/run/stage_process.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <csignal>
#include <cstdlib>
#include <thread>
#include <utility>

#include "base/clock.h"
#include "base/errors.h"
#include "base/file.h"
#include "base/hash.h"
#include "base/trusted_files.h"
#include "console/text.h"
#include "launch/run/mpirun_arguments.h"
#include "launch/run/orphans.h"
#include "launch/slurm.h"
#include "protocol/run_clients.h"

namespace rostrum {
namespace {

namespace fs = std::filesystem;

// srun has no variables for these options, and a script or mpirun may be what calls it.
constexpr std::string_view kSrunWrapper = R"sh(#!/bin/sh
unset SLURM_JOB_NODELIST  # It keeps the hosts that the job has lost.
exec "$(PATH=$ROSTRUM_SRUN_PATH; command -v srun)" --job-name="$ROSTRUM_STEP_NAME" \
  ${ROSTRUM_FAILED_HOSTS:+--exclude="$ROSTRUM_FAILED_HOSTS"} "$@"
)sh";

// srun and mpirun pass SIGTERM on at once, and then wait for the dead host for 30 s or more.
constexpr Duration kTerminationTimeout = std::chrono::seconds(1);

// Returns a path by which the other processes of this user and host can open `file`.
fs::path KeepOpen(FileDescriptor file, std::vector<FileDescriptor>& open_files) {
  open_files.push_back(std::move(file));
  return fmt::format("/proc/{}/fd/{}", getpid(), open_files.back().get());
}

// Creates the program `srun` in `directory`, and returns the entry of $PATH that finds it.
Result<fs::path> InstallSrunWrapper(const fs::path& directory,
                                    std::vector<FileDescriptor>& open_files) {
  const fs::path path = directory / "srun";
  ROSTRUM_RETURN_IF_ERROR(WriteFileAtomically(path, AsBytes(kSrunWrapper)));
  if (chmod(path.c_str(), S_IRWXU) != 0) return MakeSystemError("chmod " + path.string());
  // On a filesystem that is mounted with noexec, only the target of a link can be executed.
  if (access(path.c_str(), X_OK) != 0) {
    FileDescriptor copy(memfd_create("srun", MFD_CLOEXEC));
    if (!copy.IsOpen()) return MakeSystemError("memfd_create");
    ROSTRUM_RETURN_IF_ERROR(WriteAt(copy, 0, AsBytes(kSrunWrapper)));
    const fs::path target = KeepOpen(std::move(copy), open_files);
    if (unlink(path.c_str()) != 0 || symlink(target.c_str(), path.c_str()) != 0)
      return MakeSystemError("symlink " + path.string());
  }
  if (directory.native().find(':') == std::string::npos) return directory;
  Result<FileDescriptor> descriptor = OpenFile(directory, O_PATH | O_DIRECTORY);
  ROSTRUM_RETURN_IF_ERROR(descriptor);
  return KeepOpen(*std::move(descriptor), open_files);
}

// After `sbatch --export`, srun passes only the listed variables to the ranks.
void ExtendExportLists(ProcessOptions& options) {
  const auto variables = options.environment;
  for (const char* list_name : {"SLURM_EXPORT_ENV", "SRUN_EXPORT_ENV"}) {
    std::string list = GetEnvironmentValue(list_name);
    if (list.empty() || boost::iequals(list, "ALL")) continue;
    if (boost::iequals(list, "NONE") || boost::iequals(list, "NIL")) list.clear();
    for (const auto& [name, value] : variables) {
      if (value) list += (list.empty() ? "" : ",") + name;
    }
    options.environment[list_name] = list;
  }
}

// Slurm takes minutes to notice a failed host. Until then it would start tasks there, and the
// step of the previous run keeps its cores.
Status AdaptToSlurm(ProcessOptions& options, const StageHosts& hosts, const fs::path& run_directory,
                    std::vector<FileDescriptor>& open_files) {
  const std::vector<Host>& job_hosts = hosts.job_hosts;
  auto& environment = options.environment;
  ExtendExportLists(options);
  environment["SLURM_OVERLAP"] = "1";
  if (!job_hosts.front().job_component) {
    for (const char* name : {"SLURM_JOB_NUM_NODES", "SLURM_NNODES"})
      environment[name] = std::to_string(hosts.CountUsableHosts());
  }

  const Result<fs::path> wrapper_directory = InstallSrunWrapper(run_directory, open_files);
  ROSTRUM_RETURN_IF_ERROR(wrapper_directory);
  environment["ROSTRUM_SRUN_PATH"] = GetEnvironmentValue("PATH");
  environment["PATH"] =
      fmt::format("{}:{}", wrapper_directory->string(), GetEnvironmentValue("PATH"));
  environment["ROSTRUM_STEP_NAME"] = run_directory.filename();
  environment["ROSTRUM_FAILED_HOSTS"] = fmt::to_string(fmt::join(hosts.failed_job_hosts, ","));

  std::vector<std::string>& arguments = options.arguments;
  const std::string program = fs::path(arguments.front()).filename();
  if (program == "srun") {
    if (arguments.front() != program)
      environment["ROSTRUM_SRUN_PATH"] = fs::path(arguments.front()).parent_path();
    arguments.front() = run_directory / "srun";
    arguments.insert(arguments.begin(), "/bin/sh");
  } else if ((program == "mpirun" || program == "mpiexec") && hosts.has_failures &&
             !SelectsMpiHosts(arguments)) {
    // The space can have hosts outside the job, and the job can have hosts without a node.
    std::string lines;
    for (const Host& host : job_hosts) {
      if (std::ranges::count(hosts.failed_job_hosts, host.name) == 0) lines += host.name + '\n';
    }
    const fs::path hostfile_path = run_directory / "job-hostfile";
    ROSTRUM_RETURN_IF_ERROR(WriteFileAtomically(hostfile_path, AsBytes(lines)));
    arguments.insert(arguments.begin() + 1, {"-hostfile", hostfile_path.string()});
  }
  return {};
}

// A step continues if the host of its srun has died.
Status CancelEarlierSteps(const std::string& step_prefix, RunId run, const CallOptions& call) {
  return CancelSlurmSteps(
      [&](const std::string& name) {
        return name.starts_with(step_prefix) &&
               std::strtoull(name.c_str() + step_prefix.size(), nullptr, 10) < run;
      },
      call);
}

}  // namespace

std::string MakeStagePrefix(const SpaceDirectory& space, const std::string& stream) {
  return fmt::format("run-{:08x}-", static_cast<uint32_t>(HashText(space.GetId() + stream)));
}

StageProcess::StageProcess(const SpaceDirectory& space, const StageOptions& options, const Run& run,
                           uint64_t name_count)
    : space_path_(space.path()),
      options_(options),
      run_(run),
      name_count_(name_count),
      slurm_step_prefix_(MakeStagePrefix(space, options.stream)),
      directory_(space.path() / kLogDirectory / (slurm_step_prefix_ + std::to_string(run.id))),
      run_variable_(fmt::format("{}:{}", options.stream, run.id)),
      client_directory_(GetRunClientDirectory(space.path(), run_variable_)) {}

StageProcess::~StageProcess() {
  if (process_ && !process_->PollExitCode()) {
    process_->SignalGroup(SIGTERM);
    process_->SignalGroup(SIGCONT);
    // A shell exits at once, while an srun or mpirun below it still ends its ranks.
    std::this_thread::sleep_for(kTerminationTimeout);
    process_->Kill();
  }
  if (process_) KillOrphans();
  std::ignore = RemoveRecursively(directory_);
  std::ignore = RemoveRecursively(client_directory_);
}

bool StageProcess::HasClientOnNode(const std::string& node_name) const {
  return HasRunClient(client_directory_, node_name);
}

std::optional<int> StageProcess::WaitForExit(Duration timeout) {
  ReapOrphans(process_->pid());
  return process_->WaitForExit(timeout);
}

Status StageProcess::Start(const StageHosts& hosts, const CallOptions& call) {
  const fs::path hostfile_path = directory_ / "hostfile";
  for (const fs::path& directory : {directory_.parent_path(), directory_, client_directory_})
    ROSTRUM_RETURN_IF_ERROR(PreparePrivateDirectory(directory));
  ROSTRUM_RETURN_IF_ERROR(WriteFileAtomically(
      hostfile_path, AsBytes(fmt::format("{}\n", fmt::join(hosts.healthy_hosts, "\n")))));

  ProcessOptions options{.arguments = options_.command,
                         .has_own_session = true,
                         .environment = {{"ROSTRUM_RUN", run_variable_},
                                         {"ROSTRUM_NAME_COUNT", std::to_string(name_count_)},
                                         {"ROSTRUM_START_STEP", std::nullopt},
                                         {"ROSTRUM_HOSTFILE", hostfile_path},
                                         {"ROSTRUM_SPACE", space_path_},
                                         // The ranks of srun are not descendants of the command.
                                         {"ROSTRUM_OOM_SCORE_ADJ", "1000"}},
                         .is_first_oom_victim = true};
  if (run_.step) options.environment["ROSTRUM_START_STEP"] = std::to_string(*run_.step);
  if (!hosts.job_hosts.empty()) {
    if (const Status status = CancelEarlierSteps(slurm_step_prefix_, run_.id, call); !status.ok())
      PrintError("warning: the steps of earlier runs may continue: " + status.message());
    ROSTRUM_RETURN_IF_ERROR(AdaptToSlurm(options, hosts, directory_, wrapper_files_));
    // The job's own counts are for the hosts that it had at its start.
    if (!options_.name_count) {
      for (const char* name : {"SLURM_NTASKS", "SLURM_NPROCS"})
        options.environment[name] = std::to_string(name_count_);
      options.environment["SLURM_NTASKS_PER_NODE"] = std::to_string(options_.ranks_per_host);
      // Open MPI reads this one. It covers $SLURM_NODELIST, which keeps the hosts that have failed.
      const uint64_t listed_count =
          std::strtoull(GetEnvironmentValue("SLURM_JOB_NUM_NODES").c_str(), nullptr, 10);
      options.environment["SLURM_TASKS_PER_NODE"] =
          fmt::format("{}(x{})", options_.ranks_per_host,
                      std::max<uint64_t>(listed_count, hosts.job_hosts.size()));
    }
  }
  AdoptOrphans();
  Result<Process> process = Process::Spawn(options);
  ROSTRUM_RETURN_IF_ERROR(process);
  process_.emplace(*std::move(process)).KillSessionOnExit();
  return {};
}

}  // namespace rostrum
