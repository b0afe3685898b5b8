// Messages with which the simultaneous readers of one object relay it to each other. They carry
// only soft state: losing it costs time, and every byte is still verified (I6).
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "protocol/message.h"
#include "rostrum/types.h"

namespace rostrum {

struct ReaderList {
  uint32_t reader_count = 0;
  uint32_t position = 0;        // Of the requester, in order of registration.
  std::vector<NodeId> readers;  // A random sample in that order. It may include the requester.
};

// Sent to the first responsive voter of the object's shard, normally its leader. Idempotent.
struct RegisterReaderRequest {
  static constexpr MessageType kType{Plane::kData, "RegisterReader"};
  using Reply = ReaderList;

  ObjectId object;
  NodeId reader{};
  uint32_t sample_size = 0;
};

// Numbers the equal ranges of chunks that transfer/relay/piece_layout.h defines.
using PieceIndex = uint16_t;

struct PieceGrant {
  // The reader may fetch one of these now, preferably the first. Empty for a refusal.
  std::vector<PieceIndex> pieces;
  bool is_busy = false;       // The source refused although it has a needed piece.
  uint32_t upload_count = 0;  // Including this one.
  uint32_t upload_limit = 0;
  std::optional<NodeId> other_reader;
};

// Ends the reader's previous grant, and asks for another. The source waits for up to `wait_time`
// to receive a needed piece itself. Fails with kNotFound if it has no copy.
struct GrantPieceRequest {
  static constexpr MessageType kType{Plane::kData, "GrantPiece"};
  using Reply = PieceGrant;

  ObjectId object;
  NodeId reader{};
  std::vector<PieceIndex> needed_pieces;
  bool is_to_holder = false;
  bool is_last_resort = false;  // No other reader supplies the requester.
  Duration wait_time{};
};

struct EndGrantNotice {
  static constexpr MessageType kType{Plane::kData, "EndGrant"};

  ObjectId object;
  NodeId reader{};
};

}  // namespace rostrum
