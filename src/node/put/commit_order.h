#pragma once

#include <functional>
#include <list>
#include <map>
#include <string>

#include "base/notifier.h"

namespace rostrum {

// Makes one session's puts to each name send their commits in the order of their arrival, while
// their bytes move concurrently.
class CommitOrder {
 private:
  struct Entry {
    explicit Entry(EventLoop& loop) : predecessor_changed(loop) {}

    Notifier predecessor_changed;
    bool is_commit_sent = false;
  };
  using Queues = std::map<std::string, std::list<Entry>, std::less<>>;

 public:
  // A put's position in its name's queue.
  class Ticket {
   public:
    Ticket(CommitOrder& order, const std::string& name)
        : queues_(order.queues_),
          queue_(queues_.try_emplace(name).first),
          position_(queue_->second.emplace(queue_->second.end(), order.loop_)) {}
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;

    ~Ticket() {
      NotifySuccessor();
      queue_->second.erase(position_);
      if (queue_->second.empty()) queues_.erase(queue_);
    }

    // True once the earlier puts have finished or, if `is_pipelined`, have sent their commits.
    bool CanCommit(bool is_pipelined) const {
      return position_ == queue_->second.begin() ||
             (is_pipelined && std::prev(position_)->is_commit_sent);
    }
    Notifier::Waiter WaitForPredecessor(TimePoint deadline) {
      return position_->predecessor_changed.Wait(deadline);
    }
    void MarkCommitSent() {
      position_->is_commit_sent = true;
      NotifySuccessor();
    }

   private:
    void NotifySuccessor() {
      const auto successor = std::next(position_);
      if (successor != queue_->second.end()) successor->predecessor_changed.NotifyAll();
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
