#include "launch/slurm.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <iterator>
#include <set>
#include <sstream>

#include "base/errors.h"
#include "launch/process.h"

namespace rostrum {
namespace {

// The job's own values of these contradict a step with one task, or hide output from Rostrum.
constexpr std::array kIgnoredVariables = {"SLURM_CPUS_PER_GPU",
                                          "SLURM_CPUS_PER_TASK",
                                          "SLURM_DISTRIBUTION",
                                          "SLURM_EXACT",
                                          "SLURM_EXCLUSIVE",
                                          "SLURM_GPUS",
                                          "SLURM_GPUS_PER_TASK",
                                          "SLURM_GPUS_PER_SOCKET",
                                          "SLURM_GPU_BIND",
                                          "SLURM_HOSTFILE",
                                          "SLURM_NTASKS_PER_GPU",
                                          "SLURM_NTASKS_PER_TRES",
                                          "SLURM_NTASKS_PER_CORE",
                                          "SLURM_STDERRMODE",
                                          "SLURM_STDOUTMODE",
                                          "SLURM_TIMELIMIT",
                                          "SLURM_TOPO_LEN",
                                          "SLURM_TRES_BIND",
                                          "SLURM_TRES_PER_TASK",
                                          "SRUN_CPUS_PER_TASK",
                                          "SRUN_ERROR",
                                          "SRUN_OUTPUT"};

ProcessOptions MakeSlurmCommand(std::vector<std::string> arguments) {
  ProcessOptions options{.arguments = std::move(arguments)};
  for (const char* name : kIgnoredVariables) options.environment[name] = std::nullopt;
  // These filter the jobs and steps that squeue and scancel select, or change their output.
  for (char** pointer = environ; *pointer != nullptr; ++pointer) {
    const std::string entry = *pointer;
    if (entry.starts_with("SQUEUE_") || entry.starts_with("SCANCEL_"))
      options.environment[entry.substr(0, entry.find('='))] = std::nullopt;
  }
  return options;
}

ProcessOptions MakeSrunCommand(const Host& host, const std::vector<std::string>& arguments) {
  ProcessOptions options = MakeSlurmCommand(
      {"srun", "--job-name=rostrum", "--nodelist=" + host.name, "--nodes=1", "--ntasks=1",
       "--ntasks-per-node=1",
       // The step may use all of the job's cores and memory, and withholds none from other steps.
       "--overlap", "--whole", "--cpu-bind=none", "--mpi=none"});
  if (host.job_component)
    options.arguments.push_back(fmt::format("--het-group={}", *host.job_component));
  options.arguments.insert(options.arguments.end(), arguments.begin(), arguments.end());
  options.is_daemon = true;
  return options;
}

// Parses a line of scontrol, which has the form "Key=value Key=value".
std::map<std::string, std::string> ParseFields(const std::string& line) {
  std::map<std::string, std::string> fields;
  std::istringstream stream(line);
  for (std::string field; stream >> field;) {
    const size_t separator_index = field.find('=');
    fields[field.substr(0, separator_index)] = field.substr(separator_index + 1);
  }
  return fields;
}

Result<std::vector<std::string>> ExpandHostList(const std::string& expression) {
  const Result<std::string> text =
      RunProgram(MakeSlurmCommand({"scontrol", "show", "hostnames", expression}));
  ROSTRUM_RETURN_IF_ERROR(text);
  std::istringstream stream(*text);
  return std::vector<std::string>(std::istream_iterator<std::string>(stream), {});
}

}  // namespace

std::string GetSlurmJobId() { return GetEnvironmentValue("SLURM_JOB_ID"); }

Result<std::vector<Host>> ListSlurmHosts() {
  const std::string job_id = GetSlurmJobId();
  if (job_id.empty()) {
    return Status(ErrorCode::kInvalidArgument,
                  "--slurm needs an allocation, but SLURM_JOB_ID is not set; use sbatch or salloc");
  }
  // $SLURM_JOB_NODELIST would still list the hosts that have failed.
  const Result<std::string> jobs = RunProgram(
      MakeSlurmCommand({"squeue", "--noheader", "--jobs=" + job_id, "--format=%A %i %N"}));
  ROSTRUM_RETURN_IF_ERROR(jobs);
  std::vector<Host> hosts;
  std::istringstream lines(*jobs);
  for (std::string line; std::getline(lines, line);) {
    std::string id;
    std::string display_id;  // JOB+COMPONENT in a heterogeneous job.
    std::string host_list;
    if (!(std::istringstream(line) >> id >> display_id >> host_list)) continue;
    std::optional<uint32_t> component;
    if (display_id.starts_with(job_id + "+"))
      component = std::stoul(display_id.substr(job_id.size() + 1));
    // The id of one task of a job array also selects the other tasks.
    if (id != job_id && !component) continue;
    const Result<std::vector<std::string>> names = ExpandHostList(host_list);
    ROSTRUM_RETURN_IF_ERROR(names);
    for (const std::string& name : *names) {
      if (std::ranges::count(hosts, name, &Host::name) == 0)
        hosts.push_back({.name = name, .job_component = component});
    }
  }
  if (!hosts.empty()) return hosts;
  return MakeError(ErrorCode::kUnavailable, "Slurm job {} is not running", job_id);
}

// Before 22.05, --overlap lets a step use the resources of others, but does not share its own.
Status CheckStepsCanOverlap() {
  constexpr int kMinMajorVersion = 22;
  if (!GetEnvironmentValue("SLURM_OVERLAP").empty()) return {};
  const Result<std::string> text = RunProgram(MakeSlurmCommand({"srun", "--version"}));
  std::string product;
  int major_version = 0;
  // A site's wrapper may print anything.
  if (!text.ok() || !(std::istringstream(*text) >> product >> major_version) ||
      !product.starts_with("slurm") || major_version >= kMinMajorVersion) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "before Slurm 22.05, the nodes' steps block every srun without --overlap, and "
                   "this is Slurm {}; export SLURM_OVERLAP=1 in the job, or use --hostfile",
                   major_version);
}

Result<LeafSwitches> ListLeafSwitches() {
  const Result<std::string> text = RunProgram(MakeSlurmCommand({"scontrol", "show", "topology"}));
  ROSTRUM_RETURN_IF_ERROR(text);
  LeafSwitches switches;
  std::istringstream lines(*text);
  for (std::string line; std::getline(lines, line);) {
    std::map<std::string, std::string> fields = ParseFields(line);
    const std::string& name = fields[fields["Level"] == "0" ? "SwitchName" : "BlockName"];
    if (name.empty() || fields["Nodes"].empty()) continue;
    Result<std::vector<std::string>> host_names = ExpandHostList(fields["Nodes"]);
    ROSTRUM_RETURN_IF_ERROR(host_names);
    switches[name] = *std::move(host_names);
  }
  return switches;
}

void AssignRacks(const LeafSwitches& switches, std::vector<Host>& hosts) {
  std::map<std::string_view, Host*> hosts_by_name;
  for (Host& host : hosts) hosts_by_name[host.name] = &host;
  for (const auto& [switch_name, host_names] : switches) {
    std::set<std::string> merged_racks = {switch_name};
    for (const std::string& name : host_names) {
      const auto entry = hosts_by_name.find(name);
      if (entry == hosts_by_name.end()) continue;
      if (entry->second->rack.empty()) entry->second->rack = switch_name;
      merged_racks.insert(entry->second->rack);
    }
    for (Host& host : hosts) {
      if (merged_racks.contains(host.rack)) host.rack = *merged_racks.begin();
    }
  }
}

Status StartSlurmTask(const Host& host, const std::vector<std::string>& arguments,
                      const CallOptions& call) {
  Result<CapturedProcess> srun = CapturedProcess::Spawn(MakeSrunCommand(host, arguments));
  ROSTRUM_RETURN_IF_ERROR(srun);
  const auto has_started = [&] {
    const Result<std::string> output = srun->ReadOutput();
    return output.ok() && (*output + "\n").find(kTaskStartedLine) != std::string::npos;
  };
  Status status = srun->WaitForSuccess({call.timeout, [&] {
                                          return has_started() ||
                                                 (call.is_interrupted && call.is_interrupted());
                                        }});
  // srun has a child that cancels the step when srun dies, as it does on this return.
  if (!has_started()) return status;
  srun->process().SignalGroup(SIGSTOP);
  srun->process().SignalGroup(SIGKILL);
  return {};
}

Status CancelSlurmSteps(const std::function<bool(const std::string&)>& is_selected,
                        const CallOptions& call) {
  const Result<std::string> steps =
      RunProgram(MakeSlurmCommand({"squeue", "--noheader", "--steps", "--jobs=" + GetSlurmJobId(),
                                   "--format=%i %j"}),
                 call);
  ROSTRUM_RETURN_IF_ERROR(steps);
  std::vector<std::string> arguments;
  std::istringstream lines(*steps);
  for (std::string id, name; lines >> id && std::getline(lines.ignore(), name);) {
    if (is_selected(name)) arguments.push_back(id);
  }
  if (arguments.empty()) return {};
  arguments.insert(arguments.begin(), {"scancel", "--quiet"});
  return RunProgram(MakeSlurmCommand(std::move(arguments)), call).status();
}

}  // namespace rostrum
