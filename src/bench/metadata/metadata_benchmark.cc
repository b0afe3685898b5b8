#include "bench/metadata/metadata_benchmark.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>

#include "base/errors.h"
#include "bench/metadata/metadata_load.h"
#include "bench/report.h"
#include "bench/statistics.h"
#include "console/interrupt.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

// Every shard has five voters, so the spare node votes in all of them. It is down during the fill,
// so it holds no object, and its memory growth when it rejoins is that of the directory alone.
constexpr uint32_t kNodeCount = 5;
constexpr const char* kSpareNode = "n4";
constexpr int kRoundCount = 3;
constexpr Duration kWarmupTime = 200ms;

struct MetadataOptions {
  VersionPopulation population;
  BenchSpaceOptions space{.local = {.node_count = kNodeCount, .rack_count = kNodeCount}};
  Duration round_time = 2s;
  bool print_json = false;
};

bool HasNoSnapshotInProgress(const SpaceStatus& status) {
  return std::ranges::none_of(
      status.shards, [](const RaftGroupSummary& shard) { return shard.usage.is_taking_snapshot; });
}

// Compares a space that has many live versions with an almost empty one, in one run.
class MetadataBenchmark {
 public:
  MetadataBenchmark(const MetadataOptions& options, BenchSpace& space, BenchSpace& empty_space)
      : options_(options),
        population_(options.population),
        space_(space),
        empty_space_(empty_space) {}

  Status Run();

 private:
  Status FillSpaces();
  Status MeasureVoterAddition();
  Status MeasureSnapshot(int round);
  Status MeasureSteadyState(const BenchSpace& space, const VersionPopulation& population,
                            LatencySamples& samples) const;
  void ReportLatency(const std::string& key, const std::string& label,
                     const LatencySamples& samples);

  Result<SpaceStatus> WaitForStatus(const std::function<bool(const SpaceStatus&)>& condition);
  uint64_t ReadSpareResidentBytes() const;

  const MetadataOptions& options_;
  const VersionPopulation& population_;
  const VersionPopulation empty_population_{600, 600, population_.object_size};
  const std::vector<std::string> nodes_{"n0", "n1", "n2", "n3"};
  BenchSpace& space_;
  BenchSpace& empty_space_;
  Report report_{"metadata",
                 {{"versions", population_.version_count},
                  {"names", population_.name_count},
                  {"size", population_.object_size}}};
  uint64_t empty_resident_bytes_ = 0;
  LatencySamples empty_samples_;
  LatencySamples full_samples_;
  LatencySamples snapshot_samples_;
  LatencySamples voter_samples_;
  std::vector<double> status_seconds_;
};

Status MetadataBenchmark::Run() {
  ROSTRUM_RETURN_IF_ERROR(FillSpaces());
  ROSTRUM_RETURN_IF_ERROR(MeasureVoterAddition());
  for (int round = 0; round < kRoundCount; ++round) {
    ROSTRUM_RETURN_IF_ERROR(MeasureSteadyState(space_, population_, full_samples_));
    ROSTRUM_RETURN_IF_ERROR(MeasureSteadyState(empty_space_, empty_population_, empty_samples_));
  }
  for (int round = 0; round < kRoundCount; ++round) ROSTRUM_RETURN_IF_ERROR(MeasureSnapshot(round));
  ReportLatency("empty", "empty space", empty_samples_);
  ReportLatency("full", "full space", full_samples_);
  ReportLatency("snapshot", "during a snapshot", snapshot_samples_);
  ReportLatency("new_voter", "while a voter is added", voter_samples_);
  report_.AddDistribution("status_seconds", "Status", status_seconds_);
  return report_.Print(options_.print_json);
}

Status MetadataBenchmark::FillSpaces() {
  empty_resident_bytes_ = ReadSpareResidentBytes();
  space_.local_space()->FindProcess(kSpareNode)->SendSignal(SIGKILL);
  ROSTRUM_RETURN_IF_ERROR(WaitForStatus(
      [&](const SpaceStatus& status) { return ListUpNodes(status).size() == nodes_.size(); }));
  ROSTRUM_RETURN_IF_ERROR(FillSpace(empty_space_, nodes_, empty_population_));
  fmt::print(stderr, "Putting {} versions\n", population_.version_count);
  const TimePoint start_time = Clock::now();
  ROSTRUM_RETURN_IF_ERROR(FillSpace(space_, nodes_, population_));
  const double fill_seconds = ToSeconds(Clock::now() - start_time);
  fmt::print(stderr, "Put them in {:.1f} s\n", fill_seconds);
  report_.AddNumber("fill_puts_per_second", "Puts per second while filling",
                    static_cast<double>(population_.version_count) / fill_seconds);
  status_seconds_.clear();
  Result<SpaceStatus> status = WaitForStatus([](const SpaceStatus& candidate) {
    return std::ranges::count(candidate.shards, "", &RaftGroupSummary::leader) == 0 &&
           HasNoSnapshotInProgress(candidate);
  });
  ROSTRUM_RETURN_IF_ERROR(status);
  const uint64_t live_count = status->streams["live"].live.version_count;
  report_.AddCount("live_version_count", "Live versions", live_count);
  if (live_count != population_.version_count) report_.AddViolation("wrong live version count");
  return {};
}

Status MetadataBenchmark::MeasureVoterAddition() {
  LatencyProbe probe(space_, nodes_, population_);
  std::this_thread::sleep_for(kWarmupTime);
  // The fork pauses this process, and so the probe's threads. It returns when the node has just
  // been executed.
  ROSTRUM_RETURN_IF_ERROR(space_.local_space()->StartNode(kNodeCount - 1));
  const TimePoint start_time = Clock::now();
  ROSTRUM_RETURN_IF_ERROR(WaitForStatus([](const SpaceStatus& status) {
    return ListUpNodes(status).size() == kNodeCount &&
           std::ranges::all_of(status.shards, [](const RaftGroupSummary& shard) {
             return !shard.leader.empty() && shard.voters.size() == kNodeCount;
           });
  }));
  const TimePoint end_time = Clock::now();
  ROSTRUM_RETURN_IF_ERROR(probe.Stop());
  probe.CollectSamples(start_time, end_time, voter_samples_);
  report_.AddSeconds("new_voter_seconds", "Time to add a voter to every shard",
                     ToSeconds(end_time - start_time));
  const uint64_t resident_bytes = std::max(ReadSpareResidentBytes(), empty_resident_bytes_);
  report_.AddCount("replica_bytes_per_version", "Its resident bytes per live version",
                   (resident_bytes - empty_resident_bytes_) / population_.version_count);
  return {};
}

// Large attributes grow the log of one shard until that shard compacts it.
Status MetadataBenchmark::MeasureSnapshot(int round) {
  constexpr int kPutsPerStatusRequest = 16;
  const PutOptions put_options{.attributes = fmt::format(R"({{"padding":"{:60000}"}})", "")};
  const auto count_snapshots = [](const SpaceStatus& status) {
    uint64_t count = 0;
    for (const RaftGroupSummary& shard : status.shards) count += shard.usage.snapshot_count;
    return count;
  };
  Result<Client> client = Client::Connect({space_.path(), nodes_.front()});
  ROSTRUM_RETURN_IF_ERROR(client);
  LatencyProbe probe(space_, nodes_, population_);
  std::this_thread::sleep_for(kWarmupTime);
  Result<SpaceStatus> status = space_.FetchStatus(nodes_.front());
  ROSTRUM_RETURN_IF_ERROR(status);
  const uint64_t initial_count = count_snapshots(*status);
  while (count_snapshots(*status) == initial_count) {
    for (int index = 0; index < kPutsPerStatusRequest; ++index) {
      ROSTRUM_RETURN_IF_ERROR(client->Put(fmt::format("probe/padding{}", round), {}, put_options));
    }
    status = space_.FetchStatus(nodes_.front());
    ROSTRUM_RETURN_IF_ERROR(status);
  }
  const TimePoint start_time = Clock::now();
  ROSTRUM_RETURN_IF_ERROR(WaitForStatus(HasNoSnapshotInProgress));
  // Freeing the previous snapshot and the log takes about a tenth as long.
  std::this_thread::sleep_for((Clock::now() - start_time) / 10);
  const TimePoint end_time = Clock::now();
  ROSTRUM_RETURN_IF_ERROR(probe.Stop());
  probe.CollectSamples(start_time, end_time, snapshot_samples_);
  return {};
}

Status MetadataBenchmark::MeasureSteadyState(const BenchSpace& space,
                                             const VersionPopulation& population,
                                             LatencySamples& samples) const {
  LatencyProbe probe(space, nodes_, population);
  const TimePoint start_time = Clock::now() + kWarmupTime;
  std::this_thread::sleep_until(start_time + options_.round_time);
  ROSTRUM_RETURN_IF_ERROR(probe.Stop());
  probe.CollectSamples(start_time, kNoDeadline, samples);
  return {};
}

void MetadataBenchmark::ReportLatency(const std::string& key, const std::string& label,
                                      const LatencySamples& samples) {
  for (const auto& [call, member] :
       {std::pair("put", &LatencySamples::put_seconds), {"get", &LatencySamples::get_seconds}}) {
    report_.AddDistribution(fmt::format("{}_{}_seconds", key, call),
                            fmt::format("Latency of {}, {}", call, label), samples.*member);
    if (&samples == &empty_samples_) continue;
    const auto p99 = ComputePercentile(samples.*member, 99);
    const auto empty_p99 = ComputePercentile(empty_samples_.*member, 99);
    report_.AddNumber(fmt::format("{}_{}_p99_ratio", key, call),
                      "  p99 relative to the empty space",
                      p99 && empty_p99 ? std::optional(*p99 / *empty_p99) : std::nullopt);
  }
}

Result<SpaceStatus> MetadataBenchmark::WaitForStatus(
    const std::function<bool(const SpaceStatus&)>& condition) {
  const TimePoint deadline = Clock::now() + 10min;
  while (!IsInterrupted()) {
    const TimePoint start_time = Clock::now();
    Result<SpaceStatus> status = space_.FetchStatus(nodes_.front());
    status_seconds_.push_back(ToSeconds(Clock::now() - start_time));
    if (!status.ok() || condition(*status)) return status;
    if (start_time > deadline) {
      return Status(ErrorCode::kUnavailable,
                    "the space did not reach the expected state in 10 min");
    }
    std::this_thread::sleep_for(50ms);
  }
  return Status(ErrorCode::kCancelled, "interrupted");
}

uint64_t MetadataBenchmark::ReadSpareResidentBytes() const {
  uint64_t total_pages = 0;
  uint64_t resident_pages = 0;
  uint64_t shared_pages = 0;
  std::ifstream(
      fmt::format("/proc/{}/statm", space_.local_space()->FindProcess(kSpareNode)->pid())) >>
      total_pages >> resident_pages >> shared_pages;
  return (resident_pages - shared_pages) * sysconf(_SC_PAGESIZE);
}

Status RunMetadataBenchmark(MetadataOptions options) {
  const VersionPopulation& population = options.population;
  if (population.name_count > population.version_count) {
    return MakeError(ErrorCode::kInvalidArgument, "--names {} must not exceed --versions {}",
                     population.name_count, population.version_count);
  }
  InstallInterruptHandler();
  BenchSpaceOptions empty_options = options.space;
  empty_options.local.ram_bytes = 64 * kMiB;
  // Each of the four holders has about half of the versions.
  const uint64_t max_copy_count = 100'000 + population.version_count * 11 / 20;
  options.space.local.node_arguments.push_back(fmt::format("--max-copies={}", max_copy_count));
  if (uint64_t& ram_bytes = options.space.local.ram_bytes; ram_bytes == 0) {
    ram_bytes = 64 * kMiB + max_copy_count * std::max<uint64_t>(population.object_size, 128);
  }
  const auto empty_space = BenchSpace::Start(empty_options);
  ROSTRUM_RETURN_IF_ERROR(empty_space);
  const auto space = BenchSpace::Start(options.space);
  ROSTRUM_RETURN_IF_ERROR(space);
  Status status = MetadataBenchmark(options, **space, **empty_space).Run();
  if (!status.ok() && !IsInterrupted()) (*space)->KeepDiagnostics();
  return status;
}

}  // namespace

void AddMetadataCommand(CLI::App& bench) {
  CLI::App& command =
      *bench.add_subcommand("metadata", "Compare latency with many live versions and with few");
  const auto options = std::make_shared<MetadataOptions>();
  VersionPopulation& population = options->population;
  for (CLI::Option* option :
       {command.add_option("--versions", population.version_count, "Live version count"),
        command.add_option("--names", population.name_count, "Name count")}) {
    option->capture_default_str()->check(CLI::Range(1, 1'000'000'000).description(""));
  }
  AddSizeOption(command, "--size", population.object_size, "Size of an object");
  AddDurationOption(command, "--round-time", options->round_time, "Length of each of three rounds");
  command.add_option("--shards", options->space.settings.shard_count, "Directory shard count");
  AddSizeOption(command, "--ram", options->space.local.ram_bytes,
                "Arena per node (default: from the load)");
  command
      .add_option("--data-dir", options->space.local.data_root, "Directory for the nodes' files")
      ->type_name("DIR");
  command.add_flag("--json", options->print_json, "Print the report as JSON");
  SetAction(command, [options] { return RunMetadataBenchmark(*options); });
}

}  // namespace rostrum
