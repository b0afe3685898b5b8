#include "support/simulated_network.h"

#include <algorithm>
#include <string>
#include <unordered_map>

namespace rostrum {

class SimulatedNetwork::SimulatedRpc : public Rpc {
 public:
  SimulatedRpc(SimulatedNetwork& network, EventLoop& loop, NodeId node, Plane plane)
      : Rpc(loop, node), network_(network), plane_(plane) {}

  void SetEndpoint(NodeId node, const Endpoint& endpoint) override;
  Task<Result<NodeId>> IdentifyNode(Endpoint endpoint, TimePoint deadline) override;

  void Stop() { is_stopped_ = true; }
  // Fails the calls that this Rpc has received and not answered.
  void ResetIncomingCalls();

 private:
  // A null `rpc` marks a notification.
  struct Caller {
    SimulatedRpc* rpc = nullptr;
    CallId call{};
  };

  void SendEncoded(NodeId node, MessageType type, Bytes payload) override {
    SendMessage(node, type, std::move(payload), {});
  }
  CallId StartCall(NodeId node, MessageType type, Bytes payload, ReplyCallback on_reply) override;
  bool CancelCall(CallId call) override {
    outgoing_calls_.erase(call);
    return true;
  }

  void SendMessage(NodeId node, MessageType type, Bytes payload, Caller caller);
  void ReceiveMessage(uint32_t type_id, const Bytes& payload, const SimulatedRpc& sender,
                      Caller caller);
  void SendReply(Caller caller, Result<Bytes> reply);
  void FinishCall(CallId call, Result<Bytes> reply);

  SimulatedNetwork& network_;
  Plane plane_;
  bool is_stopped_ = false;
  uint64_t call_count_ = 0;
  std::unordered_map<CallId, ReplyCallback> outgoing_calls_;
  std::map<uint64_t, Caller> incoming_calls_;
};

struct SimulatedNetwork::Process {
  Process(SimulatedNetwork& network, NodeId node) : loop(network.loop_) {
    for (const Plane plane : {Plane::kControl, Plane::kConsensus, Plane::kData}) {
      rpcs.try_emplace(plane, network, loop, node, plane);
    }
  }

  SimulatedProcessLoop loop;
  std::map<Plane, SimulatedRpc> rpcs;
  std::map<NodeId, uint16_t> known_ports;
};

void SimulatedNetwork::SimulatedRpc::SetEndpoint(NodeId node, const Endpoint& endpoint) {
  if (is_stopped_ || !network_.ports_.contains(node)) return;
  network_.FindProcess(local_node())->known_ports[node] = endpoint.port;
}

Task<Result<NodeId>> SimulatedNetwork::SimulatedRpc::IdentifyNode(Endpoint endpoint,
                                                                  TimePoint deadline) {
  co_await Sleep(loop(), 2 * network_.conditions_.max_delay);
  const NodeId node{std::strtoull(endpoint.address.c_str(), nullptr, 10)};
  if (network_.IsRunning(node) && network_.GetEndpoint(node) == endpoint) {
    if (!network_.IsPaused(node) && !network_.IsLinkBlocked(local_node(), node) &&
        !network_.IsLinkBlocked(node, local_node())) {
      co_return node;
    }
    co_await Sleep(loop(), loop().GetTimeUntil(deadline));
  }
  co_return MakeError(ErrorCode::kUnavailable, "no node answers at {}", endpoint.address);
}

Rpc::CallId SimulatedNetwork::SimulatedRpc::StartCall(NodeId node, MessageType type, Bytes payload,
                                                      ReplyCallback on_reply) {
  const CallId call{++call_count_};
  outgoing_calls_.emplace(call, std::move(on_reply));
  SendMessage(node, type, std::move(payload), {this, call});
  return call;
}

void SimulatedNetwork::SimulatedRpc::SendMessage(NodeId node, MessageType type, Bytes payload,
                                                 Caller caller) {
  if (is_stopped_) return;
  const uint16_t port = network_.ports_.contains(node)
                            ? network_.FindProcess(local_node())->known_ports[node]
                            : kInitialPort;
  if (node != local_node()) network_.byte_count_ += payload.size();
  Bytes consensus_request =
      type.plane == Plane::kConsensus && caller.rpc != nullptr ? payload : Bytes();
  auto deliver = [this, node, port, type, caller, payload = std::move(payload)] {
    Process* process = network_.FindProcess(node);
    const bool is_port_current = node == local_node() || port == network_.GetPort(node);
    if (process != nullptr && is_port_current) {
      process->rpcs.at(type.plane).ReceiveMessage(type.id, payload, *this, caller);
    } else if (caller.rpc != nullptr &&
               (process != nullptr || network_.IsRefusingConnections(node))) {
      // With duplication, another copy of the request may have been delivered.
      const ErrorCode code =
          network_.has_duplicated_ ? ErrorCode::kOutcomeUnknown : ErrorCode::kUnavailable;
      network_.TransmitMessage({node, type.plane, local_node(), plane_}, [this, caller, code] {
        FinishCall(caller.call, Status(code, "connection refused"));
      });
    }
  };
  if (network_.TransmitMessage({local_node(), plane_, node, type.plane}, std::move(deliver))) {
    network_.duplicated_requests_.push_back(std::move(consensus_request));
  }
}

void SimulatedNetwork::SimulatedRpc::ReceiveMessage(uint32_t type_id, const Bytes& payload,
                                                    const SimulatedRpc& sender, Caller caller) {
  Responder responder;
  if (caller.rpc != nullptr) {
    const uint64_t key = ++call_count_;
    incoming_calls_.emplace(key, caller);
    responder = [this, key, caller](Bytes reply, const ReplyLease& /*lease*/) {
      if (incoming_calls_.erase(key) > 0 && !is_stopped_) SendReply(caller, std::move(reply));
    };
  }
  const CallKey call{&sender, ToInteger(caller.call)};
  loop().Post([=, this] { dispatcher().Dispatch(type_id, payload, responder, call); });
}

void SimulatedNetwork::SimulatedRpc::SendReply(Caller caller, Result<Bytes> reply) {
  if (reply.ok() && caller.rpc->local_node() != local_node()) network_.byte_count_ += reply->size();
  network_.TransmitMessage(
      {local_node(), plane_, caller.rpc->local_node(), caller.rpc->plane_},
      [caller, reply = std::move(reply)] { caller.rpc->FinishCall(caller.call, reply); });
}

void SimulatedNetwork::SimulatedRpc::FinishCall(CallId call, Result<Bytes> reply) {
  loop().Post([this, call, reply = std::move(reply)]() mutable {
    if (const auto entry = outgoing_calls_.extract(call)) entry.mapped()(std::move(reply));
  });
}

void SimulatedNetwork::SimulatedRpc::ResetIncomingCalls() {
  for (const auto& [key, caller] : std::exchange(incoming_calls_, {})) {
    SendReply(caller, Status(ErrorCode::kOutcomeUnknown, "connection reset"));
  }
}

SimulatedNetwork::SimulatedNetwork(SimulatedLoop& loop, const NetworkConditions& conditions)
    : loop_(loop), conditions_(conditions), transit_loop_(loop) {}

SimulatedNetwork::~SimulatedNetwork() = default;

Rpc& SimulatedNetwork::GetRpc(NodeId node, Plane plane) {
  Process*& process = running_[node];
  if (process == nullptr) {
    process = processes_.emplace_back(std::make_unique<Process>(*this, node)).get();
    silent_nodes_.erase(node);
  }
  return process->rpcs.at(plane);
}

Endpoint SimulatedNetwork::GetEndpoint(NodeId node) const {
  return {.address = std::to_string(ToInteger(node)), .port = GetPort(node)};
}

uint16_t SimulatedNetwork::GetPort(NodeId node) const {
  const auto entry = ports_.find(node);
  return entry == ports_.end() ? kInitialPort : entry->second;
}

void SimulatedNetwork::RemoveNode(NodeId node, FailureMode mode) {
  Process* process = FindProcess(node);
  if (process == nullptr) return;
  running_.erase(node);
  process->loop.Stop();
  if (mode == FailureMode::kSilent) silent_nodes_.insert(node);
  for (auto& [plane, rpc] : process->rpcs) {
    rpc.Stop();
    if (mode == FailureMode::kReset) rpc.ResetIncomingCalls();
  }
}

void SimulatedNetwork::PauseNode(NodeId node) {
  if (Process* process = FindProcess(node)) process->loop.Pause();
}

void SimulatedNetwork::ResumeNode(NodeId node) {
  if (Process* process = FindProcess(node)) process->loop.Resume();
}

void SimulatedNetwork::SetWallClockOffset(NodeId node, Duration offset) {
  if (Process* process = FindProcess(node)) process->loop.SetWallClockOffset(offset);
}

void SimulatedNetwork::PartitionNodes(const std::vector<NodeId>& first_side,
                                      const std::vector<NodeId>& second_side) {
  for (const NodeId first : first_side) {
    for (const NodeId second : second_side) {
      blocked_links_.emplace(first, second);
      blocked_links_.emplace(second, first);
    }
  }
}

TimePoint SimulatedNetwork::ReserveTransmission(NodeId source, NodeId destination, uint64_t size,
                                                uint8_t adapter_index) {
  const auto reserve = [&](RateLimit& limit) {
    const Duration burst_time(limit.burst_bytes * std::nano::den / limit.bytes_per_second);
    limit.idle_time = std::max(limit.idle_time, loop_.GetTime() - burst_time) +
                      Duration(size * std::nano::den / limit.bytes_per_second);
    return limit.idle_time;
  };
  const auto reserve_link = [&](auto& links, NodeId node) {
    RateLimit& limit = links[{node, adapter_index}];
    if (const auto rate = link_rates_.find(node); rate != link_rates_.end())
      limit.bytes_per_second = rate->second;
    return reserve(limit);
  };
  const auto path = paths_.find({source, destination});
  return std::max({reserve_link(uplinks_, source), reserve_link(downlinks_, destination),
                   path == paths_.end() ? TimePoint() : reserve(path->second)});
}

void SimulatedNetwork::HealPartitions() {
  blocked_links_.clear();
  isolated_nodes_.clear();
}

bool SimulatedNetwork::IsPaused(NodeId node) const {
  const Process* process = FindProcess(node);
  return process != nullptr && process->loop.IsPaused();
}

bool SimulatedNetwork::IsLinkBlocked(NodeId source, NodeId destination) const {
  return source != destination &&
         (isolated_nodes_.contains(source) || isolated_nodes_.contains(destination) ||
          blocked_links_.contains({source, destination}));
}

SimulatedNetwork::Process* SimulatedNetwork::FindProcess(NodeId node) const {
  const auto entry = running_.find(node);
  return entry == running_.end() ? nullptr : entry->second;
}

bool SimulatedNetwork::TransmitMessage(const Channel& channel, EventLoop::Callback deliver) {
  const auto [source, source_plane, destination, destination_plane] = channel;
  if (source == destination) {
    deliver();  // It only posts to the process's loop.
    return false;
  }
  ++message_count_;
  ++node_message_counts_[source];
  ++node_message_counts_[destination];
  if (IsLinkBlocked(source, destination) || DrawBernoulli(conditions_.loss_probability)) {
    return false;
  }
  TimePoint arrival_time =
      loop_.MakeDeadline(DrawDuration(conditions_.min_delay, conditions_.max_delay));
  arrival_time += GetLinkDelay(source, destination);
  const bool is_duplicated = DrawBernoulli(conditions_.duplication_probability);
  if (is_duplicated) {
    has_duplicated_ = true;
    transit_loop_.StartTimer(arrival_time + DrawDuration({}, conditions_.max_reordering_delay),
                             deliver);
  }
  if (DrawBernoulli(conditions_.reordering_probability)) {
    arrival_time += DrawDuration({}, conditions_.max_reordering_delay);
  } else {
    TimePoint& last_arrival_time = last_arrival_times_[channel];
    arrival_time = last_arrival_time = std::max(arrival_time, last_arrival_time);
  }
  transit_loop_.StartTimer(arrival_time, std::move(deliver));
  return is_duplicated;
}

bool SimulatedNetwork::HasDuplicatedRequest(ByteView bytes) const {
  return std::ranges::any_of(duplicated_requests_, [bytes](const Bytes& request) {
    return !std::ranges::search(request, bytes).empty();
  });
}

bool SimulatedNetwork::DrawBernoulli(double probability) {
  return probability > 0 && static_cast<double>(loop_.GenerateRandom()) * 0x1p-64 < probability;
}

Duration SimulatedNetwork::DrawDuration(Duration min, Duration max) {
  return min + Duration(loop_.GenerateRandom() % static_cast<uint64_t>((max - min).count() + 1));
}

}  // namespace rostrum
