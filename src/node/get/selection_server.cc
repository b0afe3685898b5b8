#include "node/get/selection_server.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/errors.h"
#include "base/host.h"

namespace rostrum {
namespace {

// Verifying this much takes less time than waking a thread and being woken by it.
constexpr uint64_t kMaxLoopGatherBytes = 256 * kKiB;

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
};

// A chunk that a read touches, and the positions of the read that it contains.
struct SelectionServer::Chunk {
  size_t read_index;
  uint64_t object_offset;
  uint64_t begin;
  uint64_t end;
  Result<ChunkBuffer> buffer = Status();
};

struct SelectionServer::ChunkQueue {
  explicit ChunkQueue(EventLoop& loop) : chunk_added(loop) {}

  std::vector<Chunk> chunks;
  Notifier chunk_added;
};

std::shared_ptr<Copy> SelectionServer::FindCopy(const SelectionRead& read) const {
  std::shared_ptr<Copy> copy = store_.FindCopy(read.object);
  if (!copy) copy = leases_.FindCopy(read.object);
  return copy && copy->GetChecksum() == read.object_checksum ? copy : nullptr;
}

Task<std::vector<SelectedBytes>> SelectionServer::ReadSelections(std::vector<SelectionRead> reads) {
  constexpr size_t kMaxThreadCount = 4;
  if (!threads_) {
    threads_.emplace("rostrum-gather", std::min<size_t>(kMaxThreadCount, GetUsableCoreCount()));
  }
  const auto queue = std::make_shared<ChunkQueue>(rpc_.loop());
  const auto batch = std::make_shared<Batch>();
  batch->results.resize(reads.size());
  batch->reads = std::move(reads);
  size_t pending_count = 0;
  for (size_t index = 0; index < batch->reads.size(); ++index) {
    if (batch->reads[index].is_chunk_range) {
      batch->results[index] = DescribeChunkRange(batch->reads[index]);
      continue;
    }
    const Result<size_t> chunk_count = RequestChunks(batch->reads[index], index, queue);
    batch->results[index].status = chunk_count.status();
    if (chunk_count.ok()) pending_count += *chunk_count;
  }

  // Chunks from disk share few staging buffers, so each job takes those that have arrived.
  while (pending_count > 0) {
    while (queue->chunks.empty()) co_await queue->chunk_added.Wait();
    pending_count -= queue->chunks.size();
    uint64_t chunk_bytes = 0;
    for (const Chunk& chunk : queue->chunks)
      chunk_bytes += chunk.buffer.ok() ? chunk.buffer->data.size() : 0;
    auto gather_chunks = [batch, chunks = std::exchange(queue->chunks, {}),
                          is_last = pending_count == 0]() mutable {
      for (const Chunk& chunk : chunks) GatherChunk(chunk, *batch);
      chunks.clear();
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
  for (size_t index = 0; index < batch->reads.size(); ++index) {
    if (batch->reads[index].prefers_download) outbox_.OfferDownload(batch->results[index]);
    if (batch->results[index].status.code() != ErrorCode::kCorruption) continue;
    rpc_.Send(rpc_.local_node(), VerifyCopyNotice{batch->reads[index].object});
  }
  co_return std::move(batch->results);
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

Result<size_t> SelectionServer::RequestChunks(const SelectionRead& read, size_t read_index,
                                              const std::shared_ptr<ChunkQueue>& queue) {
  const std::shared_ptr<Copy> copy = FindCopy(read);
  if (!copy) return MakeMissingCopyError();
  const ObjectDescriptor& object = copy->GetDescriptor();
  ROSTRUM_RETURN_IF_ERROR(read.selection.Validate(object.size));

  size_t chunk_count = 0;
  for (uint64_t position = read.begin; position < read.end; ++chunk_count) {
    const uint32_t index = read.selection.GetObjectOffset(position) / object.chunk_size;
    const uint64_t offset = object.GetChunkOffset(index);
    const uint64_t end =
        std::min(read.end, read.selection.FindPosition(offset + object.chunk_size));
    copy->ReadChunk(index,
                    [&loop = rpc_.loop(), queue, chunk = Chunk{read_index, offset, position, end}](
                        Result<ChunkBuffer> buffer) mutable {
                      chunk.buffer = std::move(buffer);
                      loop.Post([queue, chunk = std::move(chunk)]() mutable {
                        queue->chunks.push_back(std::move(chunk));
                        queue->chunk_added.NotifyAll();
                      });
                    });
    position = end;
  }
  return chunk_count;
}

void SelectionServer::GatherChunk(const Chunk& chunk, Batch& batch) {
  const SelectionRead& read = batch.reads[chunk.read_index];
  SelectedBytes& result = batch.results[chunk.read_index];
  if (result.status.ok()) result.status = chunk.buffer.status();
  if (!result.status.ok()) return;

  result.data.resize(read.GetSize());
  read.selection.GatherBytes(
      chunk.begin, chunk.buffer->data, chunk.object_offset,
      MutableByteView(result.data).subspan(chunk.begin - read.begin, chunk.end - chunk.begin));
  // Verifying after the gather also detects damage during it.
  if (ComputeChecksum(chunk.buffer->data) != chunk.buffer->checksum) {
    result.status = MakeError(ErrorCode::kCorruption, "the chunk at offset {} fails its checksum",
                              chunk.object_offset);
  }
}

}  // namespace rostrum
