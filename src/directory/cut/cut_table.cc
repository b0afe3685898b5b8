#include "directory/cut/cut_table.h"

#include <algorithm>
#include <variant>

#include "base/errors.h"

namespace rostrum {
namespace {

constexpr size_t kMaxCutCount = 16;
constexpr size_t kMaxFragmentsPerReply = 4;  // Bounds one step of the consensus loop.

Status MakeUnknownCutError(RaftGroupId shard) {
  return MakeError(ErrorCode::kNotFound,
                   "the cut of shard {} has expired, or the shard's leader has changed",
                   ToInteger(shard));
}

template <typename... Commands>
bool HoldsAnyOf(const ShardCommand& command) {
  return (std::holds_alternative<Commands>(command) || ...);
}

// False for a command that only concerns replicas or lineage, or only retires what the state at the
// cut would also retire in time. Steps complete while commits are held, and MergeRuns reconciles
// the shards' run records.
bool MayChangeContents(const ShardCommand& command) {
  if (const auto* update = std::get_if<UpdateMapCommand>(&command)) return !update->streams.empty();
  if (const auto* decision = std::get_if<DecideRunRecordCommand>(&command)) {
    const RunRecord& record = decision->record;
    return std::max(record.run.revision, record.rollback.revision) == record.revision;
  }
  return !HoldsAnyOf<ApplyRunRecordCommand, CheckRetentionCommand, ChecksumCommand,
                     OfferReplicasRequest, ReportBadReplicaRequest, ConfirmDropsCommand,
                     MarkLostCommand, TickCommand, PinInputRequest, ResolvePinsRequest,
                     ReleasePinsCommand, ConvertOutputsCommand, FailRegenerationCommand,
                     RecordTrustCommand, RecordAssignmentCommand>(command);
}

}  // namespace

CutTable::CutTable(const LeaderContext& context, CutPins& pins, DropSender& drop_sender)
    : context_(context), pins_(pins), hold_ended_(context.loop()) {
  pins_.set_drop_handler(std::bind_front(&DropSender::EnqueueDrops, &drop_sender));
}

CutTable::~CutTable() { pins_.set_drop_handler(nullptr); }

Task<Result<ShardCut>> CutTable::Serve(BeginCutRequest request) {
  EventLoop& loop = context_.loop();
  // A repeated request gets the same cut. After that has ended, it gets one that nobody can name.
  const auto existing = std::ranges::find(cuts_, request.attempt,
                                          [](const auto& entry) { return entry.second.attempt; });
  const uint64_t id = existing == cuts_.end() ? loop.GenerateRandom() : existing->first;
  if (existing == cuts_.end()) {
    if (cuts_.size() >= kMaxCutCount) {
      co_return MakeError(ErrorCode::kBackpressure,
                          "shard {} is at its limit of {} running checkpoints and exports",
                          ToInteger(context_.shard()), kMaxCutCount);
    }
    cuts_[id] = {request.attempt, loop.MakeDeadline(std::min(request.hold_time, kMaxCutHoldTime)),
                 loop.MakeDeadline(kCutLifetime)};
    if (maintenance_.GetTaskCount() == 0) maintenance_.Spawn(ExpireCuts());
  }
  // It applies after every request that entered the log before the hold.
  CutScope scope{.id = id, .streams = std::move(request.streams)};
  auto proposal = context_.Propose(TickCommand{.cut = scope});
  const Result<EmptyReply> barrier = co_await proposal;
  ROSTRUM_CO_RETURN_IF_ERROR(barrier);
  const Result<Cut*> entry = UseCut(id);
  ROSTRUM_CO_RETURN_IF_ERROR(entry);
  Cut& cut = **entry;
  if (!cut.log_time) {
    cut.log_time = context_.state().time();
    cut.epoch = context_.state().map().epoch;
    cut.change_count = change_count_;
    cut.snapshot = std::make_unique<ShardSnapshotSource>(context_.state());
  }
  scope.log_time = *cut.log_time;
  pins_.UpdateCut(scope);
  co_return ShardCut{context_.shard(), id, *cut.log_time, cut.epoch};
}

Task<Result<bool>> CutTable::Serve(ConfirmCutRequest request) {
  const Status status = co_await context_.group().AwaitReadBarrier();
  ROSTRUM_CO_RETURN_IF_ERROR(status);
  const Result<Cut*> cut = UseCut(request.cut_id);
  ROSTRUM_CO_RETURN_IF_ERROR(cut);
  (*cut)->hold_end_time = {};
  hold_ended_.NotifyAll();
  co_return (*cut)->change_count == change_count_;
}

Task<Result<std::vector<Fragment>>> CutTable::Serve(ReadCutRequest request) {
  const Result<Cut*> entry = UseCut(request.cut_id);
  ROSTRUM_CO_RETURN_IF_ERROR(entry);
  Cut& cut = **entry;
  if (request.first_index == cut.first_fragment_index + cut.fragments.size()) {
    cut.first_fragment_index = request.first_index;
    cut.fragments.clear();
    while (cut.snapshot && cut.fragments.size() < kMaxFragmentsPerReply) {
      if (!cut.unread_data.empty()) {
        cut.fragments.push_back(ConsumeFragment(cut.unread_data));
      } else if (std::optional<Bytes> part = cut.snapshot->ReadNextPart()) {
        cut.part = std::move(*part);
        cut.unread_data = cut.part;
      } else {
        cut.snapshot.reset();
      }
    }
  }
  if (request.first_index == cut.first_fragment_index) co_return cut.fragments;
  co_return MakeError(ErrorCode::kInvalidArgument,
                      "first_index is {}, but the cut is at fragment {}", request.first_index,
                      cut.first_fragment_index);
}

Task<Result<ReplicaBytes>> CutTable::Serve(RenewCutRequest request) {
  std::optional<CutScope> scope = pins_.FindCut(request.cut_id);
  if (!scope) co_return MakeUnknownCutError(context_.shard());
  std::ignore = UseCut(request.cut_id);  // An earlier leader may have taken it.
  scope->max_age = std::min(scope->max_age, request.max_age);
  const bool has_ended = request.max_age < Duration::zero();
  if (has_ended) {
    cuts_.erase(request.cut_id);
    hold_ended_.NotifyAll();
  }
  pins_.UpdateCut(*scope);
  if (context_.loop().HasPassed(next_logging_time_)) {
    next_logging_time_ = context_.loop().MakeDeadline(kCutLifetime / 15);
    logged_cuts_.clear();
  }
  if (logged_cuts_.insert(scope->id).second || has_ended) {
    auto proposal = context_.Propose(TickCommand{.cut = scope});
    ROSTRUM_CO_RETURN_IF_ERROR(co_await proposal);
  }
  co_await Sleep(context_.loop(), Duration::zero());  // The release takes its first step.
  co_return pins_.pinned_bytes();
}

Task<Result<EmptyReply>> CutTable::AwaitHoldEnd() {
  // A request waits for no hold that begins later, so repeated attempts cannot starve it.
  const TimePoint deadline = GetHoldEndTime();
  while (IsHolding() && !context_.loop().HasPassed(deadline)) co_await hold_ended_.Wait(deadline);
  co_return EmptyReply{};
}

void CutTable::OnCommandApplied(const ShardCommand& command) {
  if (!cuts_.empty() && MayChangeContents(command)) ++change_count_;
}

TimePoint CutTable::GetHoldEndTime() const {
  TimePoint end_time;
  for (const auto& [id, cut] : cuts_) end_time = std::max(end_time, cut.hold_end_time);
  return end_time;
}

Result<CutTable::Cut*> CutTable::UseCut(uint64_t id) {
  const auto entry = cuts_.find(id);
  if (entry == cuts_.end()) return MakeUnknownCutError(context_.shard());
  entry->second.expiry = context_.loop().MakeDeadline(kCutLifetime);
  return &entry->second;
}

Task<> CutTable::ExpireCuts() {
  EventLoop& loop = context_.loop();
  while (!cuts_.empty()) {
    co_await Sleep(loop, kCutLifetime / 15);
    std::erase_if(cuts_, [&](const auto& entry) { return loop.HasPassed(entry.second.expiry); });
  }
}

}  // namespace rostrum
