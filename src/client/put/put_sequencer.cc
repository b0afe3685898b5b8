#include "client/put/put_sequencer.h"

#include <algorithm>
#include <random>
#include <utility>

namespace rostrum::client {

uint64_t GenerateRandomId() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

Status MakeOrderTimeoutError(std::string_view name) {
  return MakeError(ErrorCode::kUnavailable,
                   "another put of {:?} by this client had not finished at the timeout", name);
}

PutSequencer::PutSequencer() : client_(ClientId{GenerateRandomId()}) {}

PutId PutSequencer::CreateId() {
  const std::lock_guard lock(mutex_);
  return {client_, AdvanceClock()};
}

uint64_t PutSequencer::AdvanceClock() {
  const Duration wall_time = std::chrono::system_clock::now().time_since_epoch();
  last_timestamp_ = std::max<uint64_t>(last_timestamp_ + 1, wall_time.count());
  return last_timestamp_;
}

PutSequencer::Ticket::Ticket(PutSequencer& sequencer, const std::string& name,
                             std::optional<RunStep> step)
    : sequencer_(sequencer), step_(step) {
  const std::lock_guard lock(sequencer_.mutex_);
  queue_ = sequencer_.queues_.try_emplace(name).first;
  entry_ = queue_->second.emplace(queue_->second.end());
}

void PutSequencer::Ticket::Release() {
  const std::lock_guard lock(sequencer_.mutex_);
  if (!released_entry_.empty()) return;
  if (step_position_) sequencer_.step_order_.RemovePut(*step_position_);
  step_position_.reset();
  released_entry_.splice(released_entry_.end(), queue_->second, entry_);
  if (queue_->second.empty()) sequencer_.queues_.erase(queue_);
  sequencer_.entry_changed_.notify_all();
}

Status PutSequencer::Ticket::ShareBackpressure(Status error) {
  const std::lock_guard lock(sequencer_.mutex_);
  if (error.code() == ErrorCode::kUnavailable && !entry_->backpressure.ok()) {
    error = entry_->backpressure;
  }
  if (error.code() == ErrorCode::kBackpressure && released_entry_.empty()) {
    for (auto later = std::next(entry_); later != queue_->second.end(); ++later) {
      later->backpressure = error;
    }
  }
  return error;
}

bool PutSequencer::Ticket::HasPredecessor() const {
  const std::lock_guard lock(sequencer_.mutex_);
  return entry_ != queue_->second.begin();
}

bool PutSequencer::Ticket::CanDefer() const {
  const std::lock_guard lock(sequencer_.mutex_);
  if (entry_ == queue_->second.begin()) return true;
  const Entry& predecessor = *std::prev(entry_);  // The same held for its own predecessors.
  return predecessor.timestamp != 0 || predecessor.is_deferred;
}

void PutSequencer::Ticket::MarkDeferred() {
  const std::lock_guard lock(sequencer_.mutex_);
  entry_->is_deferred = true;
}

bool PutSequencer::Ticket::IsUnblocked(const Connection* connection) const {
  if (entry_->timestamp != 0) return entry_ == queue_->second.begin();
  if (step_position_ && StepOrder::IsBlocked(*step_position_)) return false;
  return std::all_of(queue_->second.begin(), entry_,
                     [connection](const Entry& entry) { return entry.connection == connection; });
}

bool PutSequencer::Ticket::CanBeginAttempt(const Connection* connection) const {
  const std::lock_guard lock(sequencer_.mutex_);
  return IsUnblocked(connection);
}

Result<PutId> PutSequencer::Ticket::BeginAttempt(const Connection* connection, CallContext& call) {
  std::unique_lock lock(sequencer_.mutex_);
  if (step_ && !step_position_ && released_entry_.empty())
    step_position_ = sequencer_.step_order_.AddPut(queue_->first, *step_);
  const Result<bool> is_unblocked =
      call.WaitUntil(lock, sequencer_.entry_changed_, [&] { return IsUnblocked(connection); });
  ROSTRUM_RETURN_IF_ERROR(is_unblocked);
  if (!*is_unblocked && entry_ == queue_->second.begin()) {
    return MakeError(ErrorCode::kUnavailable,
                     "the put of {:?} follows one of a lower step by this client, which had not "
                     "finished at the timeout",
                     queue_->first);
  }
  if (!*is_unblocked) return MakeOrderTimeoutError(queue_->first);
  if (std::exchange(entry_->needs_timestamp, false)) entry_->timestamp = sequencer_.AdvanceClock();
  return PutId{sequencer_.client_, entry_->timestamp};
}

void PutSequencer::Ticket::MarkRequestSent(const Connection* connection) {
  const std::lock_guard lock(sequencer_.mutex_);
  entry_->connection = connection;
  sequencer_.entry_changed_.notify_all();
}

std::optional<uint64_t> PutSequencer::Ticket::GetPredecessorTimestamp() const {
  const std::lock_guard lock(sequencer_.mutex_);
  if (entry_ == queue_->second.begin()) return std::nullopt;
  return std::prev(entry_)->timestamp;
}

PutId PutSequencer::Ticket::RenewId() {
  const std::lock_guard lock(sequencer_.mutex_);
  if (std::all_of(std::next(entry_), queue_->second.end(), std::mem_fn(&Entry::needs_timestamp))) {
    entry_->timestamp = sequencer_.AdvanceClock();
  }
  return {sequencer_.client_, entry_->timestamp};
}

void PutSequencer::Ticket::DiscardTimestamp(uint64_t min_timestamp) {
  const std::lock_guard lock(sequencer_.mutex_);
  entry_->needs_timestamp = true;
  sequencer_.last_timestamp_ = std::max(sequencer_.last_timestamp_, min_timestamp);
}

}  // namespace rostrum::client
