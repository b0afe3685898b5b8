// The rows of a Catalog. Snapshots store them, so only append to their fields.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/string.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "directory/state/event_sequence_set.h"
#include "directory/state/number_history.h"
#include "directory/state/replica_policy.h"
#include "directory/state/retained_sequences.h"
#include "directory/state/sequence_steps.h"
#include "directory/state/snapshot_table.h"
#include "directory/state/sparse_field.h"
#include "directory/state/step_history.h"
#include "protocol/recovery_generation.h"
#include "protocol/run_record.h"
#include "protocol/version_set.h"

namespace rostrum {

enum class NameId : uint32_t {};
enum class VersionId : uint32_t {};

// See RecoveryTable.
struct NameRecovery {
  RecoveryGeneration generation{};  // Of the shard, at the name's last put.
  bool is_latest_unknown = false;   // That put was an uncommitted entry of the surviving log.
  VersionSet skipped_versions;
};

// The retired versions within `versions`.
struct RetiredRange {
  VersionRange versions;
  int64_t max_step = 0;
  Duration min_commit_time{};
};

// The part of a NameRow that a name without consumers does not need.
struct NameDetails {
  boost::container::flat_map<std::string, VersionSet, std::less<>> acknowledgements;  // By group.
  // The live versions that a group has acknowledged as lost, and so has not consumed.
  std::map<Version, std::set<std::string>> lost_acknowledgements;
  // The newest deletion of the stream that was unfinished when the name was added, if there was
  // one.
  Epoch previous_deletion_epoch{};
  bool is_detached = false;  // The row only names one detached version, and is not indexed.
  // Those above the lowest live version, at least. They do not count as newer versions.
  VersionSet rolled_back_versions;
  Revision record_revision = 0;  // Of the stream's RunRecord, at the name's last put with a step.
  SparseField<EventSequenceSet> event_sequences;
  // The origins of imported versions, by the last version that has each. A later put takes a new
  // origin, because the exported space may have used its version number too.
  boost::container::flat_map<Version, uint64_t> imported_origins;
  SparseField<NameRecovery> recovery;
  // The versions with a step that retired above the lowest live one, and were not rolled back.
  // Sorted by their last version.
  std::vector<RetiredRange> retired_ranges;
  SparseField<SequenceSteps> sequence_steps;
  SparseField<NumberHistory> valid_steps;  // See NameRow::GetValidSteps.
  SparseField<OldSteps> old_steps;         // Of NameRow::steps.
  SparseField<OldSteps> old_valid_steps;
  SparseField<RetainedSequences> retained_sequences;
  // Only an acknowledgement or a retirement of the numbers that a recovery skipped has added the
  // name, so it may never have been put. Patterns omit it.
  bool is_unconfirmed = false;
  RunId recurring_run = 0;  // The latest run in which the name has put more than one step.
};

// What a shard remembers about a name until its stream is deleted.
struct NameRow {
  boost::container::string text;  // Has 22 characters in 24 bytes; std::string has 15 in 32.
  Version latest_version = 0;
  uint64_t min_put_timestamp = 0;  // Exclusive: the highest that PutHistory has evicted.
  NumberHistory sequences;
  NumberHistory steps;
  SparseField<NameDetails> details;
  uint64_t origin = 0;  // See name_origin.h.
  // ReclaimedNames::Header::reclaim_count when the row was added, so it differs from that of a
  // reclaimed row with the same id.
  uint32_t reclaim_count = 0;
  // Of the shard's map at the name's first put into an undeclared stream, or 0.
  Epoch creation_epoch{};

  std::string_view name() const { return {text.data(), text.size()}; }
  // Returns the highest version that was not rolled back and has `newer_count` such versions above
  // it, or 0.
  Version FindVersionFromEnd(uint64_t newer_count) const;
  StepHistory GetSteps() const { return {steps, details->old_steps.GetValue()}; }
  // Omits the steps that were rolled back before the name's last put.
  StepHistory GetValidSteps() const {
    if (details->valid_steps.size() == 0) return GetSteps();
    return {details->valid_steps.GetValue(), details->old_valid_steps.GetValue()};
  }
  const VersionSet& GetAcknowledgements(std::string_view group) const;
  uint64_t GetOrigin(Version version) const;
  bool HasConsumed(const std::string& group, Version version) const;
};

enum class StepState : uint8_t {
  kAbsent,
  kCurrent,
  kSuperseded,  // A higher version, live or retired, has the same step.
};

struct StoredSequence {
  uint64_t number = 0;
  SequenceSource source;
};

// A live version. This struct is most of a shard's memory, so it is free of padding.
struct VersionRow {
  ObjectId object;
  Version version = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;
  Duration commit_time{};
  int64_t step = 0;
  NameId name{};
  StepState step_state = StepState::kAbsent;
  PayloadKind kind = PayloadKind::kBytes;
  uint8_t chunk_size_log2 = 0;
  bool is_lost = false;
  SparseField<std::string> attributes;
  ReplicaList replicas;
  SparseField<StoredSequence> sequence;  // A rollback of the version forgets it.
  Epoch probe_epoch{};                   // Of the MarkLostCommand that last set `is_lost`.

  // True if `is_lost`, and no listed holder can have returned since it was probed. Otherwise the
  // version is unavailable until the holder offers its copy, or is probed again.
  bool IsLossCurrent(const ClusterMap& map) const;
};

using NameTable = SnapshotTable<NameId, NameRow>;
using VersionTable = SnapshotTable<VersionId, VersionRow>;

}  // namespace rostrum
