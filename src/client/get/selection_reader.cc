#include "client/get/selection_reader.h"

#include <algorithm>
#include <map>
#include <mutex>

#include "base/checksum.h"
#include "protocol/selection_messages.h"

namespace rostrum::client {
namespace {

// A reply of this size stays in the processor's cache through its copies.
constexpr uint64_t kPreferredReplyBytes = kMiB;
constexpr size_t kMaxConcurrentRequestCount = 8;
// From these sizes on, a holder's bytes come on a session of their own. The client's node collects
// smaller amounts from many holders in one request, but sends them to a remote client once more.
constexpr uint64_t kMinDirectBytes = 256 * kKiB;
constexpr uint64_t kMinDirectBytesOverTcp = kKiB;

struct SelectionPiece {
  size_t target_index;
  SelectionRead read;
};

struct PlannedRequest {
  const NodeContact* holder = nullptr;  // Null for the client's node.
  size_t sequence_number = 0;           // Among the requests to the same node.
  session::ReadSelectionsRequest message;
  std::vector<size_t> target_indexes;  // One for each read.
  uint64_t selected_bytes = 0;
  uint64_t verified_bytes = 0;
};

// Pieces end at chunk boundaries, so that no chunk is read and verified twice.
uint64_t FindPieceEnd(const ByteSelection& selection, uint64_t begin) {
  const uint64_t size = selection.GetSize();
  uint64_t end_offset = selection.GetObjectOffset(begin) + kMaxSelectionSpan;
  if (size - begin > kPreferredReplyBytes) {
    end_offset = std::min(end_offset, selection.GetObjectOffset(begin + kPreferredReplyBytes));
  } else if (selection.GetObjectOffset(size - 1) < end_offset) {
    return size;
  }
  static_assert(kPreferredReplyBytes >= kMaxChunkBytes, "a piece must reach the next boundary");
  return selection.FindPosition(end_offset - end_offset % kMaxChunkBytes);
}

// The pieces of a large target alternate between its holders, unless the client's node has a copy.
std::map<NodeId, std::vector<SelectionPiece>> AssignPieces(std::span<const SelectionTarget> targets,
                                                           NodeId own_node) {
  std::map<NodeId, std::vector<SelectionPiece>> pieces_by_holder;
  for (size_t index = 0; index < targets.size(); ++index) {
    const SelectionTarget& target = targets[index];
    SelectionRead read{.object = target.object,
                       .object_checksum = target.object_checksum,
                       .selection = target.copy.selection,
                       .holders = target.holders};
    for (; read.end < read.selection.GetSize(); read.begin = read.end) {
      read.end = FindPieceEnd(read.selection, read.begin);
      const NodeId holder = read.holders.empty() ? own_node : read.holders.front();
      pieces_by_holder[holder].push_back({index, read});
      if (holder != own_node) std::ranges::rotate(read.holders, read.holders.begin() + 1);
    }
  }
  return pieces_by_holder;
}

void PackRequests(const NodeContact* holder, std::vector<SelectionPiece> pieces,
                  std::span<const SelectionTarget> targets, std::vector<PlannedRequest>& requests) {
  size_t request_count = 0;
  for (SelectionPiece& piece : pieces) {
    const uint64_t verified_bytes =
        std::min(piece.read.GetSpan() + kMaxChunkBytes, targets[piece.target_index].object_size);
    if (request_count == 0 || requests.back().target_indexes.size() == kMaxSelectionReadCount ||
        requests.back().selected_bytes + piece.read.GetSize() > kPreferredReplyBytes ||
        requests.back().verified_bytes + verified_bytes > kMaxSelectionSpan) {
      requests.push_back({holder, request_count++});
    }
    PlannedRequest& request = requests.back();
    request.selected_bytes += piece.read.GetSize();
    request.verified_bytes += verified_bytes;
    request.target_indexes.push_back(piece.target_index);
    request.message.reads.push_back(std::move(piece.read));
  }
}

std::vector<PlannedRequest> PlanRequests(std::span<const SelectionTarget> targets,
                                         std::span<const NodeContact> contacts,
                                         const Connection& connection) {
  const NodeId own_node = connection.node().GetId();
  const uint64_t min_direct_bytes =
      connection.arena() != nullptr ? kMinDirectBytes : kMinDirectBytesOverTcp;
  std::vector<PlannedRequest> requests;
  std::vector<SelectionPiece> indirect_pieces;
  for (auto& [holder, pieces] : AssignPieces(targets, own_node)) {
    uint64_t selected_bytes = 0;
    for (const SelectionPiece& piece : pieces) selected_bytes += piece.read.GetSize();
    const auto contact = holder == own_node || selected_bytes < min_direct_bytes
                             ? contacts.end()
                             : std::ranges::find(contacts, holder, &NodeContact::GetId);
    if (contact == contacts.end()) {
      std::ranges::move(pieces, std::back_inserter(indirect_pieces));
    } else {
      PackRequests(&*contact, std::move(pieces), targets, requests);
    }
  }
  PackRequests(nullptr, std::move(indirect_pieces), targets, requests);
  // Concurrent requests go to different holders, and each client visits them in its own order.
  const uint64_t seed = GenerateRandomId();
  std::ranges::sort(requests, {}, [seed](const PlannedRequest& request) {
    return std::pair(request.sequence_number,
                     MixBits(seed + reinterpret_cast<uintptr_t>(request.holder)));
  });
  return requests;
}

Result<Received<std::vector<SelectedBytes>>> SendRequest(Session& session, PlannedRequest& request,
                                                         CallContext& call) {
  // As for a get, a small part can be read with a timeout of 0.
  if (Clock::now() >= AddTimeout(call.deadline(), kReplyMargin / 2)) {
    return Status(ErrorCode::kUnavailable, "the transfer had not finished at the timeout");
  }
  if (request.holder != nullptr) {
    request.message.timeout = call.GetRemainingTime();
    auto reply = session.holder_sessions.Call(*request.holder, request.message, call);
    if (reply.ok() || reply.code() == ErrorCode::kCancelled) return reply;
    for (SelectionRead& read : request.message.reads) {
      std::ranges::rotate(read.holders, read.holders.begin() + 1);
    }
  }
  return session.connections->Call(request.message, call);
}

Status StoreResult(const SelectedBytes& result, const SelectionRead& read,
                   const SelectionTarget& target) {
  ROSTRUM_RETURN_IF_ERROR(result.status);
  if (result.data.size() != read.GetSize() || ComputeChecksum(result.data) != result.checksum) {
    return {ErrorCode::kUnavailable, "the selected bytes fail their checksum"};
  }
  target.copy.destination.Write(read.begin, result.data);
  return {};
}

}  // namespace

Result<std::vector<Status>> ReadSelections(Session& session,
                                           std::span<const SelectionTarget> targets,
                                           std::span<const NodeContact> contacts,
                                           CallContext& call) {
  const Result<std::shared_ptr<Connection>> connection = session.connections->GetConnection(call);
  if (connection.code() == ErrorCode::kCancelled) return connection.status();
  if (!connection.ok()) return std::vector(targets.size(), connection.status());
  std::vector<PlannedRequest> requests = PlanRequests(targets, contacts, **connection);
  uint64_t total_bytes = 0;
  for (const PlannedRequest& request : requests) total_bytes += request.selected_bytes;

  std::mutex mutex;
  std::vector<Status> statuses(targets.size());
  const auto run_request = [&](uint32_t request_index, CallContext& request_call) -> Status {
    PlannedRequest& request = requests[request_index];
    {
      // The caller repeats a target that has failed.
      const std::lock_guard lock(mutex);
      const auto has_failed = [&](size_t index) { return !statuses[index].ok(); };
      if (std::ranges::all_of(request.target_indexes, has_failed)) return {};
    }
    auto reply = SendRequest(session, request, request_call);
    if (reply.code() == ErrorCode::kCancelled) return reply.status();
    if (reply.ok() && reply->message.size() != request.target_indexes.size()) {
      reply = Status(ErrorCode::kUnavailable, "the reply to ReadSelections is malformed");
    }
    for (size_t i = 0; i < request.target_indexes.size(); ++i) {
      const size_t index = request.target_indexes[i];
      const Status status =
          reply.ok() ? StoreResult(reply->message[i], request.message.reads[i], targets[index])
                     : reply.status();
      if (status.ok()) continue;
      const std::lock_guard lock(mutex);
      statuses[index] = Status(ErrorCode::kUnavailable, status.message());
    }
    if (!reply.ok()) return {};
    call.RecordReceive();
    call.AddProgress(request.selected_bytes, total_bytes);
    return {};
  };
  ROSTRUM_RETURN_IF_ERROR(session.workers->ForEachIndex(
      requests.size(), std::min(requests.size(), kMaxConcurrentRequestCount), call, run_request));
  return statuses;
}

}  // namespace rostrum::client
