#include "cluster/peer_watcher.h"

#include <algorithm>
#include <utility>

#include "base/notifier.h"
#include "cluster/peer_probe_messages.h"

namespace rostrum {

Task<> PeerWatcher::WatchPeer(NodeId peer) {
  EventLoop& loop = rpc_.loop();
  for (Duration interval = suspicion_timeout_ / 80; peer != rpc_.local_node();) {
    // Thousands of requests may wait for one peer, so each sleeps through the checks that the
    // current probes already cover.
    const auto is_covered = [&](Duration delay) {
      const auto entry = end_times_.find(peer);
      return entry != end_times_.end() &&
             entry->second > loop.MakeDeadline(delay + interval * 3 / 2);
    };
    Duration delay{};
    do {
      delay += std::exchange(interval, std::min(2 * interval, suspicion_timeout_ / 2));
    } while (is_covered(delay));
    co_await Sleep(loop, delay);
    if (is_covered(Duration::zero())) continue;
    end_times_[peer] = loop.MakeDeadline(2 * interval);
    rpc_.Send(rpc_.local_node(), WatchPeerNotice{peer, 2 * interval});
  }
}

void PeerWatcher::RecordPeerMessage(NodeId peer) {
  rpc_.Send(rpc_.local_node(), PeerMessageNotice{peer});
}

}  // namespace rostrum
