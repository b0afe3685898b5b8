#include "bench/fan_in/fan_in.h"

#include <algorithm>
#include <csignal>
#include <random>

#include "base/errors.h"
#include "bench/fan_in/fan_in_side_load.h"
#include "bench/payload.h"
#include "console/interrupt.h"
#include "launch/stop_space.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kHolderCount = 2;
constexpr uint64_t kSlowLinkFactor = 10;
// At the default failure timeout, a node's clients fail over, but the node is not declared dead.
constexpr Duration kStallDuration = 1s;

enum class NodeRole { kHolder, kReader, kSlowReader, kFrozenReader };

struct FanInRead {
  uint32_t node_index = 0;
  TimePoint due_time;
  TimePoint end_time;
  Object object;
};

Status ReadModel(bool subscribe, FanInRead& read, Client& client, const CallOptions& call) {
  SleepUntil(read.due_time, call);
  if (subscribe) {
    Result<Subscription> subscription = client.Subscribe({kModelName}, {.copy = false}, call);
    ROSTRUM_RETURN_IF_ERROR(subscription);
    while (read.object.info.version == 0) {
      const Result<std::optional<Event>> event = subscription->Poll(call);
      ROSTRUM_RETURN_IF_ERROR(event);
      read.object = event->value_or(Event()).object.value_or(Object());
    }
  } else {
    Result<Object> object = client.Get(kModelName, {.copy = false}, call);
    ROSTRUM_RETURN_IF_ERROR(object);
    read.object = std::move(*object);
  }
  read.end_time = Clock::now();
  return {};
}

NodeUsage FindUsage(const SpaceStatus& status, uint32_t node_index) {
  for (const NodeStatus& node : status.nodes) {
    if (node.entry.contact.name == GetNodeName(node_index)) return node.usage;
  }
  return {};
}

class FanInDriver {
 public:
  FanInDriver(const FanInConfig& config, BenchSpace& space, const ShapedNetwork& network,
              Client client, Report& report)
      : config_(config),
        space_(space),
        network_(network),
        client_(std::move(client)),
        report_(report),
        roles_(config.reader_nodes + kHolderCount, NodeRole::kReader) {}

  Status Run();

 private:
  Status PublishModel();
  Status PutModel(int64_t step, uint64_t size);
  void AssignRole(NodeRole role, uint32_t percent);
  std::vector<uint32_t> SampleReaders(uint32_t percent) const;
  std::vector<uint32_t> ListNodes(NodeRole role) const;
  // Returns when the readers of role kReader have finished. The others are interrupted.
  Status RunBroadcast();
  Status InjectMidTransferEvents();
  void SignalNodes(const std::vector<uint32_t>& nodes, int signal_number);
  void ReportReads();
  void ReportTraffic(const SpaceStatus& before, const SpaceStatus& after);

  const FanInConfig& config_;
  BenchSpace& space_;
  const ShapedNetwork& network_;
  Client client_;
  Report& report_;
  std::vector<NodeRole> roles_;  // By node index.
  TimePoint start_time_;
  std::list<FanInRead> reads_;
};

Status FanInDriver::Run() {
  ROSTRUM_RETURN_IF_ERROR(PublishModel());
  if (config_.pollers > 0)
    ROSTRUM_RETURN_IF_ERROR(MeasurePollers(config_, space_, network_, report_));
  AssignRole(NodeRole::kSlowReader, config_.slow_percent);
  AssignRole(NodeRole::kFrozenReader, config_.frozen_percent);
  ROSTRUM_RETURN_IF_ERROR(
      network_.SetLinkRate(ListNodes(NodeRole::kSlowReader), config_.link_rate / kSlowLinkFactor));
  SideCampaign campaign(config_, space_, network_);
  ROSTRUM_RETURN_IF_ERROR(campaign.Start(client_, ListNodes(NodeRole::kReader)));

  const std::string observer = GetNodeName(ListNodes(NodeRole::kReader).back());
  const Result<SpaceStatus> before = space_.FetchStatus(observer);
  ROSTRUM_RETURN_IF_ERROR(before);
  ROSTRUM_RETURN_IF_ERROR(RunBroadcast());
  const TimePoint end_time = Clock::now();
  const Result<SpaceStatus> after = space_.FetchStatus(observer);
  ROSTRUM_RETURN_IF_ERROR(after);
  ROSTRUM_RETURN_IF_ERROR(campaign.Finish(client_, start_time_, end_time, report_));
  ReportReads();
  ReportTraffic(*before, *after);
  return {};
}

Status FanInDriver::PublishModel() {
  ROSTRUM_RETURN_IF_ERROR(client_.CreateStream(kModelName, {.keep_last = 1}));
  ROSTRUM_RETURN_IF_ERROR(PutModel(1, config_.size));
  if (config_.from_disk) {
    const Result<SpaceDirectory> directory = SpaceDirectory::Open(space_.path());
    ROSTRUM_RETURN_IF_ERROR(directory);
    ROSTRUM_RETURN_IF_ERROR(StopSpace(*directory, {}));
    ROSTRUM_RETURN_IF_ERROR(space_.local_space()->Start({kStartTimeout, IsInterrupted}));
  }
  const Result<VersionInfo> info = client_.Stat(kModelName);
  ROSTRUM_RETURN_IF_ERROR(info);
  for (uint32_t i = 0; i < roles_.size(); ++i) {
    if (std::ranges::count(info->replicas, GetNodeName(i), &ReplicaInfo::node) > 0) {
      roles_[i] = NodeRole::kHolder;
    }
  }
  return {};
}

Status FanInDriver::PutModel(int64_t step, uint64_t size) {
  Bytes payload(size);
  FillPayload(MakePayloadSeed(kModelName, step), payload);
  ClientThreads writer(space_, &network_);
  writer.Start(0, [&](Client& client, const CallOptions& call) {
    return client.Put(kModelName, ByteView(payload), {.step = step}, call).status();
  });
  return writer.Join();
}

void FanInDriver::AssignRole(NodeRole role, uint32_t percent) {
  for (const uint32_t node : SampleReaders(percent)) roles_[node] = role;
}

std::vector<uint32_t> FanInDriver::SampleReaders(uint32_t percent) const {
  std::vector<uint32_t> nodes = ListNodes(NodeRole::kReader);
  std::ranges::shuffle(nodes, std::random_device());
  nodes.resize(
      std::min(nodes.size() - 1, DivideRoundingUp(uint64_t{config_.reader_nodes} * percent, 100)));
  return nodes;
}

std::vector<uint32_t> FanInDriver::ListNodes(NodeRole role) const {
  std::vector<uint32_t> nodes;
  for (uint32_t i = 0; i < roles_.size(); ++i) {
    if (roles_[i] == role) nodes.push_back(i);
  }
  return nodes;
}

Status FanInDriver::RunBroadcast() {
  const uint32_t read_count = config_.reader_nodes * config_.readers_per_node;
  start_time_ = Clock::now() + 200ms + read_count * 10ms;  // Every client connects first.
  ClientThreads readers(space_, &network_);
  ClientThreads impaired_readers(space_, &network_);
  for (uint32_t node = 0; node < roles_.size(); ++node) {
    for (uint32_t i = 0; roles_[node] != NodeRole::kHolder && i < config_.readers_per_node; ++i) {
      const Duration delay = config_.arrival_spread * std::ssize(reads_) / read_count;
      FanInRead& read = reads_.emplace_back(FanInRead{node, start_time_ + delay});
      (roles_[node] == NodeRole::kReader ? readers : impaired_readers)
          .Start(node, std::bind_front(ReadModel, config_.subscribe, std::ref(read)));
    }
  }
  ROSTRUM_RETURN_IF_ERROR(InjectMidTransferEvents());
  ROSTRUM_RETURN_IF_ERROR(readers.Join());
  return impaired_readers.Stop();
}

Status FanInDriver::InjectMidTransferEvents() {
  SleepUntil(start_time_ + config_.GetTransferTime() * 2 / 5, {kNoTimeout, IsInterrupted});
  if (config_.frozen_percent > 0) {
    std::vector<uint32_t> nodes = ListNodes(NodeRole::kFrozenReader);
    nodes.push_back(ListNodes(NodeRole::kHolder).back());
    SignalNodes(nodes, SIGSTOP);
    // As when the whole host freezes: its kernel stops sending, and its clients do not fail over.
    ROSTRUM_RETURN_IF_ERROR(network_.IsolateHosts(nodes));
  }
  if (config_.stalled_percent > 0) {
    const std::vector<uint32_t> nodes = SampleReaders(config_.stalled_percent);
    SignalNodes(nodes, SIGSTOP);
    SleepUntil(Clock::now() + kStallDuration, {kNoTimeout, IsInterrupted});
    SignalNodes(nodes, SIGCONT);
  }
  if (!config_.supersede) return {};
  // Small, so that it commits before the holders have sent the whole of the first version.
  return PutModel(2, kKiB);
}

void FanInDriver::SignalNodes(const std::vector<uint32_t>& nodes, int signal_number) {
  for (const uint32_t node : nodes) {
    space_.local_space()->FindProcess(GetNodeName(node))->SendSignal(signal_number);
  }
}

void FanInDriver::ReportReads() {
  std::vector<double> seconds;
  for (const FanInRead& read : reads_) {
    if (roles_[read.node_index] != NodeRole::kReader) continue;
    seconds.push_back(ToSeconds(read.end_time - read.due_time));
    const uint64_t seed = MakePayloadSeed(kModelName, read.object.info.step.value_or(0));
    if (!VerifyPayload(seed, read.object.bytes)) {
      report_.AddViolation("the reader on " + GetNodeName(read.node_index) + " has wrong bytes");
    }
  }
  const double transfer_seconds = ToSeconds(config_.GetTransferTime());
  report_.AddSeconds("transfer_time", "T, the size over the link rate", transfer_seconds);
  report_.AddDistribution("read", "read", seconds);
  report_.AddNumber("slowest_read_ratio", "slowest read / T",
                    std::ranges::max(seconds) / transfer_seconds);
}

void FanInDriver::ReportTraffic(const SpaceStatus& before, const SpaceStatus& after) {
  uint64_t max_holder_sent_bytes = 0;
  uint64_t max_received_bytes = 0;
  uint64_t total_sent_bytes = 0;
  uint64_t delivered_bytes = 0;
  Duration cpu_time{};
  for (uint32_t node = 0; node < roles_.size(); ++node) {
    const NodeUsage first = FindUsage(before, node);
    const NodeUsage last = FindUsage(after, node);
    if (last.cpu_time == Duration::zero()) continue;  // The node did not answer.
    cpu_time += last.cpu_time - first.cpu_time;
    total_sent_bytes += last.sent_bytes - first.sent_bytes;
    if (roles_[node] == NodeRole::kHolder) {
      max_holder_sent_bytes = std::max(max_holder_sent_bytes, last.sent_bytes - first.sent_bytes);
    } else if (roles_[node] == NodeRole::kReader) {
      max_received_bytes = std::max(max_received_bytes, last.received_bytes - first.received_bytes);
      delivered_bytes += config_.size;
    }
  }
  const auto count_copies = [&](uint64_t byte_count) {
    return static_cast<double>(byte_count) / static_cast<double>(config_.size);
  };
  report_.AddNumber("max_holder_sent_copies", "most copies sent by a holder",
                    count_copies(max_holder_sent_bytes));
  report_.AddNumber("max_node_received_copies", "most copies received by a node",
                    count_copies(max_received_bytes));
  report_.AddNumber("sent_copies_per_node", "copies sent per reading node",
                    count_copies(total_sent_bytes) / config_.reader_nodes);
  report_.AddNumber("node_cpu_seconds_per_gb", "node CPU-seconds per delivered GB",
                    ToSeconds(cpu_time) * 1e9 / static_cast<double>(delivered_bytes));
}

Status RunFanIn(const FanInConfig& config, BenchSpaceOptions options, bool print_json) {
  if (config.size == 0 || config.link_rate < kMiB) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--size {} must be positive, and --link-rate {} at least 1MiB", config.size,
                     config.link_rate);
  }
  if (config.campaign_pairs > config.reader_nodes / 4) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--campaign-pairs {} exceeds a quarter of --readers {}", config.campaign_pairs,
                     config.reader_nodes);
  }
  InstallInterruptHandler();
  LocalSpaceOptions& local = options.local;
  local.node_count = config.reader_nodes + kHolderCount;
  if (local.ram_bytes == 0) {
    local.ram_bytes = config.size + config.size / 16 + 16 * kMiB +
                      (config.campaign_pairs > 0 ? 6 * config.snapshot_size : 0);
  }
  local.disk_bytes = 4 * local.ram_bytes;
  options.settings.use_striped_relay = config.striped_relay;
  if (config.pollers > 0) options.settings.shard_count = 1;
  const auto network = ShapedNetwork::Create({local.node_count, config.link_rate});
  ROSTRUM_RETURN_IF_ERROR(network);
  local.edit_command = std::bind_front(&ShapedNetwork::WrapNodeCommand, network->get());
  const auto space = BenchSpace::Start(options);
  ROSTRUM_RETURN_IF_ERROR(space);
  const Result<Client> client =
      Client::Connect({.space = (*space)->path(), .use_shared_memory = false});
  ROSTRUM_RETURN_IF_ERROR(client);
  Report report("fan-in", config);
  Status status = FanInDriver(config, **space, **network, *client, report).Run();
  if (status.ok()) status = report.Print(print_json);
  if (!status.ok() && !IsInterrupted()) (*space)->KeepDiagnostics();
  return status;
}

void AddScenarioOptions(CLI::App& command, FanInConfig& config) {
  command.add_flag("--striped-relay", config.striped_relay, "Use fixed trees, not the swarm");
  command.add_flag("--subscribe", config.subscribe, "Read by subscription, not by get");
  command.add_option("--slow-percent", config.slow_percent, "Readers on 10 times slower links")
      ->check(CLI::Range(0, 20));
  command
      .add_option("--frozen-percent", config.frozen_percent,
                  "Readers that freeze mid-transfer, together with one holder")
      ->check(CLI::Range(0, 20));
  command
      .add_option("--stalled-percent", config.stalled_percent,
                  "Readers whose node pauses for 1 s mid-transfer")
      ->check(CLI::Range(0, 50));
  AddDurationOption(command, "--arrival-spread", config.arrival_spread,
                    "Time over which the readers start");
  command.add_flag("--from-disk", config.from_disk, "Restart the space after the put");
  command.add_flag("--supersede", config.supersede, "Retire the version mid-transfer");
  command.add_option("--pollers", config.pollers, "Time commits beside clients that await a model")
      ->check(CLI::Range(0, 2000));
  AddDurationOption(command, "--poll-interval", config.poll_interval,
                    "Interval of each poller (default: it blocks in a waiting get)");
  command.add_option("--campaign-pairs", config.campaign_pairs,
                     "Pairs of reader nodes that also hand off snapshots");
  AddSizeOption(command, "--snapshot-size", config.snapshot_size, "Size of those snapshots");
  AddDurationOption(command, "--period", config.period, "Time between those snapshots");
}

}  // namespace

void AddFanInCommand(CLI::App& bench) {
  struct Arguments {
    FanInConfig config;
    BenchSpaceOptions space;
    bool print_json = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  FanInConfig& config = arguments->config;
  LocalSpaceOptions& local = arguments->space.local;
  CLI::App& command =
      *bench.add_subcommand("fan-in", "Read one object on many nodes behind rate-limited links");
  command.add_option("--readers", config.reader_nodes, "Nodes that read")
      ->capture_default_str()
      ->check(CLI::Range(1, 2000));
  command.add_option("--readers-per-node", config.readers_per_node, "Clients on each of them")
      ->capture_default_str()
      ->check(CLI::Range(1, 256));
  AddSizeOption(command, "--size", config.size, "Size of the object");
  AddSizeOption(command, "--link-rate", config.link_rate, "Bytes per second in each direction");
  AddSizeOption(command, "--ram", local.ram_bytes, "Arena per node (default: from the load)");
  command.add_option("--node-argument", local.node_arguments, "Further option of `rostrum node`");
  AddDurationOption(command, "--failure-timeout", arguments->space.settings.failure_timeout,
                    "Silence after which a node is dead");
  AddScenarioOptions(command, config);
  command.add_flag("--json", arguments->print_json, "Print the figures as JSON");
  SetAction(command, [arguments] {
    return RunFanIn(arguments->config, arguments->space, arguments->print_json);
  });
}

}  // namespace rostrum
