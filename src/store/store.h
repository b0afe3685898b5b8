#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>

#include "base/event_loop.h"
#include "base/task.h"
#include "protocol/admin_messages.h"
#include "protocol/replica_messages.h"
#include "store/copy.h"

namespace rostrum {

// Why a copy is created. It selects the capacity reserve and the initial eviction priority.
enum class CopyPurpose : uint8_t {
  kPut,       // The first copy of a put, or a standby replica of it.
  kDelivery,  // A replica of a put that a subscriber on this node will read.
  kRepair,
  kRead,      // Cache for a waiting reader.
  kPrefetch,  // Cache for a reader that has not asked yet.
};

struct StoreOptions {
  uint64_t ram_bytes = 0;
  uint64_t disk_bytes = 0;
  std::filesystem::path directory;
};

// A node's copies, keyed by ObjectId, in the RAM arena and on the local disk. It runs on the data
// plane's loop. The store evicts unreferenced cache copies by itself, and never deletes another.
class Store {
 public:
  static Result<std::unique_ptr<Store>> Open(EventLoop& loop, const StoreOptions& options);
  virtual ~Store() = default;

  // Reserves capacity for the whole object, in RAM if possible and otherwise on disk; cache copies
  // are in RAM only. Fails with kBackpressure if there is none by `deadline`, which may be in the
  // past, and with kAlreadyExists if the store has a copy of the object.
  virtual Task<Result<std::shared_ptr<Copy>>> CreateCopy(ObjectDescriptor object,
                                                         CopyPurpose purpose,
                                                         TimePoint deadline) = 0;
  // CreateCopy for an inline object. Returns a complete copy.
  virtual Task<Result<std::shared_ptr<Copy>>> CreateInlineCopy(ObjectDescriptor object, Bytes data,
                                                               CopyPurpose purpose,
                                                               TimePoint deadline) = 0;

  // Returns a complete or incomplete copy, or null. Thread-safe.
  virtual std::shared_ptr<Copy> FindCopy(ObjectId object) const = 0;
  virtual void RemoveCopy(ObjectId object) = 0;

  // Returns the bytes of a complete inline copy, from either tier.
  virtual Task<Result<Bytes>> ReadInlineCopy(std::shared_ptr<Copy> copy) = 0;
  // Pins a complete copy in RAM, after reading it from disk if necessary. Fails with kBackpressure
  // if there is no RAM by `deadline`, or at once if the object exceeds the arena.
  virtual Task<Result<std::shared_ptr<ArenaBuffer>>> LoadCopy(std::shared_ptr<Copy> copy,
                                                              CopyPurpose purpose,
                                                              TimePoint deadline) = 0;

  virtual int GetArenaDescriptor() const = 0;
  virtual LoadReport GetLoad() const = 0;
  // Sets the RAM and disk fields.
  virtual NodeUsage GetUsage() const = 0;
};

}  // namespace rostrum
