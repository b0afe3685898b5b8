#include "support/test_objects.h"

#include <cstring>

#include "base/checksum.h"
#include "base/errors.h"
#include "store/copy_completion.h"

namespace rostrum {
namespace {

using ChunkMethod = void (Copy::*)(uint32_t, Copy::ChunkCallback);

Task<Result<ChunkBuffer>> AwaitChunk(EventLoop& loop, Copy& copy, ChunkMethod method,
                                     uint32_t index) {
  const Future<Result<ChunkBuffer>> future(loop);
  (copy.*method)(index, [future](Result<ChunkBuffer> chunk) { future.SetValue(std::move(chunk)); });
  return AwaitValue(future);
}

}  // namespace

ObjectDescriptor MakeTestObject(uint64_t number, uint64_t size, std::string name) {
  return {{.origin = 1, .counter = number}, std::move(name), size, ChooseChunkSize(size)};
}

Bytes MakeTestContents(const ObjectDescriptor& object) {
  Bytes contents(AlignUp(object.size, sizeof(uint64_t)));
  for (uint64_t offset = 0; offset < contents.size(); offset += sizeof(uint64_t)) {
    const uint64_t word = MixBits(hash_value(object.id) + offset);
    std::memcpy(&contents[offset], &word, sizeof(word));
  }
  contents.resize(object.size);
  return contents;
}

Task<Result<std::shared_ptr<Copy>>> StoreTestObject(EventLoop& loop, Store& store,
                                                    ObjectDescriptor object, CopyPurpose purpose) {
  const Bytes contents = MakeTestContents(object);
  if (object.IsInline()) {
    co_return co_await store.CreateInlineCopy(object, contents, purpose, loop.GetTime());
  }
  const auto copy = co_await store.CreateCopy(object, purpose, loop.GetTime());
  ROSTRUM_CO_RETURN_IF_ERROR(copy);
  for (uint32_t index = 0; index < object.GetChunkCount(); ++index) {
    Result<ChunkBuffer> chunk = co_await AwaitChunk(loop, **copy, &Copy::BeginChunkWrite, index);
    ROSTRUM_CO_RETURN_IF_ERROR(chunk);
    std::memcpy(chunk->data.data(), &contents[object.GetChunkOffset(index)], chunk->data.size());
    chunk->checksum = ComputeChecksum(chunk->data);
    (*copy)->FinishChunkWrite(index, std::move(*chunk));
  }
  ROSTRUM_CO_RETURN_IF_ERROR(co_await AwaitCompletion(loop, *copy, kNoDeadline));
  co_return copy;
}

Task<Result<Bytes>> ReadAllChunks(EventLoop& loop, std::shared_ptr<Copy> copy) {
  if (!copy) co_return Status(ErrorCode::kNotFound, "the store has no copy");
  Bytes contents;
  for (uint32_t index = 0; index < copy->GetDescriptor().GetChunkCount(); ++index) {
    const Result<ChunkBuffer> chunk = co_await AwaitChunk(loop, *copy, &Copy::ReadChunk, index);
    ROSTRUM_CO_RETURN_IF_ERROR(chunk);
    contents.insert(contents.end(), chunk->data.begin(), chunk->data.end());
  }
  co_return contents;
}

}  // namespace rostrum
