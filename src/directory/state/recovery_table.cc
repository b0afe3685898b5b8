#include "directory/state/recovery_table.h"

#include <string>

#include "base/errors.h"

namespace rostrum {

void RecoveryTable::SkipUnknownVersions(NameRow& row) const {
  const std::optional<Version> unknown_latest = FindUnknownLatest(row.name(), &row);
  if (!unknown_latest) return;
  NameDetails& details = row.details.GetMutableValue();
  NameRecovery& recovery = details.recovery.GetMutableValue();
  if (header_.is_open || recovery.generation < header_.generation) {
    const VersionRange skipped{row.latest_version + 1, *unknown_latest};
    recovery.skipped_versions.InsertRange(skipped);
    details.rolled_back_versions.InsertRange(skipped);  // They do not count for keep_last.
    row.latest_version = *unknown_latest;
  }
  recovery.generation = header_.generation;
  recovery.is_latest_unknown = !header_.is_open;
}

void RecoveryTable::RecordGeneration(NameRow& row) const {
  if (row.details->recovery->generation == header_.generation) return;
  row.details.GetMutableValue().recovery.GetMutableValue().generation = header_.generation;
}

std::optional<Version> RecoveryTable::FindUnknownLatest(std::string_view name,
                                                        const NameRow* row) const {
  if (header_.generation == RecoveryGeneration{}) return std::nullopt;
  // A deletion has removed whatever the lost entries had put.
  if (GetRecoveryGeneration(map_.GetStream(name).deletion_epoch) >= header_.generation) {
    return std::nullopt;
  }
  if (row == nullptr) return GetGenerationStart<Version>(header_.generation);
  const NameRecovery& recovery = row->details->recovery.GetValue();
  if (recovery.generation == header_.generation) {
    return recovery.is_latest_unknown ? std::optional(row->latest_version + 1) : std::nullopt;
  }
  // An imported name can start in the range of any generation, so the skip is relative.
  return GetGenerationStart<Version>(GetRecoveryGeneration(row->latest_version)) +
         GetGenerationStart<Version>(header_.generation) -
         GetGenerationStart<Version>(recovery.generation);
}

std::optional<Version> RecoveryTable::FindLostLatest(std::string_view name,
                                                     const NameRow* row) const {
  if (const std::optional<Version> version = FindUnknownLatest(name, row)) return version;
  const bool is_skipped = row != nullptr && row->latest_version > 0 &&
                          row->details->recovery->skipped_versions.Contains(row->latest_version);
  return is_skipped ? std::optional(row->latest_version) : std::nullopt;
}

Status RecoveryTable::CheckIsKnown(std::string_view name, const NameRow* row,
                                   const VersionSelector& selector) const {
  if (row != nullptr && selector.step && row->GetSteps().Contains(*selector.step)) return {};
  const bool is_unknown =
      row != nullptr && selector.version && selector.version <= row->latest_version
          ? row->details->recovery->skipped_versions.Contains(*selector.version)
          : FindLostLatest(name, row).has_value();
  if (!is_unknown) return {};
  const std::string selection = selector.step      ? fmt::format("step {}", *selector.step)
                                : selector.version ? fmt::format("version {}", *selector.version)
                                                   : "the latest version";
  return MakeError(ErrorCode::kLost,
                   "{} of name {:?} is lost, if it existed: `rostrum recover` continued its shard "
                   "from a log that may be incomplete, and has {}",
                   selection, name,
                   row == nullptr ? "no version of it"
                                  : fmt::format("version {} as its last", row->latest_version));
}

}  // namespace rostrum
