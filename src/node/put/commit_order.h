#pragma once

#include <algorithm>
#include <functional>
#include <list>
#include <map>
#include <string>

#include "base/notifier.h"
#include "rostrum/status.h"

namespace rostrum {

// Makes one session's puts to each name send their commits in the order of their arrival, while
// their bytes move concurrently. No put keeps quota or capacity that an earlier one lacks (P4).
class CommitOrder {
 private:
  struct Entry {
    explicit Entry(EventLoop& loop) : predecessor_changed(loop) {}

    Notifier predecessor_changed;
    bool is_reserved = false;
    bool is_refused = false;
    bool is_commit_sent = false;
    bool has_full_shard = false;
  };
  struct Queue {
    std::list<Entry> entries;
    size_t refused_count = 0;
    Status last_refusal;
    bool has_decision_hint = false;
    // How many puts may reserve at once after a refusal. Each success raises it.
    std::optional<size_t> window_size;
  };
  using Queues = std::map<std::string, Queue, std::less<>>;

 public:
  // A put's position in its name's queue.
  class Ticket {
   public:
    Ticket(CommitOrder& order, const std::string& name)
        : queues_(order.queues_),
          queue_(queues_.try_emplace(name).first),
          position_(entries().emplace(entries().end(), order.loop_)) {}
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;

    ~Ticket() {
      if (!position_->is_reserved) MarkReserved();
      NotifySuccessor();
      entries().erase(position_);
      if (entries().empty()) queues_.erase(queue_);
    }

    // An inline put is cheap to repeat, so it need not wait until the earlier puts have reserved.
    bool CanReserve(bool is_inline) const {
      if (is_inline && !queue_->second.window_size) return true;
      size_t remaining_count = is_inline ? queue_->second.window_size.value_or(1) : 1;
      return std::none_of(entries().begin(), position_, [&](const Entry& entry) {
        return entry.is_refused || (!entry.is_reserved && --remaining_count == 0);
      });
    }
    // True if this put has to release its quota and its copies for an earlier one.
    bool HasRefusedPredecessor() const {
      return queue_->second.refused_count > 0 &&
             std::ranges::any_of(entries().begin(), position_, &Entry::is_refused);
    }
    const Status& last_refusal() const { return queue_->second.last_refusal; }

    void MarkRefused(const Status& refusal) {
      queue_->second.last_refusal = refusal;
      queue_->second.window_size = 1;
      position_->is_reserved = false;
      if (std::exchange(position_->is_refused, true)) return;
      ++queue_->second.refused_count;
      NotifyAllSuccessors();
    }
    void MarkReserved() {
      if (std::exchange(position_->is_reserved, true)) return;
      if (std::exchange(position_->is_refused, false)) --queue_->second.refused_count;
      if (std::optional<size_t>& window_size = queue_->second.window_size) ++*window_size;
      NotifyAllSuccessors();
    }
    // The shard had decided this refused put, so it has probably decided the next one too.
    void MarkDecided() { queue_->second.has_decision_hint = true; }
    bool TakeDecisionHint() {
      return position_ == entries().begin() &&
             std::exchange(queue_->second.has_decision_hint, false);
    }
    void MarkReleased() { position_->is_reserved = false; }

    // True once the earlier puts have finished or, if `is_pipelined`, have sent their commits.
    bool CanCommit(bool is_pipelined) const {
      return position_ == entries().begin() ||
             (is_pipelined && std::prev(position_)->is_commit_sent);
    }
    Notifier::Waiter WaitForPredecessor(TimePoint deadline) {
      return position_->predecessor_changed.Wait(deadline);
    }
    void InterruptWait() { position_->predecessor_changed.NotifyAll(); }
    void MarkShardFull() { position_->has_full_shard = true; }
    // True if the shard has lacked memory for an earlier put that is still running.
    bool HasPredecessorWithFullShard() const {
      return std::ranges::any_of(entries().begin(), position_, &Entry::has_full_shard);
    }
    void MarkCommitSent() {
      position_->is_commit_sent = true;
      NotifySuccessor();
    }
    void MarkCommitUnsent() { position_->is_commit_sent = false; }

   private:
    std::list<Entry>& entries() const { return queue_->second.entries; }

    void NotifyAllSuccessors() {
      for (auto entry = std::next(position_); entry != entries().end(); ++entry)
        entry->predecessor_changed.NotifyAll();
    }

    void NotifySuccessor() {
      const auto successor = std::next(position_);
      if (successor != entries().end()) successor->predecessor_changed.NotifyAll();
    }

    Queues& queues_;
    Queues::iterator queue_;
    std::list<Entry>::iterator position_;
  };

  explicit CommitOrder(EventLoop& loop) : loop_(loop) {}

 private:
  EventLoop& loop_;
  Queues queues_;
};

}  // namespace rostrum
