#pragma once

#include <gmock/gmock.h>

#include "store/store.h"
#include "support/simulated_disk.h"
#include "support/simulated_loop.h"
#include "support/test_objects.h"

namespace rostrum {

// A Store on a simulated loop and disk.
class StoreFixture : public testing::Test {
 protected:
  using ObjectList = std::vector<ObjectDescriptor>;

  StoreFixture() { RestartStore(); }

  void RestartStore() {
    store_.reset();
    store_ = *Store::Open(loop_, options_, disk_.Open(loop_));
  }

  // Stores a new object, and lets the disk catch up.
  Result<ObjectDescriptor> PutObject(uint64_t size, const std::string& name = "stream/0",
                                     CopyPurpose purpose = CopyPurpose::kPut) {
    const ObjectDescriptor object = MakeTestObject(++object_count_, size, name);
    ROSTRUM_RETURN_IF_ERROR(loop_.RunTask(StoreTestObject(loop_, *store_, object, purpose)));
    store_->MarkUnconsumed(*FindCopy(object));
    loop_.RunFor(std::chrono::milliseconds(50));
    return object;
  }

  // Stores up to `max_count` objects, until the store refuses one.
  ObjectList PutObjects(uint64_t size, size_t max_count = SIZE_MAX,
                        const std::string& name = "stream/0") {
    ObjectList objects;
    while (objects.size() < max_count) {
      const Result<ObjectDescriptor> object = PutObject(size, name);
      if (!object.ok()) break;
      objects.push_back(*object);
    }
    return objects;
  }

  void RemoveObjects(const ObjectList& objects) {
    for (const ObjectDescriptor& object : objects) store_->RemoveCopy(object.id);
    loop_.RunFor(std::chrono::seconds(1));
  }

  std::shared_ptr<Copy> FindCopy(const ObjectDescriptor& object) const {
    return store_->FindCopy(object.id);
  }

  bool IsInMemory(const ObjectDescriptor& object) const {
    return FindCopy(object)->PinMemory() != nullptr;
  }

  Result<Bytes> ReadObject(const ObjectDescriptor& object) {
    return loop_.RunTask(ReadAllChunks(loop_, FindCopy(object)));
  }

  void ExpectIntact(const ObjectList& objects) {
    for (const ObjectDescriptor& object : objects) {
      const Result<Bytes> contents = ReadObject(object);
      ASSERT_TRUE(contents.ok() && *contents == MakeTestContents(object))
          << "object " << object.id.counter << ": " << contents.status().message();
    }
  }

  Result<std::shared_ptr<ArenaBuffer>> LoadObject(const ObjectDescriptor& object,
                                                  CopyPurpose purpose = CopyPurpose::kRead) {
    return loop_.RunTask(store_->LoadCopy(FindCopy(object), purpose, loop_.GetTime()));
  }

  Status SyncObject(const ObjectDescriptor& object) {
    return loop_.RunTask(store_->SyncCopy(FindCopy(object)));
  }

  Status VerifyObject(const ObjectDescriptor& object) {
    return loop_.RunTask(
        store_->VerifyCopy(FindCopy(object), {.min_header_check_time = kNoDeadline}));
  }

  SimulatedLoop loop_;
  SimulatedDisk disk_;
  StoreOptions options_{.ram_bytes = 8 * kMiB, .disk_bytes = 32 * kMiB};
  std::unique_ptr<Store> store_;
  uint64_t object_count_ = 0;
};

}  // namespace rostrum
