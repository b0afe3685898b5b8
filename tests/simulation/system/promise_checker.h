#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <string>

#include "protocol/records.h"

namespace rostrum::simulation {

// The stream "memory" keeps versions until they are retired explicitly, "disk" is durable and has
// `keep_last`, and "queue" keeps versions until kGroup has acknowledged them.
inline constexpr std::array kNames{"memory/0", "memory/1", "disk/0",
                                   "disk/1",   "queue/0",  "queue/1"};
inline constexpr uint64_t kKeepLast = 4;
inline constexpr const char* kGroup = "analysis";

// What a fault does to the copies on a node, from least to most severe.
enum class Damage : uint8_t { kUnreachable, kMemoryLost, kDiskLost };

// Checks P1 to P5, I2 and I5 from what clients send and receive, and from the injected faults.
// It sees no state of any node. Violations fail the current test.
class PromiseChecker {
 public:
  struct Put {
    int64_t number = 0;  // Also its step.
    ObjectDescriptor object;
    uint64_t checksum = 0;
    Version min_version = 0;
    Version version = 0;  // 0 until any client sees it.
    bool was_refused = false;
    bool may_be_lost = false;
  };

  explicit PromiseChecker(uint32_t tolerated_failures) : tolerated_failures_(tolerated_failures) {}

  Put& BeginPut(const std::string& name, uint64_t size);
  static void RecordRefusal(Put& put);
  // Checks a version from any reply or event. `contents` is null if the bytes were not read.
  void CheckVersion(const VersionInfo& info, const Bytes* contents);
  // Checks the outcome of a get that began when `known_version` was the highest that any had seen.
  void CheckGetError(const std::string& name, std::optional<Version> version, Version known_version,
                     const Status& error);
  void CheckRetired(const std::string& name, Version version);
  void CheckLost(const std::string& name, std::optional<Version> version);

  // Call it before sending a request that can retire the version.
  void AllowRetirement(const std::string& name, Version version);
  void RecordFault(const std::string& rack, Damage damage);
  // Failures no longer count as concurrent with later ones.
  void RecordRepair() { damage_by_rack_.clear(); }

  Version GetKnownVersion(const std::string& name) { return names_[name].known_version; }
  bool IsRetirable(const std::string& name, Version version) {
    return names_[name].retirable_versions.contains(version);
  }

 private:
  struct Name {
    Version known_version = 0;
    std::map<Version, Put*> puts;
    std::set<Version> retirable_versions;
  };

  bool ExceedsTolerance(Damage damage) const;
  bool CanLoseCopies(const Put& put) const;
  // The highest version that can exist, given the puts whose outcome is not known.
  Version GetMaxVersion(const std::string& name);

  uint32_t tolerated_failures_;
  std::deque<Put> puts_;
  std::map<std::string, Name> names_;
  std::map<std::string, Damage> damage_by_rack_;
};

}  // namespace rostrum::simulation
