// Messages that read parts of many objects at once. The holder verifies each chunk that it touches
// against the producer's checksum, gathers the selected bytes, and checksums those (I6).
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/byte_selection.h"
#include "protocol/message.h"
#include "protocol/records.h"

namespace rostrum {

// The limits of one request, which keep its steps on an event loop short (I13).
inline constexpr size_t kMaxSelectionReadCount = 512;
inline constexpr uint64_t kMaxSelectedBytes = 4 * kMiB;
// Of one read: the distance from its first byte to its last.
inline constexpr uint64_t kMaxSelectionSpan = 64 * kMiB;

// The positions from `begin` to `end` of a selection.
struct SelectionRead {
  ObjectId object;
  uint64_t object_checksum = 0;  // From the record. It authenticates the holder's chunk checksums.
  ByteSelection selection;
  uint64_t begin = 0;
  uint64_t end = 0;
  std::vector<NodeId> holders;  // In order of preference.
  // The bytes are whole chunks, which the client downloads as they are. The holder only vouches for
  // their checksums.
  bool is_chunk_range = false;
  bool prefers_download = false;  // The result may have a `download` instead of its `data`.

  uint64_t GetSize() const { return end - begin; }
  uint64_t GetGatheredSize() const { return is_chunk_range ? 0 : GetSize(); }
  uint64_t GetSpan() const {
    return selection.GetObjectOffset(end - 1) + 1 - selection.GetObjectOffset(begin);
  }
};

struct SelectedBytes {
  // The client reads the bytes on the node's bulk plane: for a chunk range from the read's object,
  // and otherwise, once, as the one chunk of another.
  struct Download {
    NodeId node{};
    ObjectId object;
    uint32_t chunk_size = kMaxChunkBytes;
  };

  Status status;
  uint64_t checksum = 0;
  Bytes data;
  std::optional<Download> download;
};

inline ObjectDescriptor DescribeDownload(ObjectId object, uint64_t size) {
  return {object, "selection", size, kMaxChunkBytes};
}

// The reply has one element for each read.
struct ReadSelectionsRequest {
  static constexpr MessageType kType{Plane::kData, "ReadSelections", Abandonment::kCancelsHandler};
  using Reply = std::vector<SelectedBytes>;

  std::vector<SelectionRead> reads;
  // If set, the receiver asks the holders for the sender, which cannot reach them. Otherwise it
  // reads its own copies.
  bool is_forwarded = false;
  bool is_hedge = false;  // See ReadInlineRequest.
};

namespace session {

// The node reads its own copies, and asks the holders for the rest.
struct ReadSelectionsRequest {
  static constexpr MessageType kType{Plane::kSession, "session.ReadSelections"};
  using Reply = std::vector<SelectedBytes>;

  std::vector<SelectionRead> reads;
  Duration timeout{};
};

}  // namespace session
}  // namespace rostrum
