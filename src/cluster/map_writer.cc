#include "cluster/map_writer.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/errors.h"
#include "cluster/membership_messages.h"
#include "cluster/stream_changes.h"
#include "cluster/voter_placement.h"

namespace rostrum {
namespace {

// Every node of the largest space can ask to join at once.
constexpr size_t kMaxPendingChangeCount = kMaxNodeCount;
// Each node copies the map for every epoch, so epochs are spaced in proportion to its size.
constexpr Duration kEpochIntervalPerNode = std::chrono::microseconds(50);
constexpr size_t kMaxMovedEntryCount = 100'000;  // In one step of the loop.

Task<Result<MapChangeReply>> AwaitReply(Future<Result<MapChangeReply>> reply) {
  co_await reply.Wait();
  co_return reply.GetValue();
}

size_t CountFailedDomains(const ClusterMap& map) {
  std::set<DomainId> domains;
  for (const auto& [node, entry] : map.nodes) {
    if (entry.state != NodeState::kUp || entry.incarnation != Incarnation{1})
      domains.insert(entry.domain);
  }
  return domains.size();
}

// Derives the fields of `map` that follow from the others.
void CompleteMap(ClusterMap& map, const ClusterView& view) {
  map.is_ready = std::ranges::none_of(map.ListRaftGroups(), [&](RaftGroupId group) {
    return map.GetPlacement(group).active_voters.empty();
  });
  // Until the map is ready, the first voter of a shard bootstraps it unless another voter has its
  // log. A majority of the earlier voters must therefore remain.
  if (map.phase == SpacePhase::kRunning &&
      (map.is_ready || CountFailedDomains(map) <= map.tolerated_failures)) {
    PlaceVoters(map, view.snapshot().leaders);
  }
}

std::optional<StreamEntry> FindStreamEntry(const ClusterMap& map, const std::string& stream) {
  const auto entry = map.streams.find(stream);
  return entry == map.streams.end() ? std::nullopt : std::optional(entry->second);
}

template <typename Outcomes>
const Status* FindOutcome(const Outcomes& outcomes, PutId id) {
  const auto outcome = std::ranges::find(outcomes, id, &RequestOutcome::id);
  return outcome == outcomes.end() ? nullptr : &outcome->status;
}

}  // namespace

MapWriter::MapWriter(Rpc& rpc, const ClusterView& view, raft::Group& group,
                     const ControllerState& state)
    : rpc_(rpc), view_(view), group_(group), state_(state) {}

MapWriter::~MapWriter() {
  for (const PendingChange& pending : pending_) {
    pending.reply.SetValue(Status(ErrorCode::kOutcomeUnknown, "the controller's leader changed"));
  }
}

Task<Result<MapChangeReply>> MapWriter::CommitChange(Change change) {
  const Future<Result<MapChangeReply>> reply(rpc_.loop());
  if (pending_.size() >= kMaxPendingChangeCount) {
    reply.SetValue(MakeError(ErrorCode::kUnavailable, "the controller has {} pending changes",
                             pending_.size()));
  } else {
    pending_.push_back({std::move(change), reply});
    if (commit_task_.GetTaskCount() == 0) commit_task_.Spawn(CommitBatches());
  }
  return AwaitReply(reply);
}

// A batch that changes nothing is logged too, which makes its replies linearizable.
Task<> MapWriter::CommitBatches() {
  co_await Sleep(rpc_.loop(), Duration());
  while (!pending_.empty()) {
    const auto batch_size = std::ssize(pending_);
    const Epoch base_epoch = map().epoch;
    const ControllerCommand command = co_await PrepareCommand(batch_size);
    const Result<Bytes> result = co_await group_.Propose(Encode(command));
    const Status commit_status =
        result.ok() ? DecodeResult<EmptyReply>(*result).status() : result.status();
    PublishMap(commit_status.ok() ? &command.delta : nullptr);
    for (const PendingChange& pending : std::span(pending_).first(batch_size)) {
      const Status& status = commit_status.ok() ? pending.status : commit_status;
      MapChangeReply reply{rpc_.local_node(), map().epoch, map().phase_epoch};
      if (pending.is_superseded) reply.retry_change_count = state_.change_count;
      pending.reply.SetValue(status.ok() ? Result(reply) : status);
    }
    pending_.erase(pending_.begin(), pending_.begin() + batch_size);
    if (map().epoch != base_epoch)
      co_await Sleep(rpc_.loop(), kEpochIntervalPerNode * map().nodes.size());
  }
}

void MapWriter::PublishMap(const MapDelta* delta) {
  const Epoch previous_epoch = std::exchange(published_epoch_, map().epoch);
  if (previous_epoch == map().epoch) return;
  if (delta != nullptr && previous_epoch != Epoch{} && delta->base_epoch == previous_epoch) {
    rpc_.Send(rpc_.local_node(), GossipNotice{rpc_.local_node(), map().epoch, {*delta}});
  } else {
    rpc_.Send(rpc_.local_node(), PublishMapNotice{map()});
  }
}

Task<ControllerCommand> MapWriter::PrepareCommand(size_t batch_size) {
  ControllerCommand command;
  ClusterMap next = map();
  next.epoch = GetSuccessor(map().epoch);
  for (size_t index = 0, node_count = next.nodes.size(); index < batch_size; ++index) {
    // Each new node moves half of the entries. Only this writer changes the committed map.
    if (node_count > 0 && next.nodes.size() > node_count + kMaxMovedEntryCount / node_count) {
      node_count = next.nodes.size();
      co_await Sleep(rpc_.loop(), Duration());
    }
    // A creation or deletion visits every stream.
    constexpr size_t kMaxChangesPerStep = 64;
    if ((index + 1) % kMaxChangesPerStep == 0) co_await Sleep(rpc_.loop(), Duration());
    PendingChange& pending = pending_[index];
    if (const Edit* edit = std::get_if<Edit>(&pending.change)) {
      pending.status = (*edit)(next);
    } else {
      PrepareStreamChange(pending, next, command.outcomes);
    }
  }
  CompleteMap(next, view_);
  const Epoch next_epoch = std::max(next.epoch, GetSuccessor(map().epoch));  // A recovery skips.
  next.epoch = map().epoch;
  if (next != map()) next.epoch = next_epoch;
  command.delta = ComputeMapDelta(map(), next);
  co_return command;
}

void MapWriter::PrepareStreamChange(PendingChange& pending, ClusterMap& next,
                                    std::vector<RequestOutcome>& new_outcomes) const {
  const auto& request = std::get<StreamChangeRequest>(pending.change);
  const Status* outcome = FindOutcome(state_.outcomes, request.id);
  if (outcome == nullptr) outcome = FindOutcome(new_outcomes, request.id);
  if (outcome != nullptr) {
    pending.status = *outcome;
    return;
  }
  const bool has_later_change = state_.HasLaterChange(request.stream, request.known_change_count) ||
                                std::ranges::find(new_outcomes, request.stream,
                                                  &RequestOutcome::stream) != new_outcomes.end();
  // A request without effect needs no retry, so hundreds of ranks can create one stream at once.
  const std::optional<StreamEntry> previous_entry = FindStreamEntry(next, request.stream);
  if (has_later_change && std::holds_alternative<session::StreamDeletion>(request.change)) {
    // Only a deletion changes the entries of other streams too, so it is not tried.
    pending.is_superseded = !previous_entry || previous_entry->deletion_epoch != next.epoch ||
                            previous_entry->state != StreamState::kDeleted;
  } else {
    pending.status = ChangeStream(next, request.stream, request.change, request.applied_epoch,
                                  request.exempts_earlier_versions);
    pending.is_superseded =
        has_later_change && FindStreamEntry(next, request.stream) != previous_entry;
  }
  if (!pending.is_superseded) {
    new_outcomes.push_back({request.id, pending.status, request.stream});
  } else if (previous_entry) {
    next.streams[request.stream] = *previous_entry;
  } else {
    next.streams.erase(request.stream);
  }
}

}  // namespace rostrum
