#include "launch/run/stage_process.h"

#include <fmt/ranges.h>
#include <sys/stat.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <csignal>
#include <cstdlib>
#include <map>
#include <set>
#include <thread>
#include <utility>

#include "base/clock.h"
#include "base/errors.h"
#include "base/file.h"
#include "base/file_access.h"
#include "base/hash.h"
#include "console/text.h"
#include "launch/run/mpirun_arguments.h"
#include "launch/run/orphans.h"
#include "launch/slurm.h"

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
// An outage of slurmctld must not use up the attempts.
constexpr Duration kSlurmRetryDelay = std::chrono::seconds(5);

struct HostSelection {
  std::vector<std::string> healthy_hosts;
  std::vector<std::string> failed_job_hosts;  // Slurm has not noticed their failure.
  bool has_failures = false;  // $SLURM_NODELIST also keeps the hosts that the job has lost.
};

// A host of the job has the name that Slurm uses, which need not be its host name.
HostSelection SelectHosts(const std::vector<NodeStatus>& nodes,
                          const std::vector<std::string>& silent_hosts,
                          const std::vector<Host>& job_hosts) {
  std::set<std::string_view> job_names;
  for (const Host& host : job_hosts) job_names.insert(host.name);
  // Slurm uses short host names by default.
  const auto find_job_name = [&](const std::string& host) {
    const std::string short_name = host.substr(0, host.find('.'));
    return !job_names.contains(host) && job_names.contains(short_name) ? short_name : host;
  };
  HostSelection selection;
  std::map<std::string, bool> health_by_host;
  for (const std::string& host : silent_hosts) {
    if (const std::string name = find_job_name(host); job_names.contains(name))
      health_by_host[name] = false;
  }
  for (const NodeStatus& node : nodes) {
    const NodeContact& contact = node.entry.contact;
    const std::string host =
        job_names.contains(contact.name) ? contact.name : find_job_name(contact.host);
    bool& is_healthy = health_by_host[host];
    if (node.is_ready && !std::exchange(is_healthy, true)) selection.healthy_hosts.push_back(host);
  }
  for (const auto& [host, is_healthy] : health_by_host) {
    selection.has_failures |= !is_healthy;
    if (!is_healthy && job_names.contains(host)) selection.failed_job_hosts.push_back(host);
  }
  return selection;
}

// Returns no host outside a job, or in a container without Slurm's commands.
Result<std::vector<Host>> ListJobHosts(const CallOptions& call) {
  const TimePoint deadline = AddTimeout(Clock::now(), call.timeout);
  while (!GetSlurmJobId().empty()) {
    Result<std::vector<Host>> hosts = ListSlurmHosts();
    if (hosts.code() == ErrorCode::kIoError) break;
    if (hosts.ok() || Clock::now() >= deadline || PollUntil(call.is_interrupted, kSlurmRetryDelay))
      return hosts;
    PrintError("warning: retrying after: " + hosts.status().message());
  }
  return std::vector<Host>();
}

// Slurm takes minutes to notice a failed host. Until then it would start tasks there, and the
// step of the previous run keeps its cores.
Status AdaptToSlurm(ProcessOptions& options, const std::vector<Host>& job_hosts,
                    const HostSelection& hosts, const fs::path& run_directory) {
  auto& environment = options.environment;
  // After `sbatch --export`, srun passes only the listed variables to the ranks.
  if (std::string list = GetEnvironmentValue("SLURM_EXPORT_ENV");
      !list.empty() && !boost::iequals(list, "ALL")) {
    if (boost::iequals(list, "NONE") || boost::iequals(list, "NIL")) list.clear();
    for (const auto& [name, value] : environment) {
      if (value) list += (list.empty() ? "" : ",") + name;
    }
    environment["SLURM_EXPORT_ENV"] = list;
  }
  environment["SLURM_OVERLAP"] = "1";
  if (!job_hosts.front().job_component) {
    for (const char* name : {"SLURM_JOB_NUM_NODES", "SLURM_NNODES"})
      environment[name] = std::to_string(job_hosts.size() - hosts.failed_job_hosts.size());
  }

  const fs::path wrapper_path = run_directory / "srun";
  ROSTRUM_RETURN_IF_ERROR(WriteFileAtomically(wrapper_path, AsBytes(kSrunWrapper)));
  if (chmod(wrapper_path.c_str(), S_IRWXU) != 0)
    return MakeSystemError("chmod " + wrapper_path.string());
  environment["ROSTRUM_SRUN_PATH"] = GetEnvironmentValue("PATH");
  environment["PATH"] = fmt::format("{}:{}", run_directory.string(), GetEnvironmentValue("PATH"));
  environment["ROSTRUM_STEP_NAME"] = run_directory.filename();
  environment["ROSTRUM_FAILED_HOSTS"] = fmt::to_string(fmt::join(hosts.failed_job_hosts, ","));

  std::vector<std::string>& arguments = options.arguments;
  const std::string program = fs::path(arguments.front()).filename();
  if (program == "srun") {
    if (arguments.front() != program)
      environment["ROSTRUM_SRUN_PATH"] = fs::path(arguments.front()).parent_path();
    arguments.front() = wrapper_path;
    arguments.insert(arguments.begin(), "/bin/sh");  // The filesystem may be mounted with noexec.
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

StageProcess::StageProcess(const SpaceDirectory& space, std::string stream, const Run& run)
    : space_path_(space.path()),
      stream_(std::move(stream)),
      run_(run),
      slurm_step_prefix_(MakeStagePrefix(space, stream_)),
      directory_(space.path() / kLogDirectory / (slurm_step_prefix_ + std::to_string(run.id))) {}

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
}

std::optional<int> StageProcess::WaitForExit(Duration timeout) {
  ReapOrphans(process_->pid());
  return process_->WaitForExit(timeout);
}

Status StageProcess::Start(std::vector<std::string> command, const std::vector<NodeStatus>& nodes,
                           const std::vector<std::string>& silent_hosts, const CallOptions& call) {
  const Result<std::vector<Host>> job_hosts = ListJobHosts(call);
  ROSTRUM_RETURN_IF_ERROR(job_hosts);
  const HostSelection hosts = SelectHosts(nodes, silent_hosts, *job_hosts);
  const fs::path hostfile_path = directory_ / "hostfile";
  for (const fs::path& directory : {directory_.parent_path(), directory_}) {
    ROSTRUM_RETURN_IF_ERROR(CreatePrivateDirectory(directory));
    ROSTRUM_RETURN_IF_ERROR(CheckIsOwned(directory));
  }
  ROSTRUM_RETURN_IF_ERROR(WriteFileAtomically(
      hostfile_path, AsBytes(fmt::format("{}\n", fmt::join(hosts.healthy_hosts, "\n")))));

  ProcessOptions options{.arguments = std::move(command),
                         .has_own_session = true,
                         .environment = {{"ROSTRUM_RUN", fmt::format("{}:{}", stream_, run_.id)},
                                         {"ROSTRUM_START_STEP", std::nullopt},
                                         {"ROSTRUM_HOSTFILE", hostfile_path},
                                         {"ROSTRUM_SPACE", space_path_},
                                         // The ranks of srun are not descendants of the command.
                                         {"ROSTRUM_OOM_SCORE_ADJ", "1000"}},
                         .is_first_oom_victim = true};
  if (run_.step) options.environment["ROSTRUM_START_STEP"] = std::to_string(*run_.step);
  if (!job_hosts->empty()) {
    if (const Status status = CancelEarlierSteps(slurm_step_prefix_, run_.id, call); !status.ok())
      PrintError("warning: the steps of earlier runs may continue: " + status.message());
    ROSTRUM_RETURN_IF_ERROR(AdaptToSlurm(options, *job_hosts, hosts, directory_));
  }
  AdoptOrphans();
  Result<Process> process = Process::Spawn(options);
  ROSTRUM_RETURN_IF_ERROR(process);
  process_.emplace(*std::move(process)).KillSessionOnExit();
  return {};
}

}  // namespace rostrum
