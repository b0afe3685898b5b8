#include "support/simulated_transfer.h"

#include <algorithm>

#include "base/checksum.h"
#include "protocol/replica_messages.h"

namespace rostrum {
namespace {

constexpr int kChecksPerSilenceTimeout = 4;
// Transfers that share a link alternate in parts of a chunk.
constexpr uint64_t kSegmentsPerChunk = 4;

// A chunk in transit. It refers to no memory of the source, which may crash meanwhile.
struct SentChunk {
  Bytes data;
  uint64_t checksum = 0;
};

Result<SentChunk> CopyChunk(const Result<ChunkBuffer>& chunk) {
  ROSTRUM_RETURN_IF_ERROR(chunk);
  return SentChunk{CopyBytes(chunk->data), chunk->checksum};
}

}  // namespace

SimulatedTransfer::SimulatedTransfer(SimulatedBulkPlane& plane, Rpc& rpc, Store& store)
    : plane_(plane), rpc_(rpc), loop_(rpc.loop()), copies_(store) {
  plane_.transfers[rpc_.local_node()] = this;
}

SimulatedTransfer::~SimulatedTransfer() {
  std::erase_if(plane_.transfers, [this](const auto& entry) { return entry.second == this; });
}

Task<Status> SimulatedTransfer::Fetch(std::shared_ptr<Copy> copy, FetchOptions options) {
  Status status;
  if (!ListMissingChunks(*copy, options).empty()) {
    status = Status(ErrorCode::kUnavailable, "the fetch has no source");
  }
  for (size_t i = 0; i < options.GetNodeCount() && !status.ok(); ++i) {
    const NodeId source = options.GetNode(i);
    ChunkQueue private_queue(ListMissingChunks(*copy, options));
    ChunkQueue& queue = options.shared_queue ? *options.shared_queue : private_queue;
    status = co_await FetchFromSource(source, options.IsHolder(i), *copy,
                                      options.GetSourceOffset(*copy), queue);
    if (status.code() == ErrorCode::kCorruption) {
      rpc_.Send(source, VerifyCopyNotice{options.GetSourceOffset(*copy).object});
    }
  }
  if (!status.ok() || options.IsPartial()) co_return status;
  const Future<Status> completion(loop_);
  copy->NotifyOnCompletion([completion](const Status& outcome) { completion.SetValue(outcome); });
  co_await completion.Wait();
  co_return completion.GetValue();
}

Task<Status> SimulatedTransfer::FetchFromSource(NodeId source, bool is_holder, Copy& copy,
                                                SourceOffset offset, ChunkQueue& queue) {
  if (is_holder) {
    const Result<SimulatedTransfer*> peer = co_await WaitForSource(source);
    ROSTRUM_CO_RETURN_IF_ERROR(peer);
    const std::shared_ptr<Copy> replica = (*peer)->copies_.FindCopy(offset.object);
    if (!replica || !replica->GetChecksum()) {
      co_return Status(ErrorCode::kNotFound, "the holder has no complete copy");
    }
  }
  for (auto indexes = queue.TakeChunks(1); !indexes.empty(); indexes = queue.TakeChunks(1)) {
    ROSTRUM_CO_RETURN_IF_ERROR(co_await FetchChunk(source, copy, offset, indexes.front()));
  }
  co_return Status();
}

Task<Status> SimulatedTransfer::FetchChunk(NodeId source, Copy& copy, SourceOffset offset,
                                           uint32_t index) {
  const Future<Result<SentChunk>> sent(loop_);
  for (std::weak_ptr<Copy> awaited_copy; !sent.IsReady();) {
    const Result<SimulatedTransfer*> peer = co_await WaitForSource(source);
    ROSTRUM_CO_RETURN_IF_ERROR(peer);
    if (awaited_copy.expired()) {
      const std::shared_ptr<Copy> source_copy = (*peer)->copies_.FindCopy(offset.object);
      if (!source_copy) co_return Status(ErrorCode::kNotFound, "the source has no copy");
      source_copy->ReadChunk(offset.first_chunk_index + index,
                             [sent](const auto& chunk) { sent.SetValue(CopyChunk(chunk)); });
      awaited_copy = source_copy;
    }
    co_await sent.Wait(loop_.MakeDeadline(plane_.silence_timeout / kChecksPerSilenceTimeout));
  }
  Result<SentChunk>& chunk = sent.GetValue();
  ROSTRUM_CO_RETURN_IF_ERROR(chunk);
  ROSTRUM_CO_RETURN_IF_ERROR(co_await WaitForTransmission(source, chunk->data.size()));
  if (plane_.network.DrawBernoulli(plane_.corruption_probability)) chunk->data[0] ^= std::byte{1};
  if (ComputeChecksum(chunk->data) != chunk->checksum) {
    co_return MakeError(ErrorCode::kCorruption, "chunk {} failed its checksum", index);
  }

  const Future<Result<ChunkBuffer>> provided(loop_);
  copy.BeginChunkWrite(index, [provided](auto buffer) { provided.SetValue(std::move(buffer)); });
  co_await provided.Wait();
  if (copy.IsChunkReady(index)) co_return Status();
  Result<ChunkBuffer>& buffer = provided.GetValue();
  ROSTRUM_CO_RETURN_IF_ERROR(buffer);
  std::ranges::copy(chunk->data, buffer->data.begin());
  buffer->checksum = chunk->checksum;
  copy.FinishChunkWrite(index, std::move(*buffer));
  co_return Status();
}

Task<Result<SimulatedTransfer*>> SimulatedTransfer::WaitForSource(NodeId source) {
  const SimulatedNetwork& network = plane_.network;
  for (int i = 0; i < kChecksPerSilenceTimeout; ++i) {
    if (!network.IsPaused(source) && !network.IsLinkBlocked(source, rpc_.local_node()) &&
        !network.IsLinkBlocked(rpc_.local_node(), source)) {
      if (network.IsRefusingConnections(source)) break;
      const auto entry = plane_.transfers.find(source);
      if (network.IsRunning(source) && entry != plane_.transfers.end()) co_return entry->second;
    }
    co_await Sleep(loop_, plane_.silence_timeout / kChecksPerSilenceTimeout);
  }
  co_return Status(ErrorCode::kUnavailable, "the source does not answer");
}

Task<Status> SimulatedTransfer::WaitForTransmission(NodeId source, uint64_t size) {
  const uint64_t max_segment_size = DivideRoundingUp(size, kSegmentsPerChunk);
  while (size > 0) {
    const Result<SimulatedTransfer*> peer = co_await WaitForSource(source);
    ROSTRUM_CO_RETURN_IF_ERROR(peer);
    SimulatedTransfer& sender = **peer;
    const uint64_t segment_size = std::min(size, max_segment_size);
    size -= segment_size;
    sender.counters_.sent_bytes += segment_size;
    counters_.received_bytes += segment_size;
    const TimePoint arrival_time =
        plane_.network.ReserveTransmission(source, rpc_.local_node(), segment_size);
    co_await Sleep(loop_, loop_.GetTimeUntil(arrival_time));
  }
  co_return Status();
}

}  // namespace rostrum
