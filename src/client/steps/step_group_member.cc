#include "client/steps/step_group_member.h"

#include <limits>

#include "base/checksum.h"
#include "client/acknowledgements.h"
#include "client/background_thread.h"

namespace rostrum::client {
namespace {

// It is never 0, and does not depend on the order of the versions.
uint64_t ComputeVersionDigest(const session::StepReply& step) {
  uint64_t digest = 0;
  for (const session::LocatedVersions::Entry& entry : step.versions.entries)
    digest += ComputeChecksum(Encode(std::pair(entry.info.name, entry.info.version)));
  return std::max<uint64_t>(digest, 1);
}

}  // namespace

Result<std::shared_ptr<StepGroupMember>> StepGroupMember::Join(
    std::shared_ptr<Session> session, StepGroupMemberId id, std::optional<CollectiveReader> reader,
    Epoch epoch, CallContext& call) {
  auto member = std::make_shared<StepGroupMember>(std::move(session), std::move(id), reader, epoch);
  ROSTRUM_RETURN_IF_ERROR(member->session_->connections->GetConnection(call));
  if (reader) {
    const auto reply = member->ReportReader({.kind = ReaderReportKind::kStart}, call);
    ROSTRUM_RETURN_IF_ERROR(reply);
    member->start_time_ = reply->start_time;
    return member;
  }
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
  if (reader_) return AckCollectively(step, lost_names, call);
  ROSTRUM_RETURN_IF_ERROR(AckVersions(step, lost_names, call));
  const std::lock_guard lock(mutex_);
  held_steps_.erase(step.key);
  return {};
}

Status StepGroupMember::AckCollectively(const session::StepReply& step, const LostNames& lost_names,
                                        CallContext& call) {
  const auto reply = ReportReader({.kind = ReaderReportKind::kRead,
                                   .step = step.key,
                                   .lost_names = lost_names,
                                   .version_digest = ComputeVersionDigest(step)},
                                  call);
  ROSTRUM_RETURN_IF_ERROR(reply);
  std::unique_lock lock(mutex_);
  if (reply->lost_names) unfinished_acks_[step.key] = *reply->lost_names;
  const auto entry = unfinished_acks_.find(step.key);
  if (entry == unfinished_acks_.end()) return {};
  const LostNames all_lost_names = entry->second;
  lock.unlock();
  ROSTRUM_RETURN_IF_ERROR(AckVersions(step, all_lost_names, call));
  lock.lock();
  unfinished_acks_.erase(step.key);
  lock.unlock();
  if (reader_.value().size == 1) return {};  // The shard has no entry for the step.
  // If this fails, the step only stays in the shard's table.
  std::ignore = ReportReader({.kind = ReaderReportKind::kConsumed, .step = step.key}, call);
  return {};
}

Status StepGroupMember::AckVersions(const session::StepReply& step, const LostNames& lost_names,
                                    CallContext& call) {
  // A version that is lost by now is skipped and not consumed, because it may not have been read.
  std::vector<AckRequest> acknowledgements;
  for (const session::LocatedVersions::Entry& entry : step.versions.entries) {
    acknowledgements.push_back({.name = entry.info.name,
                                .group = id_.group,
                                .first_version = entry.info.version,
                                .last_version = entry.info.version,
                                .call_epoch = step.epoch,
                                .is_lost_event = lost_names.contains(entry.info.name),
                                .covers_whole_step = lost_names.empty()});
  }
  for (const Status& status : SendAcknowledgements(*session_, acknowledgements, call)) {
    ROSTRUM_RETURN_IF_ERROR(status);
  }
  return {};
}

Status StepGroupMember::CheckNotReplaced(CallContext& call) {
  if (!reader_) return {};
  // No step has this key, so the report has no effect.
  const StepKey absent_step{kMinStep, std::numeric_limits<Revision>::max()};
  const auto reply = ReportReader({.kind = ReaderReportKind::kConsumed, .step = absent_step}, call);
  return reply.code() == ErrorCode::kNotFound ? Status() : reply.status();
}

void StepGroupMember::Leave() {
  if (reader_) return;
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
    const bool holds_steps = !held_steps_.empty();
    lock.unlock();
    CallContext call({.timeout = 2 * interval});
    const Status status = holds_steps ? RenewLeases(is_last, call) : Status();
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

Result<ReportReaderRequest::Reply> StepGroupMember::ReportReader(ReportReaderRequest request,
                                                                 CallContext& call) {
  request.epoch = epoch_;
  request.member = id_;
  request.rank = reader_.value().rank;
  request.size = reader_.value().size;
  request.start_time = start_time_;
  const auto reply = session_->connections->Call(session::ReportReaderRequest{request}, call);
  ROSTRUM_RETURN_IF_ERROR(reply);
  return reply->message;
}

}  // namespace rostrum::client
