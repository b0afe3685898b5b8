#pragma once

#include <boost/container/flat_map.hpp>

#include "net/rpc.h"
#include "protocol/space_settings.h"

namespace rostrum {

// Tells the node's PeerProber which peers the requests of one event loop wait for.
class PeerWatcher {
 public:
  PeerWatcher(Rpc& rpc, const SpaceSettings& settings)
      : rpc_(rpc), suspicion_timeout_(settings.GetSuspicionTimeout()) {}

  // Run it beside the request, and cancel it with the request. A request that ends within 5 ms
  // causes no probe. After a longer one, the probes continue for about its duration, at most 400
  // ms, which covers the delivery that follows a put.
  Task<> WatchPeer(NodeId peer);
  // A peer that sends messages is not silent, although its full inbound link may drop the probes.
  void RecordPeerMessage(NodeId peer);

 private:
  Rpc& rpc_;
  const Duration suspicion_timeout_;
  boost::container::flat_map<NodeId, TimePoint> end_times_;
};

}  // namespace rostrum
