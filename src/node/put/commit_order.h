#pragma once

#include <functional>
#include <list>
#include <map>
#include <string>

#include "base/notifier.h"

namespace rostrum {

// Makes one session's puts to each name commit in the order of their arrival, while their bytes
// move concurrently.
class CommitOrder {
 private:
  using Queues = std::map<std::string, std::list<Notifier>, std::less<>>;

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
      const bool was_first = IsFirst();
      queue_->second.erase(position_);
      if (queue_->second.empty()) {
        queues_.erase(queue_);
      } else if (was_first) {
        queue_->second.front().NotifyAll();
      }
    }

    bool IsFirst() const { return position_ == queue_->second.begin(); }
    // Requires that the ticket is not first.
    Notifier::Waiter WaitUntilFirst(TimePoint deadline) { return position_->Wait(deadline); }

   private:
    Queues& queues_;
    Queues::iterator queue_;
    std::list<Notifier>::iterator position_;
  };

  explicit CommitOrder(EventLoop& loop) : loop_(loop) {}

 private:
  EventLoop& loop_;
  Queues queues_;
};

}  // namespace rostrum
