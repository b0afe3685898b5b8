#include "node/get/selection_outbox.h"

#include <mutex>

#include "store/copy.h"

namespace rostrum {
namespace {

// A complete copy of one chunk, which gives its memory to the first reader.
class SingleUseCopy final : public Copy {
 public:
  SingleUseCopy(ObjectId id, std::shared_ptr<Bytes> data, uint64_t checksum)
      : object_(DescribeDownload(id, data->size())), checksum_(checksum), data_(std::move(data)) {}

  const ObjectDescriptor& GetDescriptor() const override { return object_; }
  bool IsChunkReady(uint32_t index) const override { return index == 0; }
  uint64_t GetReadyBytes() const override { return object_.size; }
  std::optional<uint64_t> GetChecksum() const override { return checksum_; }
  std::vector<uint64_t> GetChunkChecksums() const override { return {checksum_}; }
  std::shared_ptr<ArenaBuffer> PinMemory() override { return nullptr; }
  void MarkChunkReady(uint32_t /*index*/, uint64_t /*checksum*/) override {}
  void BeginChunkWrite(uint32_t /*index*/, ChunkCallback on_buffer) override {
    on_buffer(Status(ErrorCode::kAlreadyExists, "the chunk is ready and immutable"));
  }
  void FinishChunkWrite(uint32_t /*index*/, ChunkBuffer /*buffer*/) override {}
  void NotifyOnCompletion(std::function<void(Status)> on_done) override { on_done({}); }

  void ReadChunk(uint32_t /*index*/, ChunkCallback on_chunk) override {
    std::unique_lock lock(mutex_);
    const std::shared_ptr<Bytes> data = std::move(data_);
    lock.unlock();
    if (!data) return on_chunk(Status(ErrorCode::kNotFound, "the selection has been downloaded"));
    on_chunk(ChunkBuffer{.data = *data, .checksum = checksum_, .pin = data});
  }

 private:
  const ObjectDescriptor object_;
  const uint64_t checksum_;
  std::mutex mutex_;
  std::shared_ptr<Bytes> data_;
};

}  // namespace

void SelectionOutbox::OfferDownload(SelectedBytes& result, const ReadBudget::Lease& lease) {
  constexpr size_t kMaxEntryCount = 100'000;
  const uint64_t size = result.data.size();
  if (size == 0 || size > kMaxChunkBytes || entries_.size() == kMaxEntryCount) return;
  if (last_id_.counter == 0) last_id_.origin = loop_.GenerateRandom();
  ++last_id_.counter;
  std::shared_ptr<Bytes> data(new Bytes(std::exchange(result.data, {})),
                              [lease = lease](const Bytes* bytes) mutable {
                                lease.reset();
                                delete bytes;
                              });
  const auto copy = std::make_shared<SingleUseCopy>(last_id_, std::move(data), result.checksum);
  entries_.push_back(
      {transfer_.RegisterRead(copy), loop_.MakeDeadline(view_.settings().failure_timeout)});
  result.download = {view_.local_node(), last_id_};
  if (expiry_.GetTaskCount() == 0) expiry_.Spawn(ExpireEntries());
}

Task<> SelectionOutbox::ExpireEntries() {
  while (!entries_.empty()) {
    co_await Sleep(loop_, loop_.GetTimeUntil(entries_.front().expiry_time));
    while (!entries_.empty() && loop_.HasPassed(entries_.front().expiry_time)) entries_.pop_front();
  }
}

}  // namespace rostrum
