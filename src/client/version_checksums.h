#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <mutex>
#include <optional>

#include "protocol/records.h"

namespace rostrum::client {

// The checksums of the versions that a client has most recently read or put. Thread-safe.
class VersionChecksums {
 public:
  void RecordVersion(const VersionInfo& info);
  InputChecksums FindInputChecksums(const Lineage& lineage) const;

 private:
  // By a hash of the name and version. A collision only makes an output take replicas. The value is
  // empty once a key has had two fingerprints, since an output can stem from either version.
  using ChecksumMap = boost::unordered_flat_map<uint64_t, std::optional<uint64_t>>;

  // Returns null for an unknown key.
  const std::optional<uint64_t>* FindFingerprint(uint64_t key) const;

  mutable std::mutex mutex_;
  ChecksumMap recent_checksums_;
  ChecksumMap older_checksums_;
};

}  // namespace rostrum::client
