#include "transfer/chunk_writer.h"

#include "base/errors.h"
#include "base/scope_exit.h"
#include "transfer/transfer_threads.h"

namespace rostrum {

Task<Status> ChunkWriter::ReceiveChunk(BulkStream& stream, const BulkHeader& header, Copy& copy,
                                       Status& chunk_error) {
  constexpr Duration kLockRetryInterval = std::chrono::milliseconds(1);
  const uint32_t index = header.chunk_index;
  const ChunkKey key(&copy, index);
  while (!TryLockChunk(key)) co_await Sleep(stream.loop(), kLockRetryInterval);
  const ScopeExit unlock_chunk([&] { UnlockChunk(key); });
  // Readers may already see a ready chunk, so it is never written again.
  if (copy.IsChunkReady(index)) co_return co_await stream.DiscardPayload(header.payload_size);

  const Future<Result<ChunkBuffer>> future(stream.loop());
  copy.BeginChunkWrite(index, MakeThreadSafeSetter(stream.loop(), future));
  co_await future.Wait();
  Result<ChunkBuffer> buffer = std::move(future.GetValue());
  if (!buffer.ok()) {
    if (!copy.IsChunkReady(index)) chunk_error = buffer.status();
    co_return co_await stream.DiscardPayload(header.payload_size);
  }

  const Result<uint64_t> checksum =
      co_await stream.ReceivePayload(buffer->data, ChooseStoreMode(copy.GetDescriptor().size));
  ROSTRUM_CO_RETURN_IF_ERROR(checksum);
  received_bytes_ += header.payload_size;
  chunk_error = VerifyChunkChecksum(header, *checksum);
  if (chunk_error.ok()) {
    buffer->checksum = *checksum;
    copy.FinishChunkWrite(index, std::move(*buffer));
  }
  co_return Status();
}

bool ChunkWriter::TryLockChunk(ChunkKey key) {
  const std::lock_guard lock(mutex_);
  return locked_chunks_.insert(key).second;
}

void ChunkWriter::UnlockChunk(ChunkKey key) {
  const std::lock_guard lock(mutex_);
  locked_chunks_.erase(key);
}

}  // namespace rostrum
