#pragma once

#include <functional>
#include <map>
#include <memory>
#include <utility>

#include "net/rpc.h"
#include "protocol/consumer_change_messages.h"

namespace rostrum {

// Passes each ConsumersChangedNotice to the put that it concerns.
class ConsumerChangeRouter {
 public:
  explicit ConsumerChangeRouter(Rpc& rpc) : handlers_(rpc.dispatcher()) {
    handlers_.Register(this, &ConsumerChangeRouter::HandleNotice);
  }

  // `listener` stays registered until the result is destroyed.
  std::shared_ptr<void> AddListener(ObjectId object, std::function<void()> listener) {
    const auto entry = listeners_.emplace(object, std::move(listener));
    return {this, [entry](ConsumerChangeRouter* router) { router->listeners_.erase(entry); }};
  }

 private:
  void HandleNotice(const ConsumersChangedNotice& notice) {
    if (const auto entry = listeners_.find(notice.object); entry != listeners_.end()) {
      entry->second();
    }
  }

  std::multimap<ObjectId, std::function<void()>> listeners_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
