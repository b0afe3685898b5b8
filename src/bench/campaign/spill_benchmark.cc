#include "bench/campaign/spill_benchmark.h"

#include <deque>
#include <fstream>

#include "base/errors.h"
#include "base/file.h"
#include "base/scope_exit.h"
#include "bench/campaign/spill_report.h"
#include "bench/limited_cgroup.h"
#include "launch/host_resources.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

// Runs fio under the same limit as a node.
Result<DiskRates> MeasureDiskRates(const std::filesystem::path& directory,
                                   uint64_t bytes_per_second) {
  const std::string data_name = fmt::format("fio-{}", getpid());
  const std::filesystem::path output_path = directory / (data_name + ".json");
  const ScopeExit remove_files([&] {
    unlink((directory / data_name).c_str());
    unlink(output_path.c_str());
  });
  LimitedCgroup cgroup("fio");
  if (bytes_per_second > 0)
    ROSTRUM_RETURN_IF_ERROR(cgroup.LimitDiskRate(directory, bytes_per_second));
  const uint64_t size = bytes_per_second > 0 ? std::clamp(4 * bytes_per_second, kMiB, kGiB) : kGiB;
  std::vector<std::string> arguments = {"fio",
                                        "--directory=" + directory.string(),
                                        "--filename=" + data_name,
                                        fmt::format("--size={}", size),
                                        "--bs=1M",
                                        "--direct=1",
                                        "--ioengine=libaio",
                                        "--iodepth=8",
                                        "--output-format=json",
                                        "--output=" + output_path.string(),
                                        "--name=write",
                                        "--rw=write",
                                        "--name=read",
                                        "--stonewall",
                                        "--rw=read"};
  cgroup.WrapCommand(arguments);
  Result<Process> process = Process::Spawn({.arguments = std::move(arguments)});
  ROSTRUM_RETURN_IF_ERROR(process);
  if (process->WaitForExit(5min) != 0) return Status(ErrorCode::kIoError, "fio failed");
  const nlohmann::json jobs = nlohmann::json::parse(std::ifstream(output_path)).at("jobs");
  return DiskRates{.write = jobs.at(0).at("write").at("bw_bytes"),
                   .read = jobs.at(1).at("read").at("bw_bytes")};
}

}  // namespace

// The analysis nodes produce the backlog at twice the rate of their disks. It is 4.2 times the RAM
// of the space, and its replicas need two thirds of the rate of all disks.
SpillOptions::SpillOptions() {
  campaign.config = {.benchmark = "spill",
                     .simulation_ranks = 4,
                     .analysis_ranks = 2,
                     .training_ranks = 2,
                     .snapshot_size = 4'000'000,
                     .reduced_size = 4'000'000,
                     .model_size = 100'000,
                     .period = 100ms,
                     .periods = 920,
                     .warmup_periods = 20,
                     .size_spread = 0.25,
                     .stall = kTrainingRole,
                     .stall_period = 321,
                     .stall_duration = 60s};
  campaign.space.local = {
      .node_count = 12, .rack_count = 4, .ram_bytes = 192'000'000, .disk_bytes = 4'000'000'000};
}

Status RunSpillBenchmark(SpillOptions options) {
  const CampaignConfig& config = options.campaign.config;
  LocalSpaceOptions& local = options.campaign.space.local;
  if (!options.campaign.space.space_path.empty() || config.stall == "none") {
    return {ErrorCode::kInvalidArgument, "bench spill excludes --space and --stall none"};
  }
  const Result<std::filesystem::path> directory = PrepareDataDirectory(local.data_root);
  ROSTRUM_RETURN_IF_ERROR(directory);

  const bool is_shared = !options.spill_directory.empty();
  std::string& shared_directory = options.campaign.space.settings.spill_directory;
  const ScopeExit remove_shared_directory([&] {
    if (!shared_directory.empty()) std::ignore = RemoveRecursively(shared_directory);
  });
  LimitedCgroup shared_cgroup("shared");
  if (is_shared) {
    shared_directory =
        std::filesystem::absolute(options.spill_directory) / fmt::format("bench-{}", getpid());
    ROSTRUM_RETURN_IF_ERROR(CreatePrivateDirectory(shared_directory));
    options.disk_bytes_per_second *= local.node_count;
    if (options.disk_bytes_per_second > 0) {
      ROSTRUM_RETURN_IF_ERROR(
          shared_cgroup.LimitDiskRate(shared_directory, options.disk_bytes_per_second));
    }
  }
  std::deque<LimitedCgroup> cgroups;
  while (cgroups.size() < local.node_count) {
    LimitedCgroup& cgroup = cgroups.emplace_back(std::to_string(cgroups.size()));
    if (options.disk_bytes_per_second > 0 && !is_shared) {
      ROSTRUM_RETURN_IF_ERROR(cgroup.LimitDiskRate(*directory, options.disk_bytes_per_second));
    }
    if (options.memory_overhead_bytes > 0) {
      ROSTRUM_RETURN_IF_ERROR(cgroup.LimitMemory(local.ram_bytes + options.memory_overhead_bytes));
    }
  }
  // Each node has its memory limit to itself.
  if (options.memory_overhead_bytes > 0) local.node_arguments.emplace_back("--nodes-per-host=1");
  local.edit_command = [&](uint32_t node_index, std::vector<std::string>& arguments) {
    cgroups.at(node_index).WrapCommand(arguments);
    shared_cgroup.WrapCommand(arguments);
  };

  std::optional<DiskRates> reference_rates;
  if (options.runs_fio) {
    const Result<DiskRates> rates = MeasureDiskRates(
        is_shared ? options.spill_directory : *directory, options.disk_bytes_per_second);
    ROSTRUM_RETURN_IF_ERROR(rates);
    reference_rates = *rates;
    reference_rates->is_shared = is_shared;
  }
  return RunCampaign(options.campaign,
                     [&](const std::vector<HistoryRecord>& records, Report& report) {
                       ReportSpill(config, records, reference_rates, report);
                     });
}

}  // namespace rostrum
