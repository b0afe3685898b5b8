#include "support/raft_cluster.h"

#include <algorithm>
#include <utility>

namespace rostrum {
namespace {

class ListSnapshotSource : public raft::SnapshotSource {
 public:
  ListSnapshotSource(const std::vector<uint64_t>& values, size_t padding)
      : values_(values), value_count_(values.size()), padding_(padding) {}

  std::optional<Bytes> ReadNextPart() override {
    constexpr size_t kValuesPerPart = 32;
    if (next_index_ == value_count_) return std::nullopt;
    std::vector<uint64_t> part;
    while (next_index_ < value_count_ && part.size() < kValuesPerPart) {
      part.push_back(values_.at(next_index_++));
    }
    return Encode(std::pair(Bytes(std::exchange(padding_, 0)), part));
  }

 private:
  const std::vector<uint64_t>& values_;
  size_t value_count_;
  size_t padding_;
  size_t next_index_ = 0;
};

}  // namespace

Bytes ListStateMachine::Apply(ByteView command) {
  state_.values.push_back(*Decode<uint64_t>(command));
  return Encode(state_.values.size());
}

std::unique_ptr<raft::SnapshotSource> ListStateMachine::BeginSnapshot() {
  return std::make_unique<ListSnapshotSource>(state_.values, snapshot_padding_);
}

std::unique_ptr<raft::SnapshotSink> ListStateMachine::BeginRestore() {
  ROSTRUM_CHECK(!is_leader_);
  const auto apply_command = [](ByteView command, State& state) {
    state.values.push_back(*Decode<uint64_t>(command));
    ++state.replayed_command_count;
  };
  return std::make_unique<raft::SwappingSnapshotSink<State>>(state_, DecodePart, State(),
                                                             apply_command);
}

Status ListStateMachine::DecodePart(ByteView part, State& state) {
  const auto contents = Decode<std::pair<Bytes, std::vector<uint64_t>>>(part);
  ROSTRUM_RETURN_IF_ERROR(contents);
  state.values.insert(state.values.end(), contents->second.begin(), contents->second.end());
  ++state.restored_part_count;
  return {};
}

void ListStateMachine::OnLeadershipStarted(raft::Term /*term*/) {
  ROSTRUM_CHECK(!is_leader_);
  is_leader_ = true;
}

void ListStateMachine::OnLeadershipEnded() {
  ROSTRUM_CHECK(is_leader_);
  is_leader_ = false;
}

RaftCluster::Process::Process(Rpc& rpc, SimulatedRaftDisk& disk, const raft::HostOptions& options)
    : storage(rpc.loop(), disk),
      host(raft::Host::Create(rpc, storage, options)),
      group(host->OpenGroup(kGroup, state_machine)) {}

RaftCluster::RaftCluster(uint64_t seed, raft::HostOptions options, uint64_t domain_count)
    : loop_(seed), network_(loop_), options_(std::move(options)), domain_count_(domain_count) {}

void RaftCluster::Bootstrap(const std::vector<NodeId>& voters) {
  SetPlacement(voters);
  for (const NodeId node : voters) StartNode(node);
  GetProcess(voters.front()).group->Bootstrap();
}

void RaftCluster::StartNode(NodeId node) {
  raft::HostOptions options = options_;
  options.shutdown_record = std::exchange(shutdown_records_[node], {});
  Rpc& rpc = network_.GetRpc(node, Plane::kConsensus);
  ApplyPlacement(processes_.try_emplace(node, rpc, disks_[node], options).first->second);
}

void RaftCluster::CrashNode(NodeId node) {
  network_.RemoveNode(node, SimulatedNetwork::FailureMode::kSilent);
  processes_.erase(node);
}

void RaftCluster::StopNode(NodeId node) {
  shutdown_records_[node] = loop_.RunTask(GetProcess(node).host->Stop());
  CrashNode(node);
}

void RaftCluster::SetPlacement(const std::vector<NodeId>& voters) {
  placement_ = voters;
  for (auto& [node, process] : processes_) ApplyPlacement(process);
}

void RaftCluster::Rebootstrap(const std::vector<NodeId>& voters, uint64_t first_value) {
  generation_ = GetSuccessor(generation_);
  SetPlacement(voters);
  GetProcess(voters.front()).group->Rebootstrap(Encode(first_value));
}

std::optional<NodeId> RaftCluster::FindLeader() const {
  std::pair<raft::Term, std::optional<NodeId>> newest;
  for (const auto& [node, process] : processes_) {
    if (process.group->IsLeader())
      newest = std::max(newest, {process.group->GetStatus().term, node});
  }
  return newest.second;
}

bool RaftCluster::HasConverged() const {
  return FindLeader() == placement_.front() &&
         std::ranges::is_permutation(processes_.at(placement_.front()).group->GetStatus().voters,
                                     placement_) &&
         std::ranges::all_of(placement_, [this](NodeId node) {
           return !processes_.contains(node) ||
                  std::ranges::count(processes_.at(node).group->GetStatus().voters, node) == 1;
         });
}

bool RaftCluster::WaitForConvergence(Duration timeout) {
  return loop_.RunUntil([this] { return HasConverged(); }, timeout);
}

void RaftCluster::ApplyPlacement(Process& process) {
  process.group->SetPlacement(
      {placement_, [this](NodeId node) { return DomainId{ToInteger(node) % domain_count_}; },
       [this](NodeId node) { return !network_.IsRunning(node); }, generation_});
}

}  // namespace rostrum
