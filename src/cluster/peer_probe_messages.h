// The messages of PeerProber.
#pragma once

#include "base/ids.h"
#include "protocol/message.h"
#include "rostrum/types.h"

namespace rostrum {

// From another plane of the same node, which waits for `peer`.
struct WatchPeerNotice {
  static constexpr MessageType kType{Plane::kControl, "WatchPeer"};

  NodeId peer{};
  Duration duration{};
};

// From another plane of the same node, which has just received a message from `peer`, or from
// `peer` itself.
struct PeerMessageNotice {
  static constexpr MessageType kType{Plane::kControl, "PeerMessage"};

  NodeId peer{};
};

// From another plane of the same node, at short intervals while transfers may fill its inbound
// link.
struct InboundTransferNotice {
  static constexpr MessageType kType{Plane::kControl, "InboundTransfer"};
};

// Returns true as soon as the receiver gets a PeerMessageNotice for `peer`, or false after
// `timeout`.
struct AwaitPeerMessageRequest {
  static constexpr MessageType kType{Plane::kControl, "AwaitPeerMessage"};
  using Reply = bool;

  NodeId peer{};
  Duration timeout{};
};

// Returns the delay before the sender's next probe.
struct PeerProbeRequest {
  static constexpr MessageType kType{Plane::kControl, "PeerProbe"};
  using Reply = Duration;
};

// Returns true if `peer` does not answer the receiver within `timeout`.
struct ConfirmSilenceRequest {
  static constexpr MessageType kType{Plane::kControl, "ConfirmSilence"};
  using Reply = bool;

  NodeId peer{};
  Duration timeout{};
};

}  // namespace rostrum
