#include "bench/campaign/campaign_commands.h"

#include <memory>

#include "bench/campaign/aged_campaign.h"
#include "bench/campaign/campaign_driver.h"
#include "bench/campaign/campaign_report.h"
#include "bench/campaign/repair_benchmark.h"
#include "bench/campaign/spill_benchmark.h"

namespace rostrum {
namespace {

constexpr uint32_t kMaxRankCount = 100'000;
constexpr uint32_t kMaxPeriodCount = 10'000'000;
constexpr uint32_t kMaxAgedObjectCount = 1'000'000'000;

CLI::Option* AddCountOption(CLI::App& command, const std::string& name, uint32_t& value,
                            uint32_t min_value, uint32_t max_value,
                            const std::string& description) {
  return command.add_option(name, value, description)
      ->capture_default_str()
      ->check(CLI::Range(min_value, max_value).description(""));
}

void AddChoiceOption(CLI::App& command, const std::string& name, std::string& value,
                     const std::vector<std::string>& choices, const std::string& description) {
  command.add_option(name, value, description)
      ->capture_default_str()
      ->check(CLI::IsMember(choices));
}

void AddSharedOptions(CLI::App& command, CampaignOptions& options) {
  CampaignConfig& config = options.config;
  AddDurationOption(command, "--period", config.period, "Time between bursts");
  AddCountOption(command, "--periods", config.periods, 1, kMaxPeriodCount, "Number of bursts");
  AddCountOption(command, "--warmup-periods", config.warmup_periods, 0, kMaxPeriodCount,
                 "Leading bursts that are reported separately");
  command.add_flag("--copy", config.copy, "Consumers take private copies instead of views");
  AddChoiceOption(command, "--durability", config.durability, {"memory", "disk"},
                  "Durability of the streams");
  AddDurationOption(command, "--progress-timeout", options.progress_timeout,
                    "Fail the run after this long without a put or an acknowledgement");
  command.add_flag("--json", options.print_json, "Print the report as JSON");
  AddBenchSpaceOptions(command, options.space);

  const std::string group = "One role per host";
  command.add_option("--run-id", config.run_id, "Names the run's streams (default: random)")
      ->group(group);
  command.add_option("--role", options.role, "Start only ranks of this role")
      ->check(CLI::IsMember({kSimulationRole, kAnalysisRole, kTrainingRole}))
      ->needs("--space", "--run-id", "--history-dir")
      ->group(group);
  for (CLI::Option* option :
       {command.add_option("--first-rank", options.first_rank, "First rank to start (default: 0)"),
        command.add_option("--rank-count", options.rank_count,
                           "Ranks to start (default: the rest)"),
        command.add_option("--node", options.node, "Their node (default: those of this host)")}) {
    option->needs("--role")->group(group);
  }
}

void AddNetworkOptions(CLI::App& command, NetworkConfig& network) {
  const CLI::Validator is_fraction = CLI::Range(0.0, 1.0).description("");
  for (CLI::Option* option : {
           AddSizeOption(command, "--link-rate", network.link_rate,
                         "Bytes per second of each node's link, in each direction"),
           command
               .add_option("--link-spread", network.link_spread,
                           "The consumers' links vary by up to this fraction")
               ->check(CLI::Range(0.0, 0.99).description("")),
           command
               .add_option("--slow-paths", network.slow_paths,
                           "Fraction of the producer-consumer paths that is 5 to 20 times slower")
               ->check(is_fraction),
           command.add_option("--cut-paths", network.cut_paths, "Fraction of them that is cut")
               ->check(is_fraction),
           AddSizeOption(command, "--zone-rate", network.zone_rate,
                         "Bytes per second between two zones, in each direction"),
           AddDurationOption(command, "--drift", network.drift,
                             "Time after which other links and paths are the slow ones"),
           command.add_option("--network-seed", network.seed, "Selects the slow links and paths"),
       }) {
    option->group("Rate-limited network (needs root)");
  }
}

void AddCampaignOptions(CLI::App& command, CampaignOptions& options) {
  CampaignConfig& config = options.config;
  AddCountOption(command, "--simulation-ranks", config.simulation_ranks, 1, kMaxRankCount,
                 "Ranks that put snapshots");
  AddCountOption(command, "--analysis-ranks", config.analysis_ranks, 1, kMaxRankCount,
                 "Ranks that reduce snapshots");
  AddCountOption(command, "--training-ranks", config.training_ranks, 0, kMaxRankCount,
                 "Ranks that pull reduced objects");
  AddSizeOption(command, "--snapshot-size", config.snapshot_size, "Mean size of a snapshot");
  AddSizeOption(command, "--reduced-size", config.reduced_size, "Size of a reduced object");
  AddSizeOption(command, "--model-size", config.model_size, "Size of the model");
  command
      .add_option("--size-spread", config.size_spread, "Snapshot sizes vary by up to this fraction")
      ->check(CLI::Range(0.0, 1.0).description(""));
  AddCountOption(command, "--busy-ranks", config.busy_ranks, 0, kMaxRankCount,
                 "Simulation ranks that put more often");
  AddCountOption(command, "--busy-factor", config.busy_factor, 1, 1000,
                 "Puts per period of a busy rank");
  AddDurationOption(command, "--compute-time", config.compute_time,
                    "Time that an analysis rank works on each snapshot");
  command.add_flag("--measure-limit", config.measure_limit,
                   "Time a burst over plain TCP before and after the run");
  AddChoiceOption(command, "--stall", config.stall, {"none", kAnalysisRole, kTrainingRole},
                  "Stage that stops consuming");
  AddCountOption(command, "--stall-period", config.stall_period, 1, kMaxPeriodCount,
                 "Burst at which the stall starts");
  AddDurationOption(command, "--stall-duration", config.stall_duration, "Length of the stall");
  AddChoiceOption(command, "--fault", config.fault, {kFaultNames.begin(), kFaultNames.end()},
                  "Failure to inject");
  AddChoiceOption(command, "--fault-phase", config.fault_phase, {"transfer", "delivery"},
                  "Inject it mid-transfer, or between a commit and its delivery");
  AddChoiceOption(command, "--fault-leader", config.fault_leader, {"shard", "controller"},
                  "What the failed node leads");
  command.add_option("--fault-period", config.fault_period,
                     "Burst that the fault hits (default: the middle one)");
  AddDurationOption(command, "--resume-delay", config.resume_delay,
                    "Time until failed ranks resume on other nodes");
  command.add_option("--slowdown", config.slowdown, "Factor of a slow link, node or member")
      ->capture_default_str()
      ->check(CLI::Range(1.0, 1000.0).description(""));
  AddNetworkOptions(command, config.network);
  AddSharedOptions(command, options);
}

void AddSharedDirectoryOptions(CLI::App& command, SharedDirectoryOptions& options) {
  const std::string group = "Files instead of a space";
  CLI::Option* path = command.add_option("--shared-dir", options.path,
                                         "Exchange objects as files in this directory");
  path->type_name("DIR")->excludes("--fault", "--role")->group(group);
  AddSizeOption(command, "--shared-bandwidth", options.bandwidth,
                "Bytes per second, for all reads and writes together")
      ->needs(path)
      ->group(group);
  AddDurationOption(command, "--metadata-delay", options.metadata_delay,
                    "Added to each open, rename, unlink and listing")
      ->needs(path)
      ->group(group);
}

void AddCampaignCommand(CLI::App& bench) {
  CLI::App& command =
      *bench.add_subcommand("campaign", "Run simulation, analysis and training ranks");
  const auto options = std::make_shared<CampaignOptions>();
  AddCampaignOptions(command, *options);
  AddSharedDirectoryOptions(command, options->shared_directory);
  const auto object_count = std::make_shared<uint32_t>(1'000'000);
  CLI::Option* aged = command.add_flag("--aged")
                          ->description("First fill the space, and replace two of its nodes")
                          ->excludes("--space");
  AddCountOption(command, "--aged-objects", *object_count, 0, kMaxAgedObjectCount,
                 "Small objects that stay in it")
      ->needs(aged);
  SetAction(command, [options, object_count, aged] {
    return aged->count() > 0 ? RunAgedCampaign(*options, *object_count) : RunCampaign(*options);
  });
}

void AddSpillCommand(CLI::App& bench) {
  CLI::App& command =
      *bench.add_subcommand("spill", "Stall the campaign on nodes with limited disks and memory");
  const auto options = std::make_shared<SpillOptions>();
  AddSizeOption(command, "--disk-rate", options->disk_bytes_per_second,
                "Bytes per second that a node may write, and read (0: no limit)");
  AddSizeOption(command, "--memory-overhead", options->memory_overhead_bytes,
                "Memory that a node may use beyond --ram (0: no limit)");
  command
      .add_option("--spill-dir", options->spill_directory,
                  "Spill to this directory, with one limit of --disk-rate times --nodes")
      ->type_name("DIR");
  command.add_flag("--fio", options->runs_fio, "Compare the rates with fio under the same limit");
  AddCampaignOptions(command, options->campaign);
  SetAction(command, [options] { return RunSpillBenchmark(*options); });
}

void AddRepairCommand(CLI::App& bench) {
  CLI::App& command =
      *bench.add_subcommand("repair", "Fail a rack during the campaign, on rate-limited links");
  const auto options = std::make_shared<RepairOptions>();
  AddCountOption(command, "--retained", options->retained_count, 0, kMaxPeriodCount,
                 "Snapshots that each node puts beforehand");
  AddCampaignOptions(command, options->campaign);
  SetAction(command, [options] { return RunRepairBenchmark(*options); });
}

void AddHandoffCommand(CLI::App& bench) {
  CLI::App& command = *bench.add_subcommand("handoff", "Time puts to a subscriber on another node");
  const auto options = std::make_shared<CampaignOptions>();
  CampaignConfig& config = options->config;
  config = {.benchmark = "handoff",
            .simulation_ranks = 1,
            .training_ranks = 0,
            .reduced_size = 0,
            .model_size = 0,
            .period = std::chrono::milliseconds(500),
            .periods = 22,
            .warmup_periods = 2};
  AddSizeOption(command, "--size", config.snapshot_size, "Size of an object");
  AddCountOption(command, "--pairs", config.simulation_ranks, 1, kMaxRankCount,
                 "Pairs of a producer and a consumer");
  CLI::Option* saturated = command.add_flag_callback(
      "--saturated", [&config] { config.period = Duration::zero(); },
      "Start each put when the previous one returns");
  AddSharedOptions(command, *options);
  saturated->excludes("--period");
  SetAction(command, [options] {
    options->config.analysis_ranks = options->config.simulation_ranks;
    return RunCampaign(*options);
  });
}

void AddMergeCommand(CLI::App& bench) {
  CLI::App& command = *bench.add_subcommand("merge", "Print the report of recorded histories");
  const auto directories = std::make_shared<std::vector<std::filesystem::path>>();
  command.add_option("directories", *directories, "The --history-dir of each host")
      ->required()
      ->check(CLI::ExistingDirectory);
  const CLI::Option* json = command.add_flag("--json")->description("Print the report as JSON");
  SetAction(command, [directories, json] {
    HistoryReader reader(*directories);
    return PrintCampaignReport(reader, json->count() > 0);
  });
}

}  // namespace

void AddCampaignCommands(CLI::App& bench) {
  AddCampaignCommand(bench);
  AddHandoffCommand(bench);
  AddSpillCommand(bench);
  AddRepairCommand(bench);
  AddMergeCommand(bench);
}

}  // namespace rostrum
