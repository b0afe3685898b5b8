#include "cluster/peer_watcher.h"

#include <algorithm>

#include "base/notifier.h"
#include "cluster/peer_probe_messages.h"

namespace rostrum {

Task<> PeerWatcher::WatchPeer(NodeId peer) {
  EventLoop& loop = rpc_.loop();
  for (Duration interval = suspicion_timeout_ / 80; peer != rpc_.local_node();) {
    co_await Sleep(loop, interval);
    interval = std::min(2 * interval, suspicion_timeout_ / 2);
    TimePoint& end_time = end_times_[peer];
    if (end_time > loop.MakeDeadline(interval * 3 / 2)) continue;
    end_time = loop.MakeDeadline(2 * interval);
    rpc_.Send(rpc_.local_node(), WatchPeerNotice{peer, 2 * interval});
  }
}

void PeerWatcher::RecordPeerMessage(NodeId peer) {
  rpc_.Send(rpc_.local_node(), PeerMessageNotice{peer});
}

}  // namespace rostrum
