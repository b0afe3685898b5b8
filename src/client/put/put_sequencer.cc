#include "client/put/put_sequencer.h"

#include <algorithm>
#include <random>

namespace rostrum::client {

uint64_t GenerateRandomId() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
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

PutSequencer::Ticket::Ticket(PutSequencer& sequencer, const std::string& name)
    : sequencer_(sequencer) {
  const std::lock_guard lock(sequencer_.mutex_);
  queue_ = sequencer_.queues_.try_emplace(name).first;
  entry_ = queue_->second.emplace(queue_->second.end());
}

PutSequencer::Ticket::~Ticket() {
  const std::lock_guard lock(sequencer_.mutex_);
  queue_->second.erase(entry_);
  if (queue_->second.empty()) sequencer_.queues_.erase(queue_);
  sequencer_.entry_changed_.notify_all();
}

bool PutSequencer::Ticket::IsUnblocked(const Connection* connection) const {
  const auto is_sent = [connection](const Entry& entry) { return entry.connection == connection; };
  if (!std::all_of(queue_->second.begin(), entry_, is_sent)) return false;
  // A new timestamp exceeds those of later puts, so their outcomes must be known first.
  return entry_->timestamp || std::none_of(std::next(entry_), queue_->second.end(),
                                           std::mem_fn(&Entry::is_attempt_running));
}

bool PutSequencer::Ticket::CanBeginAttempt(const Connection* connection) const {
  const std::lock_guard lock(sequencer_.mutex_);
  return IsUnblocked(connection);
}

Result<PutId> PutSequencer::Ticket::BeginAttempt(const Connection* connection, CallContext& call) {
  std::unique_lock lock(sequencer_.mutex_);
  const Result<bool> is_unblocked =
      call.WaitUntil(lock, sequencer_.entry_changed_, [&] { return IsUnblocked(connection); });
  ROSTRUM_RETURN_IF_ERROR(is_unblocked);
  if (!*is_unblocked) {
    return MakeError(ErrorCode::kUnavailable,
                     "another put of {:?} by this client had not finished at the timeout",
                     queue_->first);
  }
  if (!entry_->timestamp && entry_->is_superseded) {
    return MakeError(ErrorCode::kUnavailable,
                     "the put of {:?} expired, and a later put by this client superseded it",
                     queue_->first);
  }
  const uint64_t timestamp = entry_->timestamp ? *entry_->timestamp : sequencer_.AdvanceClock();
  entry_->timestamp = timestamp;
  entry_->is_attempt_running = true;
  return PutId{sequencer_.client_, timestamp};
}

void PutSequencer::Ticket::MarkRequestSent(const Connection* connection) {
  const std::lock_guard lock(sequencer_.mutex_);
  entry_->connection = connection;
  sequencer_.entry_changed_.notify_all();
}

void PutSequencer::Ticket::EndAttempt(bool may_have_committed) {
  const std::lock_guard lock(sequencer_.mutex_);
  entry_->is_attempt_running = false;
  entry_->connection = nullptr;
  if (may_have_committed) {
    std::for_each(queue_->second.begin(), entry_, [](Entry& entry) { entry.is_superseded = true; });
  }
  sequencer_.entry_changed_.notify_all();
}

void PutSequencer::Ticket::DiscardTimestamp(uint64_t min_timestamp) {
  const std::lock_guard lock(sequencer_.mutex_);
  entry_->timestamp.reset();
  sequencer_.last_timestamp_ = std::max(sequencer_.last_timestamp_, min_timestamp);
}

}  // namespace rostrum::client
