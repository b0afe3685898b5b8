#include "support/simulated_space.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/log.h"
#include "support/simulated_session.h"

namespace rostrum {

SimulatedSpace::SimulatedSpace(SimulatedLoop& loop, SimulatedSpaceOptions options)
    : loop_(loop), options_(std::move(options)), network_(loop) {
  for (uint32_t index = 0; index < options_.node_count; ++index) {
    const NodeContact contact{.name = fmt::format("n{}", index),
                              .host = fmt::format("h{}", index),
                              .rack = fmt::format("r{}", index % options_.rack_count)};
    SimulatedHost& host = hosts_.emplace_back(SimulatedHost{contact});
    host.store_options = index < options_.rack_count
                             ? options_.store
                             : options_.secondary_store.value_or(options_.store);
    hosts_by_id_[host.id] = &host;
  }
  for (SimulatedHost& host : hosts_) StartNode(host);
}

SimulatedSpace::~SimulatedSpace() {
  for (SimulatedHost& host : hosts_) CrashNode(host, SimulatedNetwork::FailureMode::kSilent);
}

Result<SpaceStatus> SimulatedSpace::Initialize() {
  const session::InitRequest request{.expected_node_count = options_.node_count,
                                     .timeout = std::chrono::seconds(60)};
  return loop_.RunTask(SimulatedSession(loop_, hosts_.front()).Call(request, request.timeout));
}

void SimulatedSpace::StartNode(SimulatedHost& host) {
  if (host.process) return;
  if (options_.changes_ports) network_.ChangePort(host.id);
  host.contact.endpoint = network_.GetEndpoint(host.id);
  host.contact.pid = ++host.start_count;
  host.contact.socket_name = fmt::format("{}-{}", host.contact.name, host.start_count);
  const auto on_failure = [this, &host](const Status& error) {
    Log(LogLevel::kError, "{} exits: {}", host.contact.name, error.message());
    ScheduleExit(host);
  };
  const auto on_shutdown = [this, &host](bool /*discard*/) { TerminateNode(host); };
  const raft::HostOptions raft_options{.tolerated_failures = options_.settings.tolerated_failures,
                                       .election_timeout = options_.settings.GetSuspicionTimeout(),
                                       .shutdown_record = std::exchange(host.shutdown_record, {}),
                                       .on_failure = on_failure,
                                       .min_compaction_bytes = options_.min_compaction_bytes,
                                       .min_generations = generations_};
  Rpc& consensus_rpc = network_.GetRpc(host.id, Plane::kConsensus);
  Rpc& data_rpc = network_.GetRpc(host.id, Plane::kData);
  host.process = std::make_shared<SimulatedProcess>(SimulatedProcess{data_rpc.loop()});
  SimulatedProcess& process = *host.process;
  process.raft_storage = std::make_unique<SimulatedStorage>(process.loop, host.raft_disk);
  process.raft_host = ObserveRaftHost(
      raft::Host::Create(consensus_rpc, *process.raft_storage, raft_options), options_.on_apply);
  process.store =
      *Store::Open(process.loop, host.store_options, host.object_disk.Open(process.loop));
  process.transfer = std::make_unique<SimulatedTransfer>(bulk_plane_, data_rpc, *process.store);
  process.node = std::make_unique<Node>(
      NodeEnvironment{.contact = host.contact,
                      .settings = options_.settings,
                      .control_rpc = network_.GetRpc(host.id, Plane::kControl),
                      .consensus_rpc = consensus_rpc,
                      .data_rpc = data_rpc,
                      .seeds = *this,
                      .raft_host = *process.raft_host,
                      .store = *process.store,
                      .transfer = *process.transfer,
                      .get_cpu_time = [] { return Duration(); },
                      .on_shutdown = on_shutdown,
                      .on_failure = on_failure,
                      .put_tunables = options_.put_tunables});
}

void SimulatedSpace::CrashNode(SimulatedHost& host, SimulatedNetwork::FailureMode mode) {
  network_.RemoveNode(host.id, mode);
  host.process.reset();
}

void SimulatedSpace::TerminateNode(SimulatedHost& host) {
  if (host.process) host.process->tasks->Spawn(ShutDownProcess(host));
}

Task<std::vector<Endpoint>> SimulatedSpace::LoadEndpoints(size_t max_count) {
  std::set<NodeId> nodes;
  std::vector<Endpoint> endpoints;
  while (endpoints.size() < std::min(max_count, hosts_.size())) {
    const SimulatedHost& host = DrawHost();
    if (nodes.insert(host.id).second) endpoints.push_back(host.contact.endpoint);
  }
  co_return endpoints;
}

Task<Status> SimulatedSpace::MarkInitialized() {
  if (!std::exchange(is_initialized_, true)) co_return Status();
  co_return Status(ErrorCode::kAlreadyExists, "the space is already initialized");
}

Task<Status> SimulatedSpace::RecordGenerations(RaftGroupGenerations generations) {
  for (const auto& [group, generation] : generations)
    generations_[group] = std::max(generations_[group], generation);
  co_return Status();
}

Task<Status> SimulatedSpace::SaveStreamTable(StreamTable table) {
  stream_table_ = std::move(table);
  co_return Status();
}

Task<> SimulatedSpace::ShutDownProcess(SimulatedHost& host) {
  Log(LogLevel::kInfo, "{} shuts down", host.contact.name);
  SimulatedProcess& process = *host.process;
  co_await Sleep(process.loop, Duration::zero());
  process.node->StopClaiming();
  const Status status = co_await process.node->SyncAllReplicas();
  if (status.ok()) host.shutdown_record = co_await process.raft_host->Stop();
  ScheduleExit(host);
}

void SimulatedSpace::ScheduleExit(SimulatedHost& host) {
  loop_.Post([this, &host, process = std::weak_ptr(host.process)] {
    if (!process.expired()) CrashNode(host);
  });
}

}  // namespace rostrum
