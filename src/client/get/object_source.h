#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "client/get/selection_reader.h"
#include "client/session.h"

namespace rostrum::client {

using ReceivedObject = Received<session::ObjectReply>;

// Reads the stored bytes of an object from the location in a node's reply. Failures to read or to
// verify them are kUnavailable.
class ObjectSource {
 public:
  static Result<ObjectSource> Open(Session& session, const ReceivedObject& reply,
                                   uint32_t attempt_number, CallContext& call);

  // Returns the first `size` bytes, or the whole object, without end-to-end verification.
  Result<Bytes> ReadPrefix(uint64_t size);
  // Copies the object to `destination`, which may be empty, and verifies it (I6).
  Status ReadAndVerify(const ObjectMemory& destination);
  // Copies and verifies some bytes. Only those move from a remote location.
  Status ReadSelection(const BoxCopy& copy);
  // Returns a contiguous, read-only view of the object, if it is in the arena.
  std::optional<MemoryRegion> MapView() const;

 private:
  ObjectSource(Session& session, const ReceivedObject& reply, uint32_t attempt_number,
               CallContext& call)
      : session_(session), reply_(reply), attempt_number_(attempt_number), call_(call) {}

  // These return the checksums of the chunks.
  Result<std::vector<uint64_t>> CopyChunks(const ObjectMemory& source,
                                           const ObjectMemory& destination);
  Result<std::vector<uint64_t>> DownloadChunks(ChunkRange chunks, const ObjectMemory& destination);
  // Tries each holder once. See BulkClient::Download.
  Status DownloadFromHolders(std::vector<ChunkRange>& ranges, const ObjectMemory& destination,
                             std::span<uint64_t> checksums, uint32_t stall_factor);
  Status VerifyChecksums(std::span<const uint64_t> checksums);
  Status ReportCorruption(NodeId source);

  Session& session_;
  const ReceivedObject& reply_;
  uint32_t attempt_number_;
  CallContext& call_;
  std::optional<ObjectMemory> memory_;  // Empty if the location is remote.
  std::vector<NodeId> source_nodes_;    // The nodes that have supplied bytes.
};

}  // namespace rostrum::client
