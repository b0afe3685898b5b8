#include "transfer/chunk_receiver.h"

#include "base/errors.h"
#include "transfer/transfer_threads.h"

namespace rostrum {

Task<Status> ReceiveChunkIntoCopy(TransferResources& resources, BulkSocket& connection,
                                  const BulkHeader& header, Copy& copy, Status& chunk_error) {
  const uint32_t index = header.chunk_index;
  ChunkWriter::Lock lock(resources.writer, copy, index);
  co_await lock.Acquire(connection.loop());
  // Readers may already see a ready chunk, so it is never written again.
  if (copy.IsChunkReady(index)) co_return co_await connection.DiscardPayload(header.payload_size);

  const Future<Result<ChunkBuffer>> future(connection.loop());
  copy.BeginChunkWrite(index, MakeThreadSafeSetter(connection.loop(), future));
  co_await future.Wait();
  Result<ChunkBuffer> buffer = std::move(future.GetValue());
  if (!buffer.ok()) {
    if (!copy.IsChunkReady(index)) chunk_error = buffer.status();
    co_return co_await connection.DiscardPayload(header.payload_size);
  }

  const Result<uint64_t> checksum =
      co_await connection.ReceivePayload(buffer->data, ChooseStoreMode(copy.GetDescriptor().size));
  ROSTRUM_CO_RETURN_IF_ERROR(checksum);
  resources.received_bytes += header.payload_size;
  chunk_error = VerifyChunkChecksum(header, *checksum);
  if (chunk_error.ok()) {
    buffer->checksum = *checksum;
    copy.FinishChunkWrite(index, std::move(*buffer));
  }
  co_return Status();
}

}  // namespace rostrum
