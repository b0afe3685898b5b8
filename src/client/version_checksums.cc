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
  const std::lock_guard lock(mutex_);
  if (recent_checksums_.size() == kMinRememberedVersionCount) {
    older_checksums_ = std::exchange(recent_checksums_, {});
  }
  recent_checksums_[HashVersion(info.name, info.version)] = fingerprint;
}

InputChecksums VersionChecksums::FindInputChecksums(const Lineage& lineage) const {
  const std::lock_guard lock(mutex_);
  InputChecksums checksums;
  for (const auto& [name, version] : lineage.inputs) {
    const uint64_t key = HashVersion(name, version);
    const ChecksumMap& map = recent_checksums_.contains(key) ? recent_checksums_ : older_checksums_;
    checksums.push_back(map.contains(key) ? std::optional(map.at(key)) : std::nullopt);
  }
  return checksums;
}

}  // namespace rostrum::client
