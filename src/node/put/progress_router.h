#pragma once

#include <functional>
#include <map>
#include <memory>
#include <utility>

#include "cluster/peer_watcher.h"
#include "net/rpc.h"
#include "protocol/put_progress_messages.h"

namespace rostrum {

// Passes each ReplicaProgressNotice to the target that it concerns.
class ProgressRouter {
 public:
  using Listener = std::function<void(const ReplicaProgress&)>;

  ProgressRouter(Rpc& rpc, PeerWatcher& watcher) : watcher_(watcher), handlers_(rpc.dispatcher()) {
    handlers_.Register(this, &ProgressRouter::HandleNotice);
  }

  // `listener` stays registered until the result is destroyed.
  std::shared_ptr<void> AddListener(ObjectId object, NodeId node, Listener listener) {
    const auto entry = listeners_.emplace(std::pair(object, node), std::move(listener));
    return {this, [entry](ProgressRouter* router) { router->listeners_.erase(entry); }};
  }

 private:
  void HandleNotice(const ReplicaProgressNotice& notice) {
    watcher_.RecordPeerMessage(notice.node);
    const auto entry = listeners_.find({notice.object, notice.node});
    if (entry != listeners_.end()) entry->second(notice.progress);
  }

  PeerWatcher& watcher_;
  std::multimap<std::pair<ObjectId, NodeId>, Listener> listeners_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
