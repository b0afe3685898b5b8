#include "simulation/raft/core_simulator.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <set>
#include <utility>

#include "protocol/codec.h"

namespace rostrum::raft {
namespace {

constexpr int kStepCount = 6000;
constexpr uint64_t kMaxConvergenceRounds = 1000;  // 20 election timeouts.
constexpr size_t kMaxMessageCount = 64;

template <typename T>
T TakeElement(std::deque<T>& elements, size_t index) {
  T element = std::move(elements[index]);
  elements.erase(elements.begin() + static_cast<ptrdiff_t>(index));
  return element;
}

std::string DescribePosition(LogPosition position) {
  return fmt::format("{}/{}", ToInteger(position.term), ToInteger(position.index));
}

std::string DescribeMembers(const std::vector<MemberId>& members) {
  std::string text;
  for (const MemberId& member : members) {
    text += fmt::format(" {}.{:02x}", ToInteger(member.node), member.nonce % 256);
  }
  return text;
}

}  // namespace

CoreSimulator::CoreSimulator(uint64_t seed, CoreCoverage& coverage, LogFault log_fault)
    : random_(seed), coverage_(coverage), log_fault_(log_fault) {
  options_.tolerated_failures = std::array{0, 1, 1, 1, 1, 2}[DrawBelow(6)];
  options_.max_append_bytes = std::array{1, 1, 300, 10000}[DrawBelow(4)];
  options_.max_in_flight_bytes = options_.max_append_bytes + DrawBelow(2) * 1000;
  options_.min_compaction_bytes = DrawBelow(2000);
  nodes_.resize(2 * options_.tolerated_failures + 1 + DrawBelow(5));
  for (size_t index = 0; index < nodes_.size(); ++index) nodes_[index].id = NodeId{index};
  // With two nodes per domain, any 2f + 1 voters are still in more than f domains.
  placement_.get_domain = [domain_size = 1 + DrawBelow(2)](NodeId node) {
    return DomainId{ToInteger(node) / domain_size};
  };
  placement_.is_dead = [this](NodeId node) { return !GetNode({node}).core; };
}

void CoreSimulator::Run() {
  ChangePlacement();
  initial_placement_ = placement_;
  for (Node& node : nodes_) StartNode(node);
  ASSERT_TRUE(RunUntilConverged()) << "the group did not form";
  RunRandomSteps();
  if (testing::Test::HasFailure()) return;
  const bool has_converged = RunUntilConverged();
  ASSERT_TRUE(has_converged || log_fault_ == LogFault::kPowerLoss)
      << DescribeNodes() << "no progress after the faults stopped";
  coverage_.commit_count += ToInteger(checker_.GetCommitIndex());
  coverage_.recovery_count += checker_.recovery_count();
}

void CoreSimulator::RunRandomSteps() {
  struct Action {
    void (CoreSimulator::*perform)();
    double weight;
  };
  static constexpr auto kActions = std::to_array<Action>({
      {&CoreSimulator::DeliverMessage, 1200},
      {&CoreSimulator::FinishRandomWrite, 600},
      {&CoreSimulator::FinishSnapshotTransfer, 40},
      {&CoreSimulator::DropMessage, 30},
      {&CoreSimulator::DuplicateMessage, 15},
      {&CoreSimulator::ExpireTimer, 40},
      {&CoreSimulator::AdvanceClocks, 20},
      {&CoreSimulator::ProposeCommand, 40},
      {&CoreSimulator::StartRead, 15},
      {&CoreSimulator::TakeSnapshot, 8},
      {&CoreSimulator::CrashRandomNodes, 2},
      {&CoreSimulator::RestartNodes, 30},
      {&CoreSimulator::BackUpDisk, 10},
      {&CoreSimulator::DamageDisk, 4},
      {&CoreSimulator::StallDisk, 8},
      {&CoreSimulator::ChangePartition, 15},
      {&CoreSimulator::ChangePlacement, 4},
      {&CoreSimulator::AnnouncePlacement, 30},
  });
  std::vector<double> weights;
  weights.reserve(kActions.size());
  for (const Action& action : kActions) {
    weights.push_back(action.weight * std::array{0.2, 1.0, 1.0, 3.0}[DrawBelow(4)]);
  }
  std::discrete_distribution<size_t> distribution(weights.begin(), weights.end());
  has_faults_ = true;
  for (int step = 0; step < kStepCount && !testing::Test::HasFailure(); ++step) {
    (this->*kActions[distribution(random_)].perform)();
    while (messages_.size() > kMaxMessageCount) DropMessage();
  }
  has_faults_ = false;
}

bool CoreSimulator::RunUntilConverged() {
  for (Node& node : nodes_) {
    node.blocked_senders.reset();
    if (!node.core) StartNode(node);
    node.core->SetPlacement(placement_);
  }
  const LogIndex first_index = checker_.GetCommitIndex();
  // With the smallest window, each entry of the longest log takes two further rounds.
  LogIndex last_index{};
  for (const Node& node : nodes_)
    last_index = std::max(last_index, node.core->log().GetLastIndex());
  const uint64_t round_count = kMaxConvergenceRounds + 2 * ToInteger(last_index);
  for (uint64_t round = 0; round < round_count && !testing::Test::HasFailure(); ++round) {
    for (Node& node : nodes_) {
      node.now += options_.election_timeout / 50;
      node.core->Tick(node.now);
      FinishWrite(node);
      TakeOutputs(node);
    }
    for (size_t count = messages_.size(); count > 0; --count) DeliverMessage();
    FinishSnapshotTransfer();
    BackUpDisk();
    if (!HasConverged()) continue;
    if (checker_.GetCommitIndex() > first_index) return true;
    ProposeCommand();
  }
  return false;
}

bool CoreSimulator::HasConverged() {
  const std::vector<MemberId>& voters = checker_.stable_configuration().voters;
  return GetNode({placement_.voters.front()}).core->leader() != nullptr &&
         voters.size() == placement_.voters.size() &&
         std::ranges::all_of(nodes_, [&](const Node& node) {
           if (!placement_.Contains(node.id)) return !node.core->HasLog();
           return std::ranges::count(voters, node.core->self()) == 1 &&
                  node.core->log().commit_index() == checker_.GetCommitIndex();
         });
}

std::string CoreSimulator::DescribeNodes() const {
  std::string text = fmt::format("tolerated_failures {}\n", options_.tolerated_failures);
  for (const Node& node : nodes_) {
    const Core& core = *node.core;
    const Configuration& configuration = core.log().GetConfiguration();
    text += fmt::format(
        "{}: term {}, last {}, commit {}, floor {}, voters{}, previous{}{}{}{}{}{}\n",
        DescribeMembers({core.self()}), ToInteger(core.term()),
        DescribePosition(core.log().GetLastPosition()), ToInteger(core.log().commit_index()),
        DescribePosition(core.hard_state().vote_floor), DescribeMembers(configuration.voters),
        DescribeMembers(configuration.previous_voters),
        configuration.is_recovering ? ", recovering" : "",
        placement_.Contains(node.id) ? ", placed" : "", node.is_stale ? ", stale" : "",
        core.hard_state().is_stale ? ", counts as empty" : "",
        core.leader() != nullptr ? ", leader" : "");
  }
  return text;
}

void CoreSimulator::DeliverMessage() {
  if (messages_.empty()) return;
  Message message = TakeElement(messages_, has_faults_ ? DrawBelow(messages_.size()) : 0);
  Node& node = GetNode(message.recipient);
  if (!node.core || node.blocked_senders[ToInteger(message.sender.node)]) {
    // Some messages outlast the partition or the recipient's restart.
    if (DrawBelow(2) == 0) messages_.push_back(std::move(message));
    return;
  }
  node.core->Receive(std::move(message), node.now);
  FinishStep(node);
}

void CoreSimulator::DropMessage() {
  if (!messages_.empty()) TakeElement(messages_, DrawBelow(messages_.size()));
}

void CoreSimulator::DuplicateMessage() {
  if (!messages_.empty()) messages_.push_back(messages_[DrawBelow(messages_.size())]);
}

void CoreSimulator::FinishRandomWrite() {
  if (Node& node = DrawNode(); !node.is_disk_stalled) FinishWrite(node);
}

void CoreSimulator::FinishSnapshotTransfer() {
  if (transfers_.empty()) return;
  const SnapshotTransfer transfer = TakeElement(transfers_, DrawBelow(transfers_.size()));
  const LogIndex index = transfer.snapshot.position.index;
  Node& recipient = GetNode(transfer.recipient);
  const bool is_installed = recipient.core && recipient.core->self() == transfer.recipient &&
                            index > recipient.core->log().commit_index();
  if (is_installed) {
    ++coverage_.snapshot_transfer_count;
    recipient.disk.snapshot = transfer.snapshot;
    recipient.core->InstallSnapshot(transfer.snapshot, recipient.now);
    FinishStep(recipient);
  }
  Node& sender = GetNode(transfer.sender);
  if (!sender.core || sender.core->leader() == nullptr || sender.core->term() != transfer.term)
    return;
  sender.core->leader()->FinishSnapshot(transfer.recipient,
                                        is_installed ? std::optional(index) : std::nullopt);
  FinishStep(sender);
}

void CoreSimulator::ExpireTimer() {
  Node& node = DrawNode();
  if (!node.core || node.core->deadline() == kNoDeadline) return;
  node.now = std::max(node.now, node.core->deadline());
  node.core->Tick(node.now);
  FinishStep(node);
}

void CoreSimulator::AdvanceClocks() {
  for (Node& node : nodes_) node.now += options_.election_timeout / 2;
}

void CoreSimulator::ProposeCommand() {
  Node& node = DrawLeader();
  if (!node.core || node.core->leader() == nullptr || !node.core->leader()->CanPropose()) return;
  node.core->leader()->Propose(Encode(random_()));
  FinishStep(node);
}

void CoreSimulator::StartRead() {
  Node& node = DrawLeader();
  Leader* leader = node.core ? node.core->leader() : nullptr;
  if (leader == nullptr || !leader->HasCommittedOwnEntry()) return;
  node.reads.push_back({node.core->term(), leader->RequestReadRound(),
                        node.core->log().commit_index() < checker_.GetCommitIndex()});
  FinishStep(node);
}

void CoreSimulator::TakeSnapshot() {
  Node& node = DrawNode();
  if (!node.core) return;
  const EntryLog& log = node.core->log();
  // An erased log's snapshot is replaced only after the vote floor is durable.
  if (log.commit_index() <= node.disk.snapshot.position.index && !node.core->IsSynced()) return;
  node.disk.snapshot = {log.GetPosition(log.commit_index()),
                        log.GetConfigurationAt(log.commit_index())};
  node.disk.TrimToSnapshot();
  node.core->InstallSnapshot(node.disk.snapshot, node.now);
  FinishStep(node);
}

void CoreSimulator::CrashRandomNodes() {
  CrashNode(DrawBelow(2) == 0 ? DrawLeader() : DrawNode());
  while (DrawBelow(2) == 0) CrashNode(DrawNode());
}

void CoreSimulator::RestartNodes() {
  for (Node& node : nodes_) {
    if (!node.core && DrawBelow(2) == 0) StartNode(node);
  }
}

void CoreSimulator::BackUpDisk() {
  Node& node = DrawNode();
  if (DrawBelow(4) == 0) node.backup = node.disk;
}

void CoreSimulator::DamageDisk() {
  if (log_fault_ == LogFault::kPowerLoss) {
    CutPower();
    return;
  }
  Node& node = DrawBelow(3) == 0 ? DrawLeader() : DrawNode();
  std::set<DomainId> stale_domains{placement_.get_domain(node.id)};
  for (const Node& other : nodes_) {
    if (other.is_stale) stale_domains.insert(placement_.get_domain(other.id));
  }
  if (stale_domains.size() > options_.tolerated_failures) return;
  const bool hits_domain = DrawBelow(2) == 0;
  for (Node& other : nodes_) {
    const bool shares_domain = placement_.get_domain(other.id) == placement_.get_domain(node.id);
    if (&other == &node || (hits_domain && shares_domain)) ReplaceDisk(other);
  }
}

void CoreSimulator::CutPower() {
  const uint64_t affected_quarters = 1 + DrawBelow(4);
  for (Node& node : nodes_) {
    if (DrawBelow(4) < affected_quarters) ReplaceDisk(node);
  }
}

void CoreSimulator::ReplaceDisk(Node& node) {
  ++coverage_.stale_disk_count;
  CrashNode(node);
  node.is_stale = true;
  const bool is_empty = DrawBelow(3) == 0;
  node.disk = is_empty ? StoredGroup() : node.backup;
  if (!is_empty && log_fault_ != LogFault::kRollback) node.disk.hard_state.is_stale = true;
  if (DrawBelow(2) == 0) StartNode(node);
}

void CoreSimulator::StallDisk() {
  for (Node& node : nodes_) node.is_disk_stalled = DrawBelow(8) == 0;
}

void CoreSimulator::ChangePartition() {
  enum class Kind { kNone, kLeader, kTwoSides, kOneWayLinks };
  const auto kind = static_cast<Kind>(DrawBelow(4));
  const uint64_t side = kind == Kind::kLeader ? 1 << ToInteger(DrawLeader().id) : random_();
  for (Node& node : nodes_) {
    node.blocked_senders = (side >> ToInteger(node.id)) % 2 == 0 ? side : ~side;
    if (kind == Kind::kOneWayLinks) node.blocked_senders &= random_();
    if (kind == Kind::kNone) node.blocked_senders.reset();
  }
}

void CoreSimulator::ChangePlacement() {
  std::vector<NodeId>& voters = placement_.voters;
  size_t voter_count = voters.size();
  if (voter_count == 0 || DrawBelow(4) == 0) {
    voter_count = std::min(nodes_.size(), 2 * options_.tolerated_failures + 1 + DrawBelow(3));
  }
  // Otherwise only the preferred leader changes.
  if (voter_count != voters.size() || DrawBelow(2) == 0) {
    voters.clear();
    for (const Node& node : nodes_) voters.push_back(node.id);
  }
  std::ranges::shuffle(voters, random_);
  voters.resize(voter_count);
}

void CoreSimulator::AnnouncePlacement() {
  Node& node = DrawNode();
  if (!node.core) return;
  node.core->SetPlacement(placement_);
  FinishStep(node);
}

void CoreSimulator::StartNode(Node& node) {
  node.core.emplace(options_, MemberId{node.id, random_() | 1}, node.disk, node.now);
  node.core->SetCanLead(true, node.now);
  // A bootstrap voter cannot know whether its earlier process has created the group. Beyond the
  // tolerated failures only the cluster map prevents a second bootstrap, which SecondBootstrapTest
  // checks.
  const bool may_bootstrap =
      log_fault_ != LogFault::kPowerLoss || checker_.GetCommitIndex() == LogIndex{};
  if (node.id == initial_placement_.voters.back() && may_bootstrap) {
    node.core->SetPlacement(initial_placement_);
    node.core->Bootstrap(node.now);
  }
  if (!has_faults_ || DrawBelow(2) == 0) node.core->SetPlacement(placement_);
}

void CoreSimulator::CrashNode(Node& node) {
  // A torn write fails its checksum, so it is either whole or absent.
  if (node.write && DrawBelow(2) == 0) node.disk.ApplyWrite(std::move(*node.write));
  node.write.reset();
  node.reads.clear();
  node.core.reset();
}

void CoreSimulator::FinishWrite(Node& node) {
  if (!node.write) return;
  node.disk.ApplyWrite(*std::exchange(node.write, std::nullopt));
  node.core->FinishWrite(node.now);
  FinishStep(node);
}

void CoreSimulator::FinishStep(Node& node) {
  checker_.CheckCore(*node.core);
  if (!has_faults_ || DrawBelow(16) != 0) TakeOutputs(node);
}

void CoreSimulator::TakeOutputs(Node& node) {
  Core& core = *node.core;
  for (Message& message : core.TakeMessages()) {
    checker_.CheckMessage(message, node.disk);
    messages_.push_back(std::move(message));
  }
  if (std::optional<LogWrite> write = core.BeginWrite()) node.write = std::move(write);
  checker_.CheckCore(core);
  CheckReads(node);
  // A recovery election can make a member a voter before it has caught up.
  if (std::ranges::count(checker_.stable_configuration().voters, core.self()) == 1 &&
      !node.disk.hard_state.is_stale) {
    node.is_stale = false;
  }
  if (core.leader() == nullptr) return;
  CheckPromotion(core);
  for (const MemberId recipient : core.leader()->TakeSnapshotRequests()) {
    transfers_.push_back({core.self(), core.term(), recipient, node.disk.snapshot});
  }
}

void CoreSimulator::CheckPromotion(const Core& leader) {
  const Configuration& configuration = leader.log().GetConfiguration();
  if (configuration.previous_voters.empty() || configuration.is_recovering) return;
  for (const MemberId& voter : configuration.voters) {
    const Node& node = GetNode(voter);
    if (voter == leader.self() || !node.core || node.core->self() != voter ||
        std::ranges::count(configuration.previous_voters, voter) > 0) {
      continue;
    }
    EXPECT_FALSE(node.disk.hard_state.is_stale) << "a member with a stale log was promoted";
  }
}

void CoreSimulator::CheckReads(Node& node) {
  const Leader* leader = node.core->leader();
  for (; !node.reads.empty(); node.reads.pop_front()) {
    const Read& read = node.reads.front();
    if (leader == nullptr || read.term != node.core->term()) continue;
    if (read.round > leader->GetConfirmedReadRound()) return;
    ++coverage_.read_count;
    EXPECT_FALSE(read.is_stale) << "a confirmed read missed a committed entry";
  }
}

CoreSimulator::Node& CoreSimulator::DrawLeader() {
  const size_t first_index = DrawBelow(nodes_.size());
  for (size_t offset = 0; offset < nodes_.size(); ++offset) {
    Node& node = nodes_[(first_index + offset) % nodes_.size()];
    if (node.core && node.core->leader() != nullptr) return node;
  }
  return nodes_[first_index];
}

}  // namespace rostrum::raft
