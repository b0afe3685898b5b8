#include "cluster/membership.h"

#include <algorithm>
#include <set>

#include "base/errors.h"
#include "base/log.h"
#include "cluster/gossip_service.h"
#include "cluster/leader_client.h"
#include "cluster/map_changes.h"
#include "cluster/space_initializer.h"
#include "cluster/stream_table_saver.h"
#include "protocol/feature_level.h"

namespace rostrum {
namespace {

constexpr size_t kMinSeedSampleSize = 3;
constexpr size_t kMaxSeedSampleSize = 96;
// Seeds that answer are reused, because each new one costs two connections.
constexpr uint64_t kPollsPerSeedSample = 10;

// Maps of an earlier generation belong to a history that `rostrum recover` has abandoned.
Epoch ComputeMinEpoch(const SeedSource& seeds, RecoveryGeneration log_generation) {
  RecoveryGeneration newest = log_generation;
  for (const auto& [group, generation] : seeds.GetRecordedGenerations())
    newest = std::max(newest, generation);
  return GetGenerationStart<Epoch>(newest);
}

class MembershipImpl final : public Membership {
 public:
  MembershipImpl(Rpc& rpc, SeedSource& seeds, MembershipOptions options)
      : rpc_(rpc),
        loop_(rpc.loop()),
        seeds_(seeds),
        options_(std::move(options)),
        process_{loop_.GenerateRandom()},
        view_(loop_, rpc.local_node(), options_.settings),
        leaders_(rpc, view_),
        discovery_(rpc, seeds, view_,
                   {options_.contact, process_, !options_.stored_groups.empty(),
                    options_.directory_memory_bytes, options_.space_directory_id, options_.capacity,
                    options_.has_stale_logs && options_.capacity.HasSharedFilesystem()}),
        gossip_(rpc, view_, discovery_, ComputeMinEpoch(seeds, options_.log_generation),
                options_.publish_snapshot),
        initializer_(rpc, seeds, view_, discovery_),
        stream_table_saver_(rpc, view_, seeds, options_.space_directory_id) {
    tasks_.Spawn(MaintainMembership());
    tasks_.Spawn(RecordGenerations());
    tasks_.Spawn(ContactAbandonedNodes());
  }

  void AnnounceLeader(RaftGroupId group, raft::Term term) override {
    gossip_.AnnounceLeader(group, term);
  }

 private:
  bool HasJoined() const { return view_.local_incarnation() != Incarnation{}; }
  Duration GetPollInterval(uint64_t poll_count) const {
    return options_.settings.failure_timeout / (128 >> std::min<uint64_t>(poll_count / 2, 5));
  }

  Task<> MaintainMembership();
  Task<> AwaitIncarnationEnd();
  Task<Status> Join();
  Task<Status> TryJoin();
  Task<> PollSeeds();
  Task<> PollNewSeed(Endpoint endpoint);
  Task<> PollSeed(NodeId node);
  Task<> DiscoverVoters();
  Task<> MarkInitialized();
  Task<> RecordGenerations();
  bool LeadsController() const { return view_.FindLeader(kControllerGroup) == rpc_.local_node(); }
  Task<> ContactAbandonedNodes();

  Rpc& rpc_;
  EventLoop& loop_;
  SeedSource& seeds_;
  MembershipOptions options_;
  ProcessId process_;
  ClusterView view_;
  LeaderClient leaders_;
  Discovery discovery_;
  GossipService gossip_;
  SpaceInitializer initializer_;
  StreamTableSaver stream_table_saver_;
  std::set<NodeId> responsive_seeds_;
  TaskGroup discovery_tasks_;  // These run while the process has not joined.
  TaskGroup tasks_;
};

// I8 and I9: each process start, and each declared death of a running process, leads to a new
// incarnation.
Task<> MembershipImpl::MaintainMembership() {
  co_await Sleep(loop_, Duration());  // The constructor may run on another thread.
  for (bool is_first_join = true;; is_first_join = false) {
    discovery_tasks_.Spawn(PollSeeds());
    if (is_first_join && std::ranges::count(options_.stored_groups, kControllerGroup) > 0) {
      discovery_tasks_.Spawn(DiscoverVoters());
    }
    const Status status = co_await Join();
    discovery_tasks_.CancelAll();
    if (!status.ok()) {
      options_.on_join_refused(status);
      co_return;
    }
    Log(LogLevel::kInfo, "joined the space as incarnation {} at epoch {}",
        ToInteger(view_.local_incarnation()), ToInteger(view_.map().epoch));
    if (is_first_join) tasks_.Spawn(MarkInitialized());
    co_await AwaitIncarnationEnd();
    // The map of a recovered controller can lack the nodes that joined last.
    const NodeEntry* entry = view_.map().FindNode(rpc_.local_node());
    if (entry != nullptr && entry->was_drained && entry->process == process_) {
      // The coordinator of the drain stops the process sooner, unless that node fails.
      co_await Sleep(loop_, options_.settings.failure_timeout);
      options_.on_join_refused(Status());
      co_return;
    }
    Log(LogLevel::kWarning, "this node was declared dead by epoch {}; rejoining",
        ToInteger(view_.map().epoch));
  }
}

// Without a shared filesystem, each host has its own copy of the space directory to mark.
Task<> MembershipImpl::MarkInitialized() {
  const Status status = co_await seeds_.MarkInitialized();
  if (!status.ok() && status.code() != ErrorCode::kAlreadyExists) {
    Log(LogLevel::kWarning, "cannot mark the space as initialized: {}", status.message());
  }
}

Task<> MembershipImpl::RecordGenerations() {
  RaftGroupGenerations recorded;
  for (bool has_failed = false;;) {
    RaftGroupGenerations generations;
    if (GetRecoveryGeneration(view_.map().epoch) != RecoveryGeneration{}) {
      for (const RaftGroupId group : view_.map().ListRaftGroups()) {
        const RecoveryGeneration generation = view_.map().GetPlacement(group).generation;
        if (generation != RecoveryGeneration{}) generations[group] = generation;
      }
    }
    if (generations == recorded) {
      co_await view_.WaitForChange();
      continue;
    }
    auto write = seeds_.RecordGenerations(generations);
    const Status status = co_await write;
    if (status.ok()) {
      recorded = std::move(generations);
      continue;
    }
    if (!std::exchange(has_failed, true))
      Log(LogLevel::kWarning, "cannot record the recovery, and retries: {}", status.message());
    co_await Sleep(loop_, options_.settings.failure_timeout);
  }
}

// Nodes that were only cut off during a recovery may have declared this side dead too. A sync gives
// them the map of the new generation.
Task<> MembershipImpl::ContactAbandonedNodes() {
  while (GetRecoveryGeneration(view_.map().epoch) == RecoveryGeneration{})
    co_await view_.WaitForChange();
  while (true) {
    while (!LeadsController()) co_await view_.WaitForChange();
    co_await Sleep(loop_, options_.settings.failure_timeout);
    const std::shared_ptr<const ClusterMap> map = view_.snapshot().map;
    for (const auto& node : map->nodes) {
      if (!node.second.was_abandoned || node.second.was_drained) continue;
      co_await gossip_.SyncWithNode(node.first, options_.settings.GetSuspicionTimeout());
    }
  }
}

// The nodes that an isolated node knows may all have restarted on other ports. If they consider it
// dead, they never contact it.
Task<> MembershipImpl::AwaitIncarnationEnd() {
  TaskGroup polling;
  while (HasJoined()) {
    if (!view_.snapshot().is_isolated) {
      polling.CancelAll();
    } else if (polling.GetTaskCount() == 0) {
      polling.Spawn(PollSeeds());
    }
    co_await view_.WaitForChange();
  }
}

Task<Status> MembershipImpl::Join() {
  while (view_.map().epoch == Epoch{}) co_await view_.WaitForChange();
  // The previous process of this node may still be exiting.
  const TimePoint duplicate_deadline = loop_.MakeDeadline(options_.settings.failure_timeout);
  while (!HasJoined()) {
    const Status status = co_await TryJoin();
    if (status.code() == ErrorCode::kInvalidArgument ||
        (status.code() == ErrorCode::kAlreadyExists && loop_.HasPassed(duplicate_deadline))) {
      co_return status;
    }
    const Epoch epoch = view_.map().epoch;
    const TimePoint retry_time = loop_.MakeDeadline(options_.settings.GetSuspicionTimeout());
    while (!HasJoined() && view_.map().epoch == epoch && !loop_.HasPassed(retry_time))
      co_await view_.WaitForChange(retry_time);
  }
  co_return Status();
}

Task<Status> MembershipImpl::TryJoin() {
  ROSTRUM_CO_RETURN_IF_ERROR(CheckFeatureLevel("the space", view_.map().feature_level));
  JoinRequest request{.contact = options_.contact,
                      .process = process_,
                      .directory_memory_bytes = options_.directory_memory_bytes,
                      .space_directory_id = options_.space_directory_id,
                      .capacity = options_.capacity};
  if (const NodeEntry* entry = view_.map().FindNode(rpc_.local_node())) {
    request.previous_incarnation = entry->incarnation;
    // The controller checks this too, but is unreachable if the other process leads it.
    auto check = IsProcessRunning(rpc_, *entry, options_.contact.endpoint,
                                  loop_.MakeDeadline(options_.settings.GetSuspicionTimeout()));
    Status duplicate_error = MakeDuplicateNameError(entry->contact);
    const bool is_duplicate = co_await check;
    if (is_duplicate) co_return duplicate_error;
  }
  const Result<MapChangeReply> reply = co_await leaders_.Call(
      kControllerGroup, request, loop_.MakeDeadline(2 * options_.settings.failure_timeout));
  if (reply.ok()) gossip_.CatchUp(reply->leader, reply->epoch);
  co_return reply.status();
}

// A sync makes this process known to the seed, and obtains the map once the seed has one.
Task<> MembershipImpl::PollSeeds() {
  size_t sample_size = kMinSeedSampleSize;
  for (uint64_t poll_count = 0;; ++poll_count) {
    if (responsive_seeds_.empty() || poll_count % kPollsPerSeedSample == 0) {
      responsive_seeds_.clear();
      const std::vector<Endpoint> endpoints = co_await seeds_.LoadEndpoints(sample_size);
      for (const Endpoint& endpoint : endpoints) discovery_tasks_.Spawn(PollNewSeed(endpoint));
      sample_size = std::min(2 * sample_size, kMaxSeedSampleSize);  // Most may be stale.
    } else {
      sample_size = kMinSeedSampleSize;
      for (const NodeId node : responsive_seeds_) discovery_tasks_.Spawn(PollSeed(node));
    }
    co_await Sleep(loop_, GetPollInterval(poll_count));
  }
}

Task<> MembershipImpl::PollNewSeed(Endpoint endpoint) {
  auto identify = discovery_.IdentifyNode(std::move(endpoint));
  const std::optional<NodeId> node = co_await identify;
  if (!node || responsive_seeds_.size() >= 2 * kMinSeedSampleSize) co_return;
  responsive_seeds_.insert(*node);
  co_await PollSeed(*node);
}

Task<> MembershipImpl::PollSeed(NodeId node) {
  const bool has_answered =
      co_await gossip_.SyncWithNode(node, options_.settings.failure_timeout / 2);
  if (!has_answered) responsive_seeds_.erase(node);
}

// If a majority of the controller's voters has restarted, no node can join until they have found
// each other's new endpoints and recovered the group.
Task<> MembershipImpl::DiscoverVoters() {
  Duration discovery_duration{};
  for (uint64_t poll_count = 0;; ++poll_count) {
    co_await Sleep(loop_, GetPollInterval(poll_count) + discovery_duration);
    const std::optional<NodeId> leader = view_.FindLeader(kControllerGroup);
    const bool has_leader = leader && leader != rpc_.local_node() && view_.IsResponsive(*leader);
    if (has_leader && (poll_count + 1) % kPollsPerSeedSample != 0) continue;
    const TimePoint start_time = loop_.GetTime();
    co_await discovery_.DiscoverAllNodes();
    discovery_duration = loop_.GetTime() - start_time;
  }
}

}  // namespace

std::unique_ptr<Membership> Membership::Create(Rpc& rpc, SeedSource& seeds,
                                               MembershipOptions options) {
  return std::make_unique<MembershipImpl>(rpc, seeds, std::move(options));
}

}  // namespace rostrum
