#include "store/stored_copy.h"

#include "base/checksum.h"
#include "base/errors.h"

namespace rostrum {
namespace {

ChunkBuffer MakeChunkBuffer(std::shared_ptr<ArenaBuffer> memory, uint32_t index,
                            uint64_t checksum) {
  return {memory->GetChunk(index), checksum, memory->GetChunkFileOffset(index), std::move(memory)};
}

std::vector<uint64_t> GetValues(const auto& optional_values) {
  std::vector<uint64_t> values;
  values.reserve(optional_values.size());
  for (const auto& optional_value : optional_values) values.push_back(optional_value.value());
  return values;
}

}  // namespace

StoredCopy::StoredCopy(ObjectDescriptor object, std::shared_ptr<ArenaBuffer> memory,
                       DiskLocation location, std::shared_ptr<ChunkStager> stager)
    : object_(std::move(object)),
      stager_(std::move(stager)),
      memory_(std::move(memory)),
      location_(std::move(location)),
      chunk_checksums_(object_.GetChunkCount()) {}

bool StoredCopy::IsChunkReady(uint32_t index) const {
  const std::scoped_lock lock(mutex_);
  return index < chunk_checksums_.size() && chunk_checksums_[index].has_value();
}

uint64_t StoredCopy::GetReadyBytes() const {
  const std::scoped_lock lock(mutex_);
  return ready_bytes_;
}

std::optional<uint64_t> StoredCopy::GetChecksum() const {
  const std::scoped_lock lock(mutex_);
  return ready_bytes_ == object_.size ? std::optional(checksum_) : std::nullopt;
}

std::shared_ptr<ArenaBuffer> StoredCopy::PinMemory() {
  const std::scoped_lock lock(mutex_);
  return memory_;
}

void StoredCopy::MarkChunkReady(uint32_t index, uint64_t checksum) {
  boost::container::small_vector<ChunkCallback, 2> readers;
  std::unique_ptr<Waiters> completed_waiters;
  {
    const std::scoped_lock lock(mutex_);
    if (!CheckChunk(index).ok() || chunk_checksums_[index]) return;
    chunk_checksums_[index] = checksum;
    ready_bytes_ += object_.GetChunkLength(index);
    while (waiters_ && waiters_->readers.contains(index)) {
      readers.push_back(std::move(waiters_->readers.extract(index).mapped()));
    }
    if (ready_bytes_ == object_.size) {
      checksum_ = chunk_checksums_.size() == 1 ? checksum
                                               : CombineChecksums(GetValues(chunk_checksums_),
                                                                  object_.chunk_size, object_.size);
      completed_waiters = std::move(waiters_);
    }
  }
  for (ChunkCallback& reader : readers) ReadChunk(index, std::move(reader));
  if (!completed_waiters) return;
  for (const auto& on_done : completed_waiters->completion_callbacks) on_done({});
}

void StoredCopy::BeginChunkWrite(uint32_t index, ChunkCallback on_buffer) {
  std::unique_lock lock(mutex_);
  Status status = CheckChunk(index);
  if (status.ok() && chunk_checksums_[index]) {
    status = MakeError(ErrorCode::kAlreadyExists, "chunk {} is ready and immutable", index);
  }
  std::shared_ptr<ArenaBuffer> memory = memory_;
  lock.unlock();
  if (!status.ok()) return on_buffer(std::move(status));
  if (memory) return on_buffer(MakeChunkBuffer(std::move(memory), index, 0));
  stager_->AcquireWriteBuffer(object_.GetChunkLength(index), std::move(on_buffer));
}

void StoredCopy::FinishChunkWrite(uint32_t index, ChunkBuffer buffer) {
  // A copy changes tiers only once it is complete.
  if (IsInMemory() || IsChunkReady(index)) return MarkChunkReady(index, buffer.checksum);
  stager_->WriteChunk(shared_from_this(), index, std::move(buffer));
}

void StoredCopy::ReadChunk(uint32_t index, ChunkCallback on_chunk) {
  std::unique_lock lock(mutex_);
  if (Status status = CheckChunk(index); !status.ok()) {
    lock.unlock();
    return on_chunk(std::move(status));
  }
  const std::optional<uint64_t> checksum = chunk_checksums_[index];
  if (!checksum) {
    GetWaiters().readers.emplace(index, std::move(on_chunk));
    return;
  }
  std::shared_ptr<ArenaBuffer> memory = memory_;
  DiskLocation location = location_;
  lock.unlock();
  if (memory) return on_chunk(MakeChunkBuffer(std::move(memory), index, *checksum));
  stager_->ReadChunk(shared_from_this(), std::move(location), index, std::move(on_chunk));
}

void StoredCopy::NotifyOnCompletion(std::function<void(Status)> on_done) {
  std::unique_lock lock(mutex_);
  const Status failure = waiters_ ? waiters_->failure : Status();
  if (failure.ok() && ready_bytes_ < object_.size) {
    return GetWaiters().completion_callbacks.push_back(std::move(on_done));
  }
  lock.unlock();
  on_done(failure);
}

void StoredCopy::Fail(const Status& error) {
  std::unique_lock lock(mutex_);
  if (ready_bytes_ == object_.size || !GetWaiters().failure.ok()) return;
  const Waiters waiters = std::exchange(*waiters_, {.failure = error});
  lock.unlock();
  for (const auto& [index, on_chunk] : waiters.readers) on_chunk(error);
  for (const auto& on_done : waiters.completion_callbacks) on_done(error);
}

uint64_t StoredCopy::GetChunkChecksum(uint32_t index) const {
  const std::scoped_lock lock(mutex_);
  return chunk_checksums_[index].value();
}

std::vector<uint64_t> StoredCopy::GetChunkChecksums() const {
  const std::scoped_lock lock(mutex_);
  return GetValues(chunk_checksums_);
}

bool StoredCopy::IsInMemory() const {
  const std::scoped_lock lock(mutex_);
  return memory_ != nullptr;
}

bool StoredCopy::IsOnDisk() const {
  const std::scoped_lock lock(mutex_);
  return location_.block != nullptr;
}

DiskLocation StoredCopy::GetDiskLocation() const {
  const std::scoped_lock lock(mutex_);
  return location_;
}

void StoredCopy::SetMemory(std::shared_ptr<ArenaBuffer> memory) {
  const std::scoped_lock lock(mutex_);
  ROSTRUM_CHECK(memory || location_.block);
  memory_.swap(memory);
}

void StoredCopy::SetDiskLocation(DiskLocation location) {
  const std::scoped_lock lock(mutex_);
  ROSTRUM_CHECK(memory_ || location.block);
  std::swap(location_, location);
}

bool StoredCopy::IsMemoryPinned() const {
  const std::scoped_lock lock(mutex_);
  return memory_.use_count() > 1;
}

StoredCopy::Waiters& StoredCopy::GetWaiters() {
  if (!waiters_) waiters_ = std::make_unique<Waiters>();
  return *waiters_;
}

Status StoredCopy::CheckChunk(uint32_t index) const {
  if (index >= chunk_checksums_.size()) {
    return MakeError(ErrorCode::kInvalidArgument, "chunk index {} is not below the chunk count {}",
                     index, chunk_checksums_.size());
  }
  return waiters_ ? waiters_->failure : Status();
}

}  // namespace rostrum
