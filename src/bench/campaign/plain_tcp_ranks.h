// The measured limit of a burst: plain TCP, in which each producer sends pieces to whichever of
// several consumers takes them. No consumer gets a whole object, so a hand-off may not reach it.
#pragma once

#include "bench/rank_processes.h"

namespace rostrum {

// One runs beside each simulation rank, and one beside each analysis rank.
inline constexpr const char* kTcpSenderRole = "tcp-sender";
inline constexpr const char* kTcpReceiverRole = "tcp-receiver";

// The barrier's value that ends the receivers.
inline constexpr const char* kTcpEndKey = "end";

// Sends a snapshot's size at the barrier's start time, and records a "plain_tcp" note.
Status RunTcpSender(RankContext& context);
Status RunTcpReceiver(RankContext& context);

}  // namespace rostrum
