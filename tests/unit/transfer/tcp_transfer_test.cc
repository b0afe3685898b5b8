#include "transfer/tcp_transfer.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/checksum.h"
#include "base/errors.h"
#include "client/connection/bulk_connection.h"
#include "protocol/replica_messages.h"
#include "support/loopback_node.h"
#include "support/simulated_disk.h"
#include "support/test_objects.h"

namespace rostrum {
namespace {

constexpr Duration kSilenceTimeout = std::chrono::milliseconds(800);

class TransferNode : public LoopbackNode {
 public:
  explicit TransferNode(std::string name, uint64_t ram_bytes = 64 * kMiB,
                        const TcpTransferOptions& options = {.max_thread_count = 4,
                                                             .silence_timeout = kSilenceTimeout})
      : LoopbackNode(std::move(name)),
        store_(*Store::Open(GetRpc().loop(), {.ram_bytes = ram_bytes, .disk_bytes = 256 * kMiB},
                            disk_.Open(GetRpc().loop()))),
        transfer_(TcpTransfer::Create(network(), *store_, options)) {
    handlers_.Register<VerifyCopyNotice>([this](VerifyCopyNotice notice) {
      // Each path reports the damage that it sees.
      if (!std::exchange(has_notice_, true)) reported_object_.set_value(notice.object);
    });
    const Status status = network().Start({.on_bulk_connection = [this](FileDescriptor socket) {
      transfer_->AcceptConnection(std::move(socket));
    }});
    ROSTRUM_CHECK(status.ok());
  }
  ~TransferNode() { Stop(); }

  TransferCounters GetCounters() {
    return RunOnLoop([this] { return transfer_->GetCounters(); });
  }
  void UseRelay(const LoopbackNode& relay) {
    AddPeer(relay);
    RunOnLoop([&] { transfer_->SetRelayLister([id = relay.GetId()] { return std::vector{id}; }); });
  }
  ObjectId WaitForVerifyNotice() { return reported_object_.get_future().get(); }

  void CreateCopy(const ObjectDescriptor& object) {
    ASSERT_TRUE(
        StartTask(store_->CreateCopy(object, CopyPurpose::kPut, MakeTestDeadline())).get().ok());
  }
  void RemoveCopy(const ObjectDescriptor& object) {
    RunOnLoop([&] { store_->RemoveCopy(object.id); });
  }
  std::weak_ptr<Copy> FindCopy(const ObjectDescriptor& object) {
    return store_->FindCopy(object.id);
  }
  void StoreObject(const ObjectDescriptor& object) {
    ASSERT_TRUE(
        StartTask(StoreTestObject(GetRpc().loop(), *store_, object, CopyPurpose::kPut)).get().ok());
  }
  void WriteChunks(const ObjectDescriptor& object, uint32_t first_index, uint32_t end_index) {
    const Bytes contents = MakeTestContents(object);
    const std::shared_ptr<Copy> copy = store_->FindCopy(object.id);
    for (uint32_t i = first_index; i < end_index; ++i) {
      const MutableByteView chunk = copy->PinMemory()->GetChunk(i);
      std::copy_n(&contents[object.GetChunkOffset(i)], chunk.size(), chunk.begin());
      copy->MarkChunkReady(i, ComputeChecksum(chunk));
    }
  }
  void CorruptChunk(const ObjectDescriptor& object, uint32_t index) {
    store_->FindCopy(object.id)->PinMemory()->GetChunk(index)[0] ^= std::byte{1};
  }

  std::future<Status> StartFetch(const ObjectDescriptor& object,
                                 const std::vector<const LoopbackNode*>& sources,
                                 FetchOptions options = {}) {
    if (!store_->FindCopy(object.id)) CreateCopy(object);
    for (const LoopbackNode* source : sources) {
      AddPeer(*source);
      options.sources.push_back(source->GetId());
    }
    return StartTask(transfer_->Fetch(store_->FindCopy(object.id), options));
  }

  bool HasIntactCopy(const ObjectDescriptor& object) {
    const std::shared_ptr<Copy> copy = store_->FindCopy(object.id);
    const Bytes expected = MakeTestContents(object);
    return copy->GetChecksum() == ComputeChecksum(expected) &&
           *StartTask(ReadAllChunks(GetRpc().loop(), copy)).get() == expected;
  }

 private:
  SimulatedDisk disk_;
  std::unique_ptr<Store> store_;
  std::unique_ptr<TcpTransfer> transfer_;
  std::promise<ObjectId> reported_object_;
  bool has_notice_ = false;
  RpcHandlers handlers_{GetRpc().dispatcher()};
};

class TcpTransferTest : public testing::Test {
 protected:
  static Status IgnoreStall(Duration /*stall_time*/) { return {}; }

  std::unique_ptr<BulkConnection> ConnectClient() {
    return *BulkConnection::Connect(source_.GetContact(), kTestToken, MakeTestDeadline());
  }

  const ObjectDescriptor object_ = MakeTestObject(1, 9 * kMiB + 5);
  const uint32_t chunk_count_ = object_.GetChunkCount();
  TransferNode source_{"source"};
  TransferNode second_source_{"second_source"};
  TransferNode target_{"target"};
};

TEST_F(TcpTransferTest, SendsEachByteOnce) {
  source_.StoreObject(object_);
  ASSERT_TRUE(target_.StartFetch(object_, {&source_}).get().ok());
  EXPECT_TRUE(target_.HasIntactCopy(object_));
  EXPECT_EQ(source_.GetCounters().sent_bytes, object_.size);
  EXPECT_EQ(target_.GetCounters().received_bytes, object_.size);
}

TEST_F(TcpTransferTest, PooledConnectionsDoNotKeepTheCopyOfTheirSource) {
  TransferNode source("holder", 64 * kMiB,
                      {.max_thread_count = 4, .silence_timeout = std::chrono::hours(1)});
  TransferNode target("reader", 64 * kMiB,
                      {.max_thread_count = 4, .silence_timeout = std::chrono::hours(1)});
  for (const ObjectDescriptor& object : {object_, MakeTestObject(2, kMiB)}) {
    source.StoreObject(object);
    const std::weak_ptr<Copy> copy = source.FindCopy(object);
    ASSERT_TRUE(target.StartFetch(object, {&source}).get().ok());
    source.RemoveCopy(object);
    const TimePoint deadline = MakeTestDeadline();
    while (!copy.expired() && Clock::now() < deadline) std::this_thread::yield();
    EXPECT_TRUE(copy.expired());
  }
}

TEST_F(TcpTransferTest, RelayWaitsForAWriterThatPausesBeyondTheSilenceTimeout) {
  source_.CreateCopy(object_);
  source_.WriteChunks(object_, 0, 3);
  auto relay_fetch = second_source_.StartFetch(object_, {&source_});
  auto target_fetch = target_.StartFetch(object_, {&second_source_});
  EXPECT_EQ(target_fetch.wait_for(kSilenceTimeout * 3 / 2), std::future_status::timeout);
  source_.WriteChunks(object_, 3, chunk_count_);
  EXPECT_TRUE(relay_fetch.get().ok());
  EXPECT_TRUE(target_fetch.get().ok());
  EXPECT_TRUE(target_.HasIntactCopy(object_));
}

TEST_F(TcpTransferTest, ObjectDoesNotQueueBehindAnUnfinishedOne) {
  source_.CreateCopy(object_);
  const auto unfinished = target_.StartFetch(object_, {&source_});
  const ObjectDescriptor other = MakeTestObject(2, kMiB);
  source_.StoreObject(other);
  EXPECT_TRUE(target_.StartFetch(other, {&source_}).get().ok());
}

TEST_F(TcpTransferTest, ReplacesASilentSourceAndOneWithoutACopy) {
  const LoopbackNode never_started("silent");
  source_.StoreObject(object_);
  EXPECT_EQ(target_.StartFetch(object_, {&second_source_}).get().code(), ErrorCode::kNotFound);
  ASSERT_TRUE(target_.StartFetch(object_, {&never_started, &second_source_, &source_}).get().ok());
  EXPECT_TRUE(target_.HasIntactCopy(object_));
}

TEST_F(TcpTransferTest, ReportsAndReplacesACorruptSource) {
  source_.StoreObject(object_);
  second_source_.StoreObject(object_);
  source_.CorruptChunk(object_, chunk_count_ / 2);
  ASSERT_TRUE(target_.StartFetch(object_, {&source_, &second_source_}).get().ok());
  EXPECT_TRUE(target_.HasIntactCopy(object_));
  EXPECT_EQ(source_.WaitForVerifyNotice(), object_.id);
}

TEST_F(TcpTransferTest, DamagedChunkDoesNotEndItsConnection) {
  source_.StoreObject(object_);
  source_.CorruptChunk(object_, 1);
  // A background fetch has one connection.
  const FetchOptions options{.traffic_class = TrafficClass::kBackground};
  EXPECT_EQ(target_.StartFetch(object_, {&source_}, options).get().code(), ErrorCode::kCorruption);
  EXPECT_EQ(ListMissingChunks(*target_.FindCopy(object_).lock(), {}), std::vector<uint32_t>{1});
  EXPECT_EQ(source_.WaitForVerifyNotice(), object_.id);
}

TEST_F(TcpTransferTest, DoesNotWaitForTheIncompleteCopyOfAFormerHolder) {
  source_.CreateCopy(object_);
  target_.AddPeer(source_);
  EXPECT_EQ(target_.StartFetch(object_, {}, {.holders = {source_.GetId()}}).get().code(),
            ErrorCode::kNotFound);
}

TEST_F(TcpTransferTest, FailsWhenTheSourceRemovesAnIncompleteCopy) {
  source_.CreateCopy(object_);
  auto fetch = target_.StartFetch(object_, {&source_});
  source_.RemoveCopy(object_);
  EXPECT_FALSE(fetch.get().ok());
}

TEST_F(TcpTransferTest, FetchContinuesAfterCancelledAndPartialOnes) {
  source_.StoreObject(object_);
  ASSERT_TRUE(target_.StartFetch(object_, {&source_}, {.chunk_indexes = {7, 2}}).get().ok());
  EXPECT_EQ(target_.GetCounters().received_bytes, 2 * object_.chunk_size);
  for (int i = 0; i < 20; ++i) {
    target_.StartFetch(object_, {&source_});
    target_.CancelTasks();
  }
  ASSERT_TRUE(target_.StartFetch(object_, {&source_}).get().ok());
  EXPECT_TRUE(target_.HasIntactCopy(object_));
}

TEST_F(TcpTransferTest, HolderKeepsARemovedCopyForAReadThatHasBegun) {
  source_.StoreObject(object_);
  // The chunks that the silent holder has taken are requested long after the others.
  const LoopbackNode never_started("silent");
  target_.AddPeer(never_started);
  target_.AddPeer(source_);
  auto fetch =
      target_.StartFetch(object_, {}, {.holders = {never_started.GetId(), source_.GetId()}});
  while (target_.GetCounters().received_bytes == 0) std::this_thread::yield();
  source_.RemoveCopy(object_);
  EXPECT_TRUE(fetch.get().ok());
  EXPECT_TRUE(target_.HasIntactCopy(object_));
}

TEST_F(TcpTransferTest, DetourBypassesACutPathThroughARelayWithoutACopy) {
  TransferNode relay("relay", 4 * kMiB);
  relay.AddPeer(source_);
  target_.UseRelay(relay);
  // To the target, the source has the address of a listener that never answers.
  const LoopbackNode never_started("source");
  for (uint64_t number = 1; number <= 2; ++number) {
    const ObjectDescriptor object = MakeTestObject(number, object_.size);
    source_.StoreObject(object);
    ASSERT_TRUE(target_.StartFetch(object, {&never_started}).get().ok());
    EXPECT_TRUE(target_.HasIntactCopy(object));
  }
  EXPECT_GT(relay.GetCounters().relayed_bytes, object_.size);
}

TEST_F(TcpTransferTest, DetourFailsForAnUnknownSourceAndForACorruptChunk) {
  target_.UseRelay(second_source_);
  source_.StoreObject(object_);
  source_.CorruptChunk(object_, chunk_count_ / 2);
  const LoopbackNode never_started("source");
  EXPECT_FALSE(target_.StartFetch(object_, {&never_started}).get().ok());
  EXPECT_EQ(second_source_.GetCounters().relayed_bytes, 0);
  second_source_.AddPeer(source_);
  EXPECT_FALSE(target_.StartFetch(object_, {&never_started}).get().ok());
}

TEST_F(TcpTransferTest, ReplacesThePooledConnectionsOfARestartedSource) {
  for (uint64_t number = 1; number <= 2; ++number) {
    const ObjectDescriptor object = MakeTestObject(number, object_.size);
    TransferNode restarting("restarting");
    restarting.StoreObject(object);
    EXPECT_TRUE(target_.StartFetch(object, {&restarting}).get().ok());
  }
}

TEST_F(TcpTransferTest, StreamsThroughTheDiskOfANodeWithLessRam) {
  source_.StoreObject(object_);
  TransferNode small("small", 4 * kMiB);
  auto relay_fetch = small.StartFetch(object_, {&source_});
  EXPECT_TRUE(target_.StartFetch(object_, {&small}).get().ok());
  EXPECT_TRUE(relay_fetch.get().ok());
  EXPECT_TRUE(target_.HasIntactCopy(object_));
}

TEST_F(TcpTransferTest, RepairReceivesChunksInPartsFromRamAndFromDisk) {
  source_.StoreObject(object_);
  TransferNode small("small", 4 * kMiB);
  for (const auto& [holder, receiver] : {std::pair(&source_, &small), {&small, &target_}}) {
    receiver->AddPeer(*holder);
    const FetchOptions options{.traffic_class = TrafficClass::kBackground,
                               .holders = {holder->GetId()}};
    ASSERT_TRUE(receiver->StartFetch(object_, {}, options).get().ok());
  }
  EXPECT_TRUE(target_.HasIntactCopy(object_));
}

TEST_F(TcpTransferTest, ClientUploadsAndThenDownloadsThroughARemoval) {
  source_.CreateCopy(object_);
  const auto client = ConnectClient();
  const auto get_chunk = [this](Bytes& contents, uint32_t index) {
    return std::span(contents).subspan(object_.GetChunkOffset(index),
                                       object_.GetChunkLength(index));
  };
  Bytes contents = MakeTestContents(object_);
  for (uint32_t i = 0; i < chunk_count_; ++i) {
    const ByteView chunk = get_chunk(contents, i);
    ASSERT_TRUE(client->UploadChunk(object_, i, chunk, ComputeChecksum(chunk), IgnoreStall).ok());
  }
  ASSERT_EQ(*client->FinishUpload(IgnoreStall), std::vector<uint32_t>());
  EXPECT_TRUE(source_.HasIntactCopy(object_));

  Bytes downloaded(object_.size);
  const BulkConnection::ChunkReceiver receiver{
      .get_buffer = [&](uint32_t index) { return get_chunk(downloaded, index); },
      .on_verified =
          [&](uint32_t /*index*/, uint64_t /*checksum*/) {
            source_.RemoveCopy(object_);
            return Status();
          }};
  ASSERT_TRUE(client->DownloadChunks(object_, 0, chunk_count_, receiver, IgnoreStall).ok());
  EXPECT_TRUE(downloaded == contents);
  EXPECT_EQ(client->DownloadChunks(object_, 0, 1, receiver, IgnoreStall).code(),
            ErrorCode::kNotFound);
}

TEST_F(TcpTransferTest, RefusesUploadsWithAWrongChecksumIndexOrLength) {
  source_.CreateCopy(object_);
  const auto client = ConnectClient();
  const auto upload_chunk = [&](uint32_t index, size_t size, uint64_t checksum_error) {
    const Bytes chunk(size);
    std::ignore = client->UploadChunk(object_, index, chunk,
                                      ComputeChecksum(chunk) ^ checksum_error, IgnoreStall);
    return client->FinishUpload(IgnoreStall);
  };
  const std::shared_ptr<Copy> copy = source_.FindCopy(object_).lock();
  EXPECT_EQ(*upload_chunk(1, object_.chunk_size, 1), std::vector<uint32_t>{1});
  EXPECT_EQ(upload_chunk(chunk_count_, object_.chunk_size, 0).code(), ErrorCode::kCorruption);
  EXPECT_EQ(upload_chunk(1, object_.chunk_size + 1, 0).code(), ErrorCode::kCorruption);
  EXPECT_FALSE(copy->IsChunkReady(1));
  EXPECT_EQ(*upload_chunk(1, object_.chunk_size, 0), std::vector<uint32_t>());
  EXPECT_TRUE(copy->IsChunkReady(1));
}

TEST_F(TcpTransferTest, UploadFailsBeforeItsEndIfTheCopyIsGone) {
  const auto client = ConnectClient();
  const Bytes chunk(object_.chunk_size);
  const uint64_t checksum = ComputeChecksum(chunk);
  uint64_t sent_bytes = 0;
  while (client->UploadChunk(object_, 0, chunk, checksum, IgnoreStall).ok()) {
    sent_bytes += chunk.size();
    ASSERT_LT(sent_bytes, kGiB);  // Far more than the sockets' buffers.
  }
}

TEST_F(TcpTransferTest, EverySendMethodDeliversConcurrentObjects) {
  uint64_t object_number = 100;
  for (const SendMethod method :
       {SendMethod::kCopy, SendMethod::kSendfile, SendMethod::kZeroCopy}) {
    TransferNode sender(
        "sender", 64 * kMiB,
        {.max_thread_count = 4, .silence_timeout = kSilenceTimeout, .send_method = method});
    TransferNode receiver("receiver");
    const std::array objects = {MakeTestObject(++object_number, 9 * kMiB + 1),
                                MakeTestObject(++object_number, 9 * kMiB)};
    for (const ObjectDescriptor& object : objects) sender.StoreObject(object);
    std::array fetches = {receiver.StartFetch(objects[0], {&sender}),
                          receiver.StartFetch(objects[1], {&sender})};
    for (std::future<Status>& fetch : fetches) EXPECT_TRUE(fetch.get().ok());
    for (const ObjectDescriptor& object : objects) EXPECT_TRUE(receiver.HasIntactCopy(object));
  }
}

}  // namespace
}  // namespace rostrum
