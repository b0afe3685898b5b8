#pragma once

#include <vector>

#include "base/event_loop.h"
#include "base/ids.h"

namespace rostrum {

// The sources that one reader knows for one object: its holders, and a sample of its other readers.
class SwarmPeers {
 public:
  struct Peer {
    NodeId node{};
    bool is_holder = false;
    bool is_in_use = false;
    bool has_failed = false;  // Its latest request or transfer did.
    TimePoint retry_time;
    bool lacks_pieces = false;  // At its last reply, it had no piece that this node needs.
  };

  SwarmPeers(EventLoop& loop, NodeId local_node, const std::vector<NodeId>& holders);

  // At the limit on peers, `node` can only replace a failed one.
  void AddReader(NodeId node);
  // Returns a random peer that is due and not in use, or null. It is valid while it is in use.
  Peer* ChoosePeer();

  bool HasWorkingHolder() const;
  bool HasWorkingReader() const;
  bool MayReaderHavePieces() const;

 private:
  EventLoop& loop_;
  const NodeId local_node_;
  std::vector<Peer> peers_;  // Never reallocated.
};

}  // namespace rostrum
