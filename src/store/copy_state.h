#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <optional>

#include "base/future.h"
#include "rostrum/status.h"

namespace rostrum {

// What it takes to free a copy's RAM.
enum class Residency : uint8_t {
  kNone,     // It has none, or is not in the store.
  kFilling,  // An incomplete replica.
  kDirty,    // A replica that has to be written to disk first.
  kWriting,  // A replica with reserved disk space, which is being written.
  kMoving,   // A dirty replica that is being moved to another node.
  kClean,    // A replica that is also on disk.
  kCache,
};
inline constexpr size_t kResidencyCount = 7;

struct NameBacklog;

// The store's bookkeeping for one copy. Only the store's loop uses it. The list hook links a
// replica into its backlog, and a cache copy into the expiry order.
struct CopyState : boost::intrusive::list_base_hook<> {
  TimePoint arrival_time;
  TimePoint access_time;
  NameBacklog* backlog = nullptr;  // Set until the consumer that the replica waits for has read it.
  std::optional<Future<Status>> disk_operation;  // The write or load in progress.
  uint32_t set_index = 0;                        // Its index among the copies of its residency.
  uint32_t read_count = 0;                       // By this node's clients, since the last prefetch.
  uint8_t missing_replica_count = 0;             // See CopyOptions.
  Residency residency = Residency::kNone;
  // Its removal lowers the ReserveUsage of these resources.
  bool releases_bytes : 1 = false;
  bool releases_disk_bytes : 1 = false;
  bool releases_copy_count : 1 = false;
  bool is_in_store = false;
  bool is_cache = false;
  bool is_standby = false;  // No reader on this node is expected.
  bool is_moving = false;
  bool is_durable = false;  // It has to stay synced to disk.
  bool is_sync_requested = false;
  bool requires_durability = false;  // The sync was not only requested by a flush.
  bool is_incoming = false;
  bool is_recovered = false;         // An earlier process wrote it, and may have synced it.
  bool is_verified_by_scan = false;  // See VerificationScope::accepts_scan.
};

// This node's unconsumed replicas of one name, in order of their commits.
struct NameBacklog {
  boost::intrusive::list<CopyState> copies;
  TimePoint progress_time;  // When the first copy became the first.
};

}  // namespace rostrum
