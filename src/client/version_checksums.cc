#include "client/version_checksums.h"

#include <functional>
#include <string_view>
#include <utility>

#include "base/hash.h"
#include "protocol/input_identity.h"

namespace rostrum::client {
namespace {

constexpr size_t kMinRememberedVersionCount = 16384;

uint64_t HashVersion(std::string_view name, Version version) {
  return MixBits(std::hash<std::string_view>()(name) + MixBits(version));
}

}  // namespace

void VersionChecksums::RecordVersion(const VersionInfo& info) {
  const uint64_t fingerprint = GetInputIdentity(info).ComputeFingerprint();
  const uint64_t key = HashVersion(info.name, info.version);
  const std::lock_guard lock(mutex_);
  const std::optional<uint64_t>* previous = FindFingerprint(key);
  const bool is_ambiguous = previous != nullptr && *previous != fingerprint;
  if (recent_checksums_.size() == kMinRememberedVersionCount) {
    older_checksums_ = std::exchange(recent_checksums_, {});
  }
  recent_checksums_[key] = is_ambiguous ? std::nullopt : std::optional(fingerprint);
}

const std::optional<uint64_t>* VersionChecksums::FindFingerprint(uint64_t key) const {
  for (const ChecksumMap* map : {&recent_checksums_, &older_checksums_}) {
    if (const auto entry = map->find(key); entry != map->end()) return &entry->second;
  }
  return nullptr;
}

InputChecksums VersionChecksums::FindInputChecksums(const Lineage& lineage) const {
  const std::lock_guard lock(mutex_);
  InputChecksums checksums;
  for (const auto& [name, version] : lineage.inputs) {
    const std::optional<uint64_t>* fingerprint = FindFingerprint(HashVersion(name, version));
    checksums.push_back(fingerprint == nullptr ? std::nullopt : *fingerprint);
  }
  return checksums;
}

}  // namespace rostrum::client
