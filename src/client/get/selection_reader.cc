#include "client/get/selection_reader.h"

#include <algorithm>
#include <deque>
#include <mutex>
#include <set>
#include <tuple>

#include "base/checksum.h"
#include "client/memory/memory_region.h"
#include "protocol/selection_messages.h"

namespace rostrum::client {
namespace {

// Bytes of this amount stay in the processors' caches between the gather and the send.
constexpr uint64_t kMaxPieceBytes = kMaxChunkBytes;
constexpr uint64_t kMaxChunkRangeBytes = 8 * kMiB;
constexpr uint64_t kRegionBytes = 4 * kMaxChunkBytes;
constexpr size_t kMaxConcurrentRequestCount = 8;
// From these sizes on, the client downloads a piece from its holder. Smaller ones come in the reply
// of its node, which saves a round trip, but takes them across the network twice over TCP.
constexpr uint64_t kMinDownloadBytes = 128 * kKiB;
constexpr uint64_t kMinDownloadBytesOverTcp = 2 * kKiB;

// A part of a target that one read returns.
struct SelectionPiece {
  size_t target_index;
  size_t piece_index;  // Within the target.
  SelectionRead read;
  uint64_t object_offset = read.selection.GetObjectOffset(read.begin);  // As planned.
};

bool StartInSameChunk(const SelectionPiece& first, const SelectionPiece& second) {
  return first.read.object == second.read.object &&
         first.object_offset / kMaxChunkBytes == second.object_offset / kMaxChunkBytes;
}

// Pieces end at chunk boundaries, so that no chunk is read and verified twice.
uint64_t FindPieceEnd(const ByteSelection& selection, uint64_t begin) {
  const uint64_t size = selection.GetSize();
  uint64_t end_offset = selection.GetObjectOffset(begin) + kMaxSelectionSpan;
  if (size - begin > kMaxPieceBytes) {
    end_offset = std::min(end_offset, selection.GetObjectOffset(begin + kMaxPieceBytes));
  } else if (selection.GetObjectOffset(size - 1) < end_offset) {
    return size;
  }
  return selection.FindPosition(end_offset - end_offset % kMaxChunkBytes);
}

// Sets the end of the piece that starts at `read.begin`. Whole chunks need no gather.
void PlanPiece(SelectionRead& read) {
  const ByteSelection& selection = read.selection;
  const uint64_t rest_size = selection.GetSize() - read.begin;
  read.is_chunk_range = selection.axes.empty() && rest_size >= kMaxChunkBytes &&
                        selection.GetObjectOffset(read.begin) % kMaxChunkBytes == 0;
  read.end = read.is_chunk_range ? read.begin + std::min(rest_size - rest_size % kMaxChunkBytes,
                                                         kMaxChunkRangeBytes)
                                 : FindPieceEnd(selection, read.begin);
}

// One call of ReadSelections. Its threads each handle one request at a time.
class SelectionReader {
 public:
  SelectionReader(Session& session, std::span<const SelectionTarget> targets,
                  std::span<const NodeContact> contacts)
      : session_(session), targets_(targets), contacts_(contacts), statuses_(targets.size()) {}

  Result<std::vector<Status>> Run(const Connection& connection, CallContext& call) {
    std::vector<SelectionPiece> pieces = PlanPieces(connection);
    uint64_t total_bytes = 0;
    for (const SelectionPiece& piece : pieces) total_bytes += piece.read.GetSize();
    const std::vector<std::span<SelectionPiece>> requests = PlanRequests(pieces, total_bytes);
    const auto run_request = [&](uint32_t index, CallContext& request_call) -> Status {
      const Result<uint64_t> byte_count = ReadPieces(requests[index], request_call);
      ROSTRUM_RETURN_IF_ERROR(byte_count);
      if (*byte_count > 0) call.RecordReceive();
      call.AddProgress(*byte_count, total_bytes);
      return {};
    };
    ROSTRUM_RETURN_IF_ERROR(session_.workers->ForEachIndex(
        requests.size(), std::min(requests.size(), kMaxConcurrentRequestCount), call, run_request));
    return std::move(statuses_);
  }

 private:
  // The pieces of a target alternate between its holders, unless the client's node has a copy.
  // Consecutive pieces belong to different targets, which each client visits in its own order.
  // Those of one region of an object stay adjacent, because a holder reads a chunk once for each
  // request.
  std::vector<SelectionPiece> PlanPieces(const Connection& connection) const {
    std::vector<SelectionPiece> pieces;
    for (size_t index = 0; index < targets_.size(); ++index) {
      const SelectionTarget& target = targets_[index];
      const bool is_remote =
          !target.holders.empty() && target.holders.front() != connection.node().GetId();
      const uint64_t min_download_bytes =
          is_remote && connection.arena() == nullptr ? kMinDownloadBytesOverTcp : kMinDownloadBytes;
      SelectionRead read{.object = target.object,
                         .object_checksum = target.object_checksum,
                         .selection = target.copy.selection,
                         .holders = target.holders};
      for (size_t count = 0; read.end < read.selection.GetSize(); read.begin = read.end) {
        PlanPiece(read);
        read.prefers_download = read.GetSize() >= min_download_bytes;
        pieces.push_back({index, count++, read});
        if (is_remote) std::ranges::rotate(read.holders, read.holders.begin() + 1);
      }
    }
    const uint64_t seed = MixBits(Clock::now().time_since_epoch().count());
    std::ranges::sort(pieces, {}, [seed](const SelectionPiece& piece) {
      const uint64_t region = hash_value(piece.read.object) + piece.object_offset / kRegionBytes;
      return std::tuple(piece.piece_index, MixBits(seed + region), piece.object_offset);
    });
    return pieces;
  }

  std::vector<std::span<SelectionPiece>> PlanRequests(std::span<SelectionPiece> pieces,
                                                      uint64_t total_bytes) const {
    // A large read keeps every thread busy also with several pieces in each round trip.
    const uint64_t max_selected_bytes = std::clamp(total_bytes / (4 * kMaxConcurrentRequestCount),
                                                   kMaxPieceBytes, kMaxSelectedBytes);
    std::vector<std::span<SelectionPiece>> requests;
    while (!pieces.empty()) {
      size_t count = 0;
      uint64_t selected_bytes = 0;
      uint64_t verified_bytes = 0;
      for (; count < std::min(pieces.size(), kMaxSelectionReadCount); ++count) {
        const SelectionPiece& piece = pieces[count];
        selected_bytes += piece.read.GetSize();
        const bool shares_chunk = count > 0 && StartInSameChunk(pieces[count - 1], piece);
        verified_bytes += std::min(piece.read.GetSpan() + (shares_chunk ? 0 : kMaxChunkBytes),
                                   targets_[piece.target_index].object_size);
        if (count > 0 &&
            (selected_bytes > max_selected_bytes || verified_bytes > kMaxSelectionSpan)) {
          break;
        }
      }
      requests.push_back(pieces.first(count));
      pieces = pieces.subspan(count);
    }
    return requests;
  }

  // Returns the number of bytes that it has stored. Fails only with kCancelled.
  Result<uint64_t> ReadPieces(std::span<const SelectionPiece> planned_pieces, CallContext& call) {
    std::deque<SelectionPiece> queue(planned_pieces.begin(), planned_pieces.end());
    uint64_t byte_count = 0;
    for (auto pieces = TakePieces(queue); !pieces.empty(); pieces = TakePieces(queue)) {
      session::ReadSelectionsRequest request;
      for (const SelectionPiece& piece : pieces) request.reads.push_back(piece.read);
      auto reply = SendRequest(std::move(request), call);
      if (reply.code() == ErrorCode::kCancelled) return reply.status();
      for (size_t index = 0; index < pieces.size(); ++index) {
        const SelectionPiece& piece = pieces[index];
        const Status status =
            reply.ok() ? StorePiece(piece, reply->message[index], *reply->connection, call)
                       : reply.status();
        if (status.code() == ErrorCode::kCancelled) return status;
        const std::lock_guard lock(mutex_);
        if (status.ok()) {
          byte_count += piece.read.GetSize();
        } else if (reply.ok() && reply->message[index].download && piece.read.prefers_download) {
          unreachable_nodes_.insert(reply->message[index].download->node);
          QueueWithoutDownload(piece, queue);
        } else {
          statuses_[piece.target_index] = Status(ErrorCode::kUnavailable, status.message());
        }
      }
    }
    return byte_count;
  }

  // The bytes then come in the reply of the client's node, and a holder verifies them itself.
  static void QueueWithoutDownload(SelectionPiece piece, std::deque<SelectionPiece>& queue) {
    SelectionRead& read = piece.read;
    read.is_chunk_range = read.prefers_download = false;
    for (const uint64_t end = read.end; read.begin < end; read.begin = read.end) {
      read.end = std::min(end, read.begin + kMaxPieceBytes);
      queue.push_back(piece);
    }
  }

  // Takes the pieces of one request. It drops those of targets that have failed, because the caller
  // repeats those whole, and it avoids the holders from which a download has failed.
  std::vector<SelectionPiece> TakePieces(std::deque<SelectionPiece>& queue) {
    const std::lock_guard lock(mutex_);
    const auto is_reachable = [this](NodeId node) { return !unreachable_nodes_.contains(node); };
    std::vector<SelectionPiece> pieces;
    uint64_t gathered_bytes = 0;
    while (!queue.empty() && pieces.size() < kMaxSelectionReadCount &&
           gathered_bytes + queue.front().read.GetGatheredSize() <= kMaxSelectedBytes) {
      SelectionPiece piece = std::move(queue.front());
      queue.pop_front();
      if (!statuses_[piece.target_index].ok()) continue;
      std::vector<NodeId>& holders = piece.read.holders;
      if (!unreachable_nodes_.empty()) std::ranges::stable_partition(holders, is_reachable);
      if (piece.read.prefers_download && std::ranges::none_of(holders, is_reachable)) {
        QueueWithoutDownload(std::move(piece), queue);
        continue;
      }
      gathered_bytes += piece.read.GetGatheredSize();
      pieces.push_back(std::move(piece));
    }
    return pieces;
  }

  Result<Received<std::vector<SelectedBytes>>> SendRequest(session::ReadSelectionsRequest request,
                                                           CallContext& call) {
    // As for a get, a small part can be read with a timeout of 0.
    if (Clock::now() >= AddTimeout(call.deadline(), kReplyMargin / 2)) {
      return Status(ErrorCode::kUnavailable, "the transfer had not finished at the timeout");
    }
    const size_t read_count = request.reads.size();
    auto reply = session_.connections->Call(std::move(request), call);
    if (!reply.ok() || reply->message.size() == read_count) return reply;
    return Status(ErrorCode::kUnavailable, "the reply to ReadSelections is malformed");
  }

  Status StorePiece(const SelectionPiece& piece, const SelectedBytes& result,
                    Connection& connection, CallContext& call) {
    ROSTRUM_RETURN_IF_ERROR(result.status);
    if (result.download) {
      const auto contact = std::ranges::find(contacts_, result.download->node, &NodeContact::GetId);
      const NodeContact& node = contact == contacts_.end() ? connection.node() : *contact;
      const Result<uint64_t> checksum =
          piece.read.is_chunk_range
              ? DownloadChunkRange(piece, *result.download, node, connection, call)
              : DownloadGatheredBytes(piece, *result.download, node, connection, call);
      if (!checksum.ok() || *checksum == result.checksum) return checksum.status();
      return {ErrorCode::kUnavailable, "the downloaded bytes fail their checksum"};
    }
    if (result.data.size() != piece.read.GetSize() ||
        ComputeChecksum(result.data) != result.checksum) {
      return {ErrorCode::kUnavailable, "the selected bytes fail their checksum"};
    }
    targets_[piece.target_index].copy.destination.Write(piece.read.begin, result.data);
    return {};
  }

  // These two return the checksum of the bytes that they have stored.
  Result<uint64_t> DownloadChunkRange(const SelectionPiece& piece,
                                      const SelectedBytes::Download& download,
                                      const NodeContact& node, Connection& connection,
                                      CallContext& call) {
    const SelectionRead& read = piece.read;
    const SelectionTarget& target = targets_[piece.target_index];
    const ObjectDescriptor object{target.object, "selection", target.object_size,
                                  download.chunk_size};
    ROSTRUM_RETURN_IF_ERROR(ValidateDescriptor(object));
    const uint32_t first_index = read.selection.GetObjectOffset(read.begin) / object.chunk_size;
    ChunkRange chunks{first_index,
                      first_index + static_cast<uint32_t>(read.GetSize() / object.chunk_size)};
    std::vector<uint64_t> checksums(chunks.end);
    ObjectMemory destination;
    destination.AddSegment(read.selection.offset, target.copy.destination);
    const Status status =
        session_.bulk_client.DownloadRange({object, node, connection}, chunks, destination,
                                           checksums, call, call.WithDeadline(call.deadline()));
    if (status.code() == ErrorCode::kCorruption) {
      const session::ReportCorruptionRequest report{object.id, download.node};
      const auto reply = CallNode(connection.shared_from_this(), report, call);
      if (reply.code() == ErrorCode::kCancelled) return reply.status();
    }
    ROSTRUM_RETURN_IF_ERROR(status);
    return CombineChecksums(std::span(checksums).subspan(first_index), object.chunk_size,
                            read.GetSize());
  }

  Result<uint64_t> DownloadGatheredBytes(const SelectionPiece& piece,
                                         const SelectedBytes::Download& download,
                                         const NodeContact& node, Connection& connection,
                                         CallContext& call) {
    const SelectionRead& read = piece.read;
    const StridedArray& destination = targets_[piece.target_index].copy.destination;
    std::byte* const contiguous_data = destination.GetContiguousData();
    const Result<MemoryRegion> buffer =
        contiguous_data == nullptr ? AllocatePrivateMemory(read.GetSize())
                                   : MemoryRegion{{contiguous_data + read.begin, read.GetSize()}};
    ROSTRUM_RETURN_IF_ERROR(buffer);

    const ObjectDescriptor object = DescribeDownload(download.object, read.GetSize());
    ChunkRange chunks{0, 1};
    uint64_t checksum = 0;
    ROSTRUM_RETURN_IF_ERROR(session_.bulk_client.DownloadRange(
        {object, node, connection}, chunks, ObjectMemory(buffer->bytes), {&checksum, 1}, call,
        call.WithDeadline(call.deadline())));
    if (contiguous_data == nullptr) destination.Write(read.begin, buffer->bytes);
    return checksum;
  }

  Session& session_;
  const std::span<const SelectionTarget> targets_;
  const std::span<const NodeContact> contacts_;
  std::mutex mutex_;
  std::vector<Status> statuses_;
  std::set<NodeId> unreachable_nodes_;
};

}  // namespace

Result<std::vector<Status>> ReadSelections(Session& session,
                                           std::span<const SelectionTarget> targets,
                                           std::span<const NodeContact> contacts,
                                           CallContext& call) {
  const Result<std::shared_ptr<Connection>> connection = session.connections->GetConnection(call);
  ROSTRUM_RETURN_IF_ERROR(connection);
  return SelectionReader(session, targets, contacts).Run(**connection, call);
}

}  // namespace rostrum::client
