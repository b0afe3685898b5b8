#include "directory/steps/step_service.h"

#include <algorithm>

#include "base/errors.h"
#include "base/scope_exit.h"
#include "directory/steps/step_reader.h"
#include "protocol/names.h"

namespace rostrum {

Task<Result<ReadStepsReply>> StepService::Serve(ReadStepsRequest request) {
  ROSTRUM_CO_RETURN_IF_ERROR(ValidateStreamName(request.stream));
  const Status barrier = co_await context_.group().AwaitReadBarrier();
  ROSTRUM_CO_RETURN_IF_ERROR(barrier);
  co_return ReadSteps(context_.state(), request);
}

Task<Result<EmptyReply>> StepService::Serve(AwaitStepsRequest request) {
  if (context_.state().runs().GetStream(request.stream).record.revision != request.known_revision) {
    co_return EmptyReply{};
  }
  const ScopeExit remove_unused_notifier([&] {
    const auto entry = notifiers_.find(request.stream);
    if (entry != notifiers_.end() && !entry->second.HasWaiters()) notifiers_.erase(entry);
  });
  Notifier& notifier = notifiers_.try_emplace(request.stream, context_.loop()).first->second;
  const Duration wait_time = std::min(request.wait_time, context_.GetFailureTimeout());
  co_await notifier.Wait(context_.loop().MakeDeadline(wait_time));
  co_return EmptyReply{};
}

void StepService::WakeReaders(const std::string& stream) {
  if (const auto entry = notifiers_.find(stream); entry != notifiers_.end()) {
    entry->second.NotifyAll();
  }
}

Task<Result<LeaseStepsRequest::Reply>> StepService::Serve(LeaseStepsRequest request) {
  const Result<Group*> group = OpenGroup(request.member, request.epoch);
  ROSTRUM_CO_RETURN_IF_ERROR(group);
  EventLoop& loop = context_.loop();
  const auto acquire_lease = [&](StepKey step, Duration duration) {
    Lease& lease = (*group)->leases[step];
    if (lease.member != request.member.id && !loop.HasPassed(lease.expiry_time)) return false;
    lease = {request.member.id, loop.MakeDeadline(duration)};
    return true;
  };
  for (const StepKey step : request.held_steps) {
    acquire_lease(step, request.releases_steps ? Duration::zero() : context_.GetFailureTimeout());
  }
  if (request.releases_steps) WakeReaders(request.member.stream);

  // After a change of leader, the other members get three renewals' time to restore their leases.
  const Duration grace_time = 3 * context_.view().settings().GetSuspicionTimeout();
  if (request.known_table_id != 0 && request.known_table_id != table_id_ &&
      !loop.HasPassed(start_time_ + grace_time)) {
    co_return LeaseStepsRequest::Reply{.table_id = request.known_table_id};
  }
  for (const StepKey step : request.candidates) {
    if (acquire_lease(step, context_.GetFailureTimeout())) {
      co_return LeaseStepsRequest::Reply{step, table_id_};
    }
  }
  co_return LeaseStepsRequest::Reply{.table_id = table_id_};
}

Task<Result<ReportReadStepsRequest::Reply>> StepService::Serve(ReportReadStepsRequest request) {
  // Steps that retire before every reader has them stay in the table until this limit.
  constexpr size_t kMaxPendingStepCount = 65536;
  if (request.is_start) {
    // A deposed leader would order this start before those of its successor's term.
    const Status barrier = co_await context_.group().AwaitReadBarrier();
    ROSTRUM_CO_RETURN_IF_ERROR(barrier);
    request.start = {ToInteger(context_.group().GetStatus().term), ++reader_start_count_};
  }
  const Result<Group*> opened_group = OpenGroup(request.member, request.epoch);
  ROSTRUM_CO_RETURN_IF_ERROR(opened_group);
  Group& group = **opened_group;
  ROSTRUM_CO_RETURN_IF_ERROR(AdmitReader(request, group));

  ReportReadStepsRequest::Reply reply{.table_id = table_id_, .start = request.start};
  for (const StepKey step : request.consumed_steps) group.pending_steps.erase(step);
  for (const StepKey step : request.read_steps) {
    PendingStep& pending = group.pending_steps[step];
    pending.read_ranks.insert(request.rank);
    pending.lost_names.merge(request.lost_names[step]);
    if (pending.read_ranks.size() == group.size) {
      reply.completed_steps.push_back(step);
      if (!pending.lost_names.empty()) reply.lost_names[step] = pending.lost_names;
    }
    if (group.pending_steps.size() > kMaxPendingStepCount) {
      group.pending_steps.erase(group.pending_steps.begin());
    }
  }
  if (request.read_steps.empty() &&
      group.pending_steps.size() <= ReportReadStepsRequest::kMaxStepCount) {
    std::vector<StepKey>& pending_steps = reply.pending_steps.emplace();
    for (const auto& [step, pending] : group.pending_steps) {
      if (pending.read_ranks.contains(request.rank)) pending_steps.push_back(step);
    }
  }
  co_return reply;
}

Status StepService::AdmitReader(const ReportReadStepsRequest& request, Group& group) {
  if (request.rank >= request.size) {
    return MakeError(ErrorCode::kInvalidArgument, "reader has the rank {} and the size {}",
                     request.rank, request.size);
  }
  if (group.size != request.size && request.start > group.latest_start) {
    group.size = request.size;
    group.readers.clear();
    group.pending_steps.clear();
  }
  if (group.size == request.size) {
    group.latest_start = std::max(group.latest_start, request.start);
    Reader& reader = group.readers[request.rank];
    if (reader.member == request.member.id) return {};
    if (request.start > reader.start) {
      reader = {request.member.id, request.start};
      for (auto& [step, pending] : group.pending_steps) pending.read_ranks.erase(request.rank);
      std::erase_if(group.pending_steps,
                    [](const auto& entry) { return entry.second.read_ranks.empty(); });
      return {};
    }
  }
  return MakeError(ErrorCode::kFenced,
                   "a later subscription has replaced reader ({}, {}) of group {:?}, which now has "
                   "the size {}",
                   request.rank, request.size, request.member.group, group.size);
}

Result<StepService::Group*> StepService::OpenGroup(const StepGroupMemberId& member, Epoch epoch) {
  constexpr size_t kMaxGroupCount = 4096;
  ROSTRUM_RETURN_IF_ERROR(ValidateStreamName(member.stream));
  ROSTRUM_RETURN_IF_ERROR(ValidateGroupName(member.group));
  const Epoch deletion_epoch = context_.state().map().GetStream(member.stream).deletion_epoch;
  if (deletion_epoch > epoch) {
    return MakeError(ErrorCode::kNotFound, "stream {:?} was deleted", member.stream);
  }
  RemoveExpiredState();
  const std::pair key(member.stream, member.group);
  if (groups_.size() >= kMaxGroupCount && !groups_.contains(key)) {
    return MakeError(ErrorCode::kBackpressure,
                     "shard {} is at its limit of {} groups that read steps",
                     ToInteger(context_.shard()), kMaxGroupCount);
  }
  while (table_id_ == 0) table_id_ = context_.loop().GenerateRandom();
  Group& group = groups_[key];
  if (group.deletion_epoch < deletion_epoch) group = {.deletion_epoch = deletion_epoch};
  group.request_time = context_.loop().GetTime();

  const StreamRuns& runs = context_.state().runs().GetStream(member.stream);
  if (std::exchange(group.rollback_revision, runs.record.rollback.revision) !=
      runs.record.rollback.revision) {
    std::erase_if(group.pending_steps, [&](const auto& entry) {
      return entry.first.generation < GetStepGeneration(runs.rollbacks, entry.first.step);
    });
  }
  return &group;
}

void StepService::RemoveExpiredState() {
  EventLoop& loop = context_.loop();
  if (!loop.HasPassed(next_removal_time_)) return;
  next_removal_time_ = loop.MakeDeadline(context_.GetFailureTimeout());
  for (auto& [key, group] : groups_) {
    std::erase_if(group.leases,
                  [&](const auto& entry) { return loop.HasPassed(entry.second.expiry_time); });
    if (context_.state().map().GetStream(key.first).deletion_epoch > group.deletion_epoch) {
      group.pending_steps.clear();
    }
  }
  std::erase_if(groups_, [&](const auto& entry) {
    const Group& group = entry.second;
    return group.pending_steps.empty() &&
           loop.HasPassed(group.request_time + context_.GetFailureTimeout());
  });
}

}  // namespace rostrum
