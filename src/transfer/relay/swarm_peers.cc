#include "transfer/relay/swarm_peers.h"

#include <algorithm>

namespace rostrum {
namespace {

// Each costs up to two connections.
constexpr size_t kMaxReaderCount = 24;

}  // namespace

SwarmPeers::SwarmPeers(EventLoop& loop, NodeId local_node, const std::vector<NodeId>& holders)
    : loop_(loop), local_node_(local_node) {
  peers_.reserve(holders.size() + kMaxReaderCount);
  for (const NodeId holder : holders) peers_.push_back({.node = holder, .is_holder = true});
}

void SwarmPeers::AddReader(NodeId node) {
  if (node == local_node_ || std::ranges::count(peers_, node, &Peer::node) > 0) return;
  if (peers_.size() < peers_.capacity()) {
    peers_.push_back({.node = node});
    return;
  }
  const auto failed = std::ranges::find_if(peers_, [](const Peer& peer) {
    return peer.has_failed && !peer.is_holder && !peer.is_in_use;
  });
  if (failed != peers_.end()) *failed = {.node = node};
}

SwarmPeers::Peer* SwarmPeers::ChoosePeer() {
  const TimePoint now = loop_.GetTime();
  std::vector<Peer*> candidates;
  for (Peer& peer : peers_) {
    if (!peer.is_in_use && peer.retry_time <= now) candidates.push_back(&peer);
  }
  return candidates.empty() ? nullptr : candidates[loop_.GenerateRandom() % candidates.size()];
}

bool SwarmPeers::HasWorkingHolder() const {
  return std::ranges::any_of(peers_,
                             [](const Peer& peer) { return peer.is_holder && !peer.has_failed; });
}

bool SwarmPeers::HasWorkingReader() const {
  return std::ranges::any_of(peers_,
                             [](const Peer& peer) { return !peer.is_holder && !peer.has_failed; });
}

bool SwarmPeers::MayReaderHavePieces() const {
  return std::ranges::any_of(peers_, [](const Peer& peer) {
    return !peer.is_holder && !peer.has_failed && !peer.lacks_pieces;
  });
}

}  // namespace rostrum
