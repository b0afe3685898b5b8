#include "client/steps/step_group_member.h"

#include <algorithm>

#include "client/acknowledgements.h"
#include "client/background_thread.h"

namespace rostrum::client {

Result<std::shared_ptr<StepGroupMember>> StepGroupMember::Join(
    std::shared_ptr<Session> session, StepGroupMemberId id, std::optional<CollectiveReader> reader,
    Epoch epoch, CallContext& call) {
  auto member = std::make_shared<StepGroupMember>(std::move(session), std::move(id), reader, epoch);
  ROSTRUM_RETURN_IF_ERROR(member->session_->connections->GetConnection(call));
  if (reader) ROSTRUM_RETURN_IF_ERROR(member->ReportReadSteps(/*is_start=*/true, call));
  ROSTRUM_RETURN_IF_ERROR(
      StartBackgroundThread("rostrum-steps", [member] { member->RunRenewals(); }));
  return member;
}

std::vector<StepKey> StepGroupMember::ListHeldSteps() {
  const std::lock_guard lock(mutex_);
  return {held_steps_.begin(), held_steps_.end()};
}

void StepGroupMember::HoldStep(StepKey step) {
  const std::lock_guard lock(mutex_);
  if (!reader_) held_steps_.insert(step);
}

Status StepGroupMember::AckStep(const session::StepReply& step, const LostNames& lost_names,
                                CallContext& call) {
  std::unique_lock lock(mutex_, std::defer_lock);
  if (reader_) {
    constexpr size_t kMaxReadStepCount = 65536;
    lock.lock();
    if (read_steps_.size() == kMaxReadStepCount) read_steps_.erase(read_steps_.begin());
    read_steps_[step.key] = {.lost_names = lost_names};
    lock.unlock();
    while (true) {
      const Result<bool> has_more_steps = ReportReadSteps(/*is_start=*/false, call);
      if (!has_more_steps.ok() || !*has_more_steps) return has_more_steps.status();
    }
  }

  // A version that is lost by now is skipped and not consumed, because it may not have been read.
  std::vector<AckRequest> acknowledgements;
  for (const session::LocatedVersions::Entry& entry : step.versions.entries) {
    acknowledgements.push_back({.name = entry.info.name,
                                .group = id_.group,
                                .first_version = entry.info.version,
                                .last_version = entry.info.version,
                                .call_epoch = step.epoch,
                                .is_lost_event = lost_names.contains(entry.info.name)});
  }
  for (const Status& status : SendAcknowledgements(*session_, acknowledgements, call)) {
    ROSTRUM_RETURN_IF_ERROR(status);
  }
  lock.lock();
  held_steps_.erase(step.key);
  return {};
}

void StepGroupMember::Leave() {
  std::unique_lock lock(mutex_);
  is_leaving_ = true;
  changed_.notify_all();
  changed_.wait_for(lock, kReplyMargin, [this] { return has_left_; });
}

// The same thread releases the steps, so that no renewal follows the release.
void StepGroupMember::RunRenewals() {
  const Duration interval = session_->connections->GetSpaceAccess().suspicion_timeout;
  std::unique_lock lock(mutex_);
  while (!has_left_) {
    const bool is_last = changed_.wait_for(lock, interval, [this] { return is_leaving_; });
    // A reader without steps reports too, so that every leader can refuse its predecessor.
    const bool must_report = !held_steps_.empty() || !read_steps_.empty() || (reader_ && !is_last);
    lock.unlock();
    CallContext call({.timeout = 2 * interval});
    Status status;
    if (must_report && !reader_) status = RenewLeases(is_last, call);
    for (Result<bool> has_more_steps = must_report && reader_; status.ok() && *has_more_steps;) {
      has_more_steps = ReportReadSteps(/*is_start=*/false, call);
      status = has_more_steps.status();
    }
    lock.lock();
    has_left_ = is_last || status.code() == ErrorCode::kCancelled;
  }
  changed_.notify_all();
}

Status StepGroupMember::RenewLeases(bool releases_steps, CallContext& call) {
  const LeaseStepsRequest request{.epoch = epoch_,
                                  .member = id_,
                                  .held_steps = ListHeldSteps(),
                                  .releases_steps = releases_steps};
  return session_->connections->Call(session::LeaseStepsRequest{request}, call).status();
}

Result<bool> StepGroupMember::ReportReadSteps(bool is_start, CallContext& call) {
  // The node acknowledges each step that a report completes.
  constexpr size_t kMaxReportedStepCount = 16;
  ReportReadStepsRequest request{.epoch = epoch_,
                                 .member = id_,
                                 .rank = reader_.value().rank,
                                 .size = reader_.value().size,
                                 .is_start = is_start};
  std::vector<StepKey> reported_steps;
  std::unique_lock lock(mutex_);
  ROSTRUM_RETURN_IF_ERROR(fence_);
  request.start = start_;
  const uint64_t known_table_id = table_id_;
  for (const auto& [step, read_step] : read_steps_) {
    if (read_step.table_id != table_id_ && request.read_steps.size() < kMaxReportedStepCount) {
      request.read_steps.push_back(step);
      if (!read_step.lost_names.empty()) request.lost_names[step] = read_step.lost_names;
    } else if (read_step.table_id == table_id_ &&
               reported_steps.size() < 2 * ReportReadStepsRequest::kMaxStepCount) {
      reported_steps.push_back(step);
    }
  }
  lock.unlock();
  const auto reply = session_->connections->Call(session::ReportReadStepsRequest{request}, call);
  lock.lock();
  if (reply.code() == ErrorCode::kFenced) fence_ = reply.status();
  ROSTRUM_RETURN_IF_ERROR(reply);

  start_ = reply->message.start;
  table_id_ = reply->message.table_id;
  for (const StepKey step : request.read_steps) {
    // Another thread's report may have consumed the step.
    if (const auto entry = read_steps_.find(step); entry != read_steps_.end())
      entry->second.table_id = table_id_;
  }
  for (const StepKey step : reply->message.completed_steps) read_steps_.erase(step);
  if (const auto& pending_steps = reply->message.pending_steps;
      pending_steps && table_id_ == known_table_id) {
    for (const StepKey step : reported_steps) {
      if (!std::ranges::binary_search(*pending_steps, step)) read_steps_.erase(step);
    }
  }
  return std::ranges::any_of(
      read_steps_, [this](const auto& entry) { return entry.second.table_id != table_id_; });
}

}  // namespace rostrum::client
