#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <mutex>

#include "protocol/records.h"

namespace rostrum::client {

// The checksums of the versions that a client has most recently read or put. Thread-safe.
class VersionChecksums {
 public:
  void RecordVersion(const VersionInfo& info);
  InputChecksums FindInputChecksums(const Lineage& lineage) const;

 private:
  // By a hash of the name and version. A collision only makes an output take replicas.
  using ChecksumMap = boost::unordered_flat_map<uint64_t, uint64_t>;

  mutable std::mutex mutex_;
  ChecksumMap recent_checksums_;
  ChecksumMap older_checksums_;
};

}  // namespace rostrum::client
