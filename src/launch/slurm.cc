#include "launch/slurm.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <sstream>

#include "base/errors.h"
#include "launch/process.h"

namespace rostrum {
namespace {

std::string GetVariable(const char* name) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): Rostrum never modifies the environment.
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

}  // namespace

Result<std::vector<Host>> ListSlurmHosts() {
  const std::string job_id = GetVariable("SLURM_JOB_ID");
  if (job_id.empty()) {
    return Status(ErrorCode::kInvalidArgument,
                  "--slurm needs an allocation, but SLURM_JOB_ID is not set; use sbatch or salloc");
  }
  // $SLURM_JOB_NODELIST would still list the hosts that have failed.
  const Result<std::string> jobs =
      RunProgram({"squeue", "--noheader", "--jobs=" + job_id, "--format=%A %N"});
  ROSTRUM_RETURN_IF_ERROR(jobs);
  // The id of one task of a job array also selects the other tasks.
  std::istringstream lines(*jobs);
  std::string line;
  while (std::getline(lines, line) && !line.starts_with(job_id + " ")) {
  }
  if (!lines) return MakeError(ErrorCode::kUnavailable, "Slurm job {} is not running", job_id);

  const Result<std::string> names =
      RunProgram({"scontrol", "show", "hostnames", line.substr(job_id.size() + 1)});
  ROSTRUM_RETURN_IF_ERROR(names);
  std::vector<Host> hosts;
  for (std::istringstream stream(*names); stream >> line;) hosts.push_back({line});
  return hosts;
}

std::vector<std::string> MakeSrunCommand(const std::vector<Host>& hosts) {
  std::vector<std::string> names(hosts.size());
  std::ranges::transform(hosts, names.begin(), &Host::name);
  return {
      "srun", "--job-name=rostrum", fmt::format("--nodelist={}", fmt::join(names, ",")),
      fmt::format("--nodes={}", hosts.size()), fmt::format("--ntasks={}", hosts.size()),
      "--ntasks-per-node=1",
      // The step may use all of the job's cores and memory, and withholds none from other steps.
      "--overlap", "--whole", "--cpu-bind=none", "--mpi=none",
      // Neither the exit of a task nor the failure of a host ends the other tasks.
      "--no-kill", "--kill-on-bad-exit=0", "--wait=0"};
}

Host GetSlurmTaskHost() {
  return {GetVariable("SLURMD_NODENAME"),
          ParseSlurmRack(GetVariable("SLURM_TOPOLOGY_ADDR"),
                         GetVariable("SLURM_TOPOLOGY_ADDR_PATTERN"))};
}

std::string ParseSlurmRack(std::string_view address, std::string_view pattern) {
  // The address lists one switch per level from the top, then the host, whose name may have dots.
  std::istringstream components{std::string(address)};
  std::string leaf_switch;
  for (auto level = std::ranges::count(pattern, '.'); level > 0; --level) {
    std::getline(components, leaf_switch, '.');
  }
  return leaf_switch;
}

}  // namespace rostrum
