#include "node/get/selection_server.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/checksum.h"
#include "base/errors.h"
#include "base/host.h"

namespace rostrum {
namespace {

// Verifying this much takes less time than waking a thread and being woken by it.
constexpr uint64_t kMaxLoopGatherBytes = 256 * kKiB;
constexpr uint64_t kMaxGatheredBytes = 16 * kMaxSelectedBytes;
// Requests that wait for a slow disk leave half of kMaxGatheredBytes to those that read RAM.
constexpr uint64_t kMaxDiskRequestCount = 8;
constexpr size_t kDiskWindowSize = 16;  // In chunks, of one request.

Status MakeMissingCopyError() {
  return {ErrorCode::kNotFound, "the node has no complete copy of the object"};
}

}  // namespace

Status ValidateReads(const std::vector<SelectionRead>& reads) {
  uint64_t selected_bytes = 0;
  for (const SelectionRead& read : reads) {
    ROSTRUM_RETURN_IF_ERROR(read.selection.Validate(kMaxObjectBytes));
    if (read.begin >= read.end || read.end > read.selection.GetSize() ||
        read.GetSpan() > kMaxSelectionSpan) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "positions {} to {} are outside the selection, or span more than {} bytes",
                       read.begin, read.end, kMaxSelectionSpan);
    }
    selected_bytes += read.GetGatheredSize();
  }
  if (reads.size() <= kMaxSelectionReadCount && selected_bytes <= kMaxSelectedBytes) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "the request has {} reads of {} bytes; the limits are {} reads and {} bytes",
                   reads.size(), selected_bytes, kMaxSelectionReadCount, kMaxSelectedBytes);
}

// One thread at a time uses it: the loop's, or that of the batch's current job.
struct SelectionServer::Batch {
  std::vector<SelectionRead> reads;
  std::vector<SelectedBytes> results;
  ReadBudget::Lease lease;  // A job can outlast its request.
};

struct SelectionServer::Chunk {
  // The positions of one read that the chunk contains.
  struct Part {
    size_t read_index;
    uint64_t begin;
    uint64_t end;
  };

  std::shared_ptr<Copy> copy;  // Null once the chunk has been requested.
  uint32_t index;
  uint64_t object_offset;
  std::vector<Part> parts;
  Result<ChunkBuffer> buffer = Status();
};

struct SelectionServer::ChunkQueue {
  explicit ChunkQueue(EventLoop& loop) : chunk_added(loop) {}

  std::vector<Chunk> chunks;
  Notifier chunk_added;
};

SelectionServer::SelectionServer(Rpc& rpc, const ClusterView& view, Store& store,
                                 const ReadLeaseTable& leases, SelectionOutbox& outbox)
    : rpc_(rpc),
      view_(view),
      store_(store),
      leases_(leases),
      outbox_(outbox),
      gathered_bytes_(rpc.loop(), kMaxGatheredBytes),
      disk_requests_(rpc.loop(), kMaxDiskRequestCount) {}

std::shared_ptr<Copy> SelectionServer::FindCopy(const SelectionRead& read) const {
  std::shared_ptr<Copy> copy = store_.FindCopy(read.object);
  if (!copy) copy = leases_.FindCopy(read.object);
  return copy && copy->GetChecksum() == read.object_checksum ? copy : nullptr;
}

Task<Result<std::vector<SelectedBytes>>> SelectionServer::ReadSelections(
    ReadSelectionsRequest request, ReplyLease& lease) {
  const auto batch = std::make_shared<Batch>();
  batch->reads = std::move(request.reads);
  uint64_t byte_count = 0;
  bool needs_disk = false;
  for (const SelectionRead& read : batch->reads) {
    byte_count += read.GetGatheredSize();
    needs_disk = needs_disk || NeedsDisk(read);
  }
  if (request.is_hedge && ((byte_count > 0 && gathered_bytes_.HasWaiters()) ||
                           (needs_disk && disk_requests_.HasWaiters()))) {
    co_return Status(ErrorCode::kBackpressure, "the node has a queue of selections");
  }
  const ReadBudget::Lease disk_lease = co_await disk_requests_.Acquire(needs_disk ? 1 : 0);
  batch->lease = co_await gathered_bytes_.Acquire(byte_count);
  auto gather = GatherChunks(PlanChunks(*batch), needs_disk ? kDiskWindowSize : SIZE_MAX, batch);
  co_await gather;

  bool has_download = false;
  for (size_t index = 0; index < batch->reads.size(); ++index) {
    const SelectionRead& read = batch->reads[index];
    SelectedBytes& result = batch->results[index];
    if (read.prefers_download) outbox_.OfferDownload(result, batch->lease);
    has_download |= result.download && !read.is_chunk_range;
    if (result.status.code() == ErrorCode::kCorruption)
      rpc_.Send(rpc_.local_node(), VerifyCopyNotice{read.object});
  }
  // The outbox drops its bytes after `failure_timeout`, so it holds at most five budgets.
  gathered_bytes_.ExpireLease(batch->lease,
                              view_.settings().failure_timeout / (has_download ? 4 : 1));
  lease = std::move(batch->lease);
  co_return std::move(batch->results);
}

bool SelectionServer::NeedsDisk(const SelectionRead& read) const {
  const std::shared_ptr<Copy> copy = read.is_chunk_range ? nullptr : FindCopy(read);
  return copy && !copy->PinMemory();
}

Task<> SelectionServer::GatherChunks(std::vector<Chunk> chunks, size_t window_size,
                                     std::shared_ptr<Batch> batch) {
  constexpr size_t kMaxThreadCount = 4;
  if (!threads_) {
    threads_.emplace("rostrum-gather", std::min<size_t>(kMaxThreadCount, GetUsableCoreCount()));
  }
  const auto queue = std::make_shared<ChunkQueue>(rpc_.loop());
  // Chunks from disk share few staging buffers, so each job takes those that have arrived.
  for (size_t requested_count = 0, arrived_count = 0; arrived_count < chunks.size();) {
    while (requested_count < chunks.size() && requested_count - arrived_count < window_size)
      RequestChunk(std::move(chunks[requested_count++]), queue);
    while (queue->chunks.empty()) co_await queue->chunk_added.Wait();
    arrived_count += queue->chunks.size();
    uint64_t chunk_bytes = 0;
    for (const Chunk& chunk : queue->chunks)
      chunk_bytes += chunk.buffer.ok() ? chunk.buffer->data.size() : 0;
    auto gather_chunks = [batch, arrived_chunks = std::exchange(queue->chunks, {}),
                          is_last = arrived_count == chunks.size()]() mutable {
      for (const Chunk& chunk : arrived_chunks) GatherChunk(chunk, *batch);
      arrived_chunks.clear();
      for (SelectedBytes& result : batch->results) {
        if (!result.status.ok()) result.data = {};
        if (is_last && !result.download) result.checksum = ComputeChecksum(result.data);
      }
      return true;
    };
    if (chunk_bytes <= kMaxLoopGatherBytes) {
      gather_chunks();
      continue;
    }
    auto job = threads_->Run(rpc_.loop(), std::move(gather_chunks));
    co_await job;
  }
}

SelectedBytes SelectionServer::DescribeChunkRange(const SelectionRead& read) const {
  const std::shared_ptr<Copy> copy = FindCopy(read);
  if (!copy) return {MakeMissingCopyError()};
  const ObjectDescriptor& object = copy->GetDescriptor();
  const uint64_t offset = read.selection.GetObjectOffset(read.begin);
  if (!read.selection.axes.empty() || !read.selection.Validate(object.size).ok() ||
      offset % object.chunk_size != 0 || read.GetSize() % object.chunk_size != 0) {
    return {MakeError(ErrorCode::kInvalidArgument, "{} bytes at offset {} are no chunk range",
                      read.GetSize(), offset)};
  }
  const std::vector<uint64_t> checksums = copy->GetChunkChecksums();
  const auto range =
      std::span(checksums).subspan(offset / object.chunk_size, read.GetSize() / object.chunk_size);
  return {.checksum = CombineChecksums(range, object.chunk_size, read.GetSize()),
          .download = {{rpc_.local_node(), object.id, object.chunk_size}}};
}

std::vector<SelectionServer::Chunk> SelectionServer::PlanChunks(Batch& batch) const {
  std::vector<Chunk> chunks;
  std::map<std::pair<const Copy*, uint32_t>, size_t> chunk_positions;
  batch.results.resize(batch.reads.size());
  for (size_t read_index = 0; read_index < batch.reads.size(); ++read_index) {
    const SelectionRead& read = batch.reads[read_index];
    SelectedBytes& result = batch.results[read_index];
    if (read.is_chunk_range) {
      result = DescribeChunkRange(read);
      continue;
    }
    const std::shared_ptr<Copy> copy = FindCopy(read);
    result.status =
        copy ? read.selection.Validate(copy->GetDescriptor().size) : MakeMissingCopyError();
    if (!result.status.ok()) continue;
    const ObjectDescriptor& object = copy->GetDescriptor();
    for (uint64_t position = read.begin; position < read.end;) {
      const uint32_t index = read.selection.GetObjectOffset(position) / object.chunk_size;
      const uint64_t offset = object.GetChunkOffset(index);
      const uint64_t end =
          std::min(read.end, read.selection.FindPosition(offset + object.chunk_size));
      const auto [entry, is_new] = chunk_positions.try_emplace({copy.get(), index}, chunks.size());
      if (is_new) chunks.push_back({copy, index, offset});
      chunks[entry->second].parts.push_back({read_index, std::exchange(position, end), end});
    }
  }
  return chunks;
}

// The queue ends with its request, so the chunks of a cancelled one return their buffers at once.
void SelectionServer::RequestChunk(Chunk chunk, std::weak_ptr<ChunkQueue> queue) {
  const std::shared_ptr<Copy> copy = std::move(chunk.copy);
  const uint32_t index = chunk.index;
  copy->ReadChunk(index, [&loop = rpc_.loop(), queue = std::move(queue),
                          chunk = std::move(chunk)](Result<ChunkBuffer> buffer) mutable {
    chunk.buffer = std::move(buffer);
    loop.Post([queue, chunk = std::move(chunk)]() mutable {
      const std::shared_ptr<ChunkQueue> live_queue = queue.lock();
      if (!live_queue) return;
      live_queue->chunks.push_back(std::move(chunk));
      live_queue->chunk_added.NotifyAll();
    });
  });
}

void SelectionServer::GatherChunk(const Chunk& chunk, Batch& batch) {
  Status status = chunk.buffer.status();
  for (const Chunk::Part& part : chunk.parts) {
    const SelectionRead& read = batch.reads[part.read_index];
    SelectedBytes& result = batch.results[part.read_index];
    if (!status.ok() || !result.status.ok()) continue;
    result.data.resize(read.GetSize());
    read.selection.GatherBytes(
        part.begin, chunk.buffer->data, chunk.object_offset,
        MutableByteView(result.data).subspan(part.begin - read.begin, part.end - part.begin));
  }
  // Verifying after the gather also detects damage during it.
  if (status.ok() && ComputeChecksum(chunk.buffer->data) != chunk.buffer->checksum) {
    status = MakeError(ErrorCode::kCorruption, "the chunk at offset {} fails its checksum",
                       chunk.object_offset);
  }
  for (const Chunk::Part& part : chunk.parts) {
    Status& read_status = batch.results[part.read_index].status;
    if (read_status.ok()) read_status = status;
  }
}

}  // namespace rostrum
