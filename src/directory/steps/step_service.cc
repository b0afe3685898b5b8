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
  detector_.RecordReader(request.stream);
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

Task<Result<EmptyReply>> StepService::Serve(ReportStepCountRequest request) {
  if (detector_.AddCount(request)) WakeReaders(request.stream);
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
  const auto is_available = [&](StepKey step) {
    const auto lease = (*group)->leases.find(step);
    return lease == (*group)->leases.end() || lease->second.member == request.member.id ||
           loop.HasPassed(lease->second.expiry_time);
  };
  const Lease lease{
      request.member.id,
      loop.MakeDeadline(request.releases_steps ? Duration::zero() : context_.GetFailureTimeout())};
  for (const StepKey step : request.held_steps) {
    if (is_available(step)) (*group)->leases[step] = lease;
  }
  if (request.releases_steps) WakeReaders(request.member.stream);

  // After a change of leader, the other members get three renewals' time to restore their leases.
  const Duration grace_time = 3 * context_.view().settings().GetSuspicionTimeout();
  if ((request.known_table_id != 0 || request.is_query) && request.known_table_id != table_id_ &&
      !loop.HasPassed(start_time_ + grace_time)) {
    co_return LeaseStepsRequest::Reply{.table_id = request.known_table_id, .is_undecided = true};
  }
  const auto step = std::ranges::find_if(request.candidates, is_available);
  if (step == request.candidates.end()) co_return LeaseStepsRequest::Reply{.table_id = table_id_};
  if (!request.is_query) (*group)->leases[*step] = lease;
  co_return LeaseStepsRequest::Reply{*step, table_id_};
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
  return &group;
}

void StepService::RemoveExpiredState() {
  EventLoop& loop = context_.loop();
  if (!loop.HasPassed(next_removal_time_)) return;
  next_removal_time_ = loop.MakeDeadline(context_.GetFailureTimeout());
  for (auto& [key, group] : groups_) {
    std::erase_if(group.leases,
                  [&](const auto& entry) { return loop.HasPassed(entry.second.expiry_time); });
  }
  std::erase_if(groups_, [&](const auto& entry) {
    return loop.HasPassed(entry.second.request_time + context_.GetFailureTimeout());
  });
}

}  // namespace rostrum
