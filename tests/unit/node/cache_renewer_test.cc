// The cache copies of batched reads, with whole nodes in simulated time.
#include "node/get/cache_renewer.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "protocol/batch_session_messages.h"
#include "support/simulated_session.h"

namespace rostrum {
namespace {

class CacheRenewerTest : public testing::Test {
 protected:
  static constexpr Duration kTimeout = std::chrono::seconds(10);
  static constexpr Duration kExpiryTime = std::chrono::seconds(11);

  void SetUp() override {
    ASSERT_TRUE(space_.Initialize().ok());
    writer_.emplace(loop_, space_.hosts()[0]);
    reader_.emplace(loop_, space_.hosts()[1]);
    ASSERT_TRUE(loop_.RunTask(writer_->SendHello()).ok());
    ASSERT_TRUE(loop_.RunTask(reader_->SendHello()).ok());
    GetReaderStore().SetUsableShares({.bytes = 0});
  }

  Store& GetReaderStore() { return *reader_->host().process->store; }
  uint64_t GetReaderRamBytes() { return GetReaderStore().GetUsage().ram_used_bytes; }

  void PutObject(const std::string& name, uint64_t size) {
    const session::PutHeader header{{ClientId{1}, ++put_count_}, name, size};
    const Bytes data(size);
    const auto reply =
        size <= kMaxInlineBytes
            ? loop_.RunTask(writer_->Call(
                  session::PutInlineRequest{header, data, ComputeChecksum(data), kTimeout},
                  kTimeout))
            : loop_.RunTask(
                  writer_->Call(loop_.RunTask(writer_->WriteObject({header, kTimeout})), kTimeout));
    ASSERT_TRUE(reply.ok() && reply->info);
  }

  // Returns the objects of "sample/0" and so on, of which the reader's node has no replica.
  std::vector<ObjectId> PutAndReadObjects(size_t count, uint64_t size) {
    session::GetManyRequest request{.timeout = kTimeout};
    while (request.keys.size() < count) {
      request.keys.push_back({fmt::format("sample/{}", request.keys.size())});
      PutObject(request.keys.back().name, size);
    }
    SimulatedSession session(loop_, reader_->host());  // Its end releases the pins.
    EXPECT_TRUE(loop_.RunTask(session.SendHello()).ok());
    const auto reply = loop_.RunTask(session.Call(request, kTimeout));
    std::vector<ObjectId> objects;
    for (const auto& entry : reply->entries) objects.push_back(entry.object.value().object.id);
    return objects;
  }

  size_t CountCopies(const std::vector<ObjectId>& objects) {
    return std::ranges::count_if(
        objects, [this](ObjectId object) { return GetReaderStore().FindCopy(object) != nullptr; });
  }

  SimulatedLoop loop_;
  SimulatedSpace space_{loop_,
                        {.node_count = 4,
                         .rack_count = 4,
                         .store = {.ram_bytes = 16 * kMiB, .disk_bytes = 256 * kMiB}}};
  std::optional<SimulatedSession> writer_;
  std::optional<SimulatedSession> reader_;
  uint64_t put_count_ = 0;
};

TEST_F(CacheRenewerTest, KeepsCopiesUntilTheReaderHasBeenIdleForMinutes) {
  std::vector<ObjectId> objects = PutAndReadObjects(10, 4 * kKiB);
  std::ranges::copy(PutAndReadObjects(3, 100 * kKiB), std::back_inserter(objects));
  loop_.RunFor(CacheRenewer::kIdleTimeout - kExpiryTime);
  EXPECT_EQ(CountCopies(objects), 13);
  loop_.RunFor(2 * kExpiryTime);
  EXPECT_EQ(CountCopies(objects), 0);
}

TEST_F(CacheRenewerTest, LetsOnlyTheCopiesOfRetiredVersionsExpire) {
  const std::vector<ObjectId> objects = PutAndReadObjects(4, 4 * kKiB);
  const auto retire_version = [&](const std::string& name) {
    const session::RetireRequest request{.name = name, .version = 1, .timeout = kTimeout};
    ASSERT_TRUE(loop_.RunTask(writer_->Call(request, kTimeout)).ok());
  };
  retire_version("sample/1");
  retire_version("sample/2");
  loop_.RunFor(std::chrono::minutes(2));
  EXPECT_EQ(CountCopies({objects[0], objects[3]}), 2);
  EXPECT_EQ(CountCopies(objects), 2);

  retire_version("sample/0");
  retire_version("sample/3");
  loop_.RunFor(kExpiryTime);
  EXPECT_EQ(GetReaderRamBytes(), 0);
}

TEST_F(CacheRenewerTest, RenewsNothingInAnArenaThatIsNearlyFull) {
  const std::vector<ObjectId> objects = PutAndReadObjects(4, 4 * kKiB);
  for (int batch_count = 0; batch_count < 13; ++batch_count) PutAndReadObjects(2, 512 * kKiB);
  ASSERT_GT(GetReaderRamBytes(), 12 * kMiB);
  loop_.RunFor(2 * kExpiryTime);
  EXPECT_EQ(CountCopies(objects), 0);
}

}  // namespace
}  // namespace rostrum
