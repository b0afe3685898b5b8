#include "transfer/chunk_writer.h"

#include <algorithm>

#include "base/errors.h"
#include "base/future.h"

namespace rostrum {

ChunkWriter::Lock::~Lock() {
  if (!is_held_) return;
  const std::lock_guard lock(writer_.mutex_);
  writer_.locked_chunks_.erase(key_);
}

Task<> ChunkWriter::Lock::Acquire(EventLoop& loop) {
  constexpr Duration kRetryInterval = std::chrono::milliseconds(1);
  while (!TryAcquire()) co_await Sleep(loop, kRetryInterval);
}

bool ChunkWriter::Lock::TryAcquire() {
  const std::lock_guard lock(writer_.mutex_);
  is_held_ = writer_.locked_chunks_.insert(key_).second;
  return is_held_;
}

Task<Status> ChunkWriter::StoreChunk(EventLoop& loop, Copy& copy, uint32_t index,
                                     VerifiedChunk chunk) {
  Lock lock(*this, copy, index);
  co_await lock.Acquire(loop);
  const Future<Result<ChunkBuffer>> future(loop);
  copy.BeginChunkWrite(index, [&loop, future](Result<ChunkBuffer> buffer) {
    loop.Post(
        [future, buffer = std::move(buffer)]() mutable { future.SetValue(std::move(buffer)); });
  });
  co_await future.Wait();
  if (copy.IsChunkReady(index)) co_return Status();
  Result<ChunkBuffer> buffer = std::move(future.GetValue());
  ROSTRUM_CO_RETURN_IF_ERROR(buffer);
  std::ranges::copy(chunk.data, buffer->data.begin());
  buffer->checksum = chunk.checksum;
  copy.FinishChunkWrite(index, std::move(*buffer));
  co_return Status();
}

}  // namespace rostrum
