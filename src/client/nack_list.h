#pragma once

#include <atomic>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

#include "protocol/group_messages.h"

namespace rostrum::client {

// Passes the versions that any thread rejects to the thread that polls. Thread-safe.
class NackList {
 public:
  struct Nack {
    std::string name;
    Version version = 0;
    session::NackReply reply;  // Zero until the node has answered.
  };

  SubscriptionId subscription() const { return subscription_; }
  void set_subscription(SubscriptionId subscription) { subscription_ = subscription; }

  void AddNack(Nack nack) {
    const std::lock_guard lock(mutex_);
    nacks_.push_back(std::move(nack));
  }
  std::vector<Nack> TakeNacks() {
    const std::lock_guard lock(mutex_);
    return std::exchange(nacks_, {});
  }

 private:
  std::atomic<SubscriptionId> subscription_{};
  std::mutex mutex_;
  std::vector<Nack> nacks_;
};

}  // namespace rostrum::client
