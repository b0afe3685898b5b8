// Value types that describe streams and versions.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#define ROSTRUM_EXPORT __attribute__((visibility("default")))

namespace rostrum {

using Duration = std::chrono::nanoseconds;

// The directory numbers a name's versions 1, 2, 3, ... at commit.
using Version = uint64_t;

// A stream's runs are numbered 1, 2, 3, ..., and the numbers continue after its deletion. Versions
// that were put without a run form run 0.
using RunId = uint64_t;

// One attempt of the stage that writes a stream.
struct Run {
  RunId id = 0;
  std::optional<int64_t> step;     // The step to resume from. It has no value at a first start.
  std::vector<std::string> names;  // Those that have `step`, in natural order: "a/2" before "a/10".
};

// What BeginRun does if the newest complete step is lost, but its holders may still have it: they
// are silent, or cannot read their copies.
enum class LossPolicy : uint8_t {
  kFail,    // Fails with kLost, and names the holders.
  kWait,    // Waits until they return or are removed. Fails with kUnavailable at the timeout.
  kAccept,  // Skips the step, which then retires.
};

struct BeginRunOptions {
  LossPolicy loss_policy = LossPolicy::kFail;
  // If it is set and is not the current run, the call fails with kFenced and has no effect.
  std::optional<RunId> previous_run;
  // For a writer that does not resume from its own output, such as the ADIOS2 engine. The run then
  // follows the newest complete step or this one, whichever is lower, even if that step is consumed
  // or lost. Only the higher steps retire. Below the first complete step, it is a first start.
  std::optional<int64_t> max_kept_step;
};

// A stream's current run.
struct RunStatus {
  RunId id = 0;
  std::optional<int64_t> step;  // As in Run.
  uint64_t name_count = 0;
  uint64_t rollback_count = 0;                  // Of all runs. Their versions have retired.
  RunId next_id = 1;                            // Of the run that would replace this one.
  std::optional<int64_t> newest_complete_step;  // Of all runs. It may have retired.
};

enum class Durability : uint8_t {
  kMemory,  // Replicas may be in RAM when the put is acknowledged.
  kDisk,    // Replicas are synced to disk before the put is acknowledged.
};

// A version retires once every declared retention condition allows it. With no declared
// condition, the stream keeps every version.
struct StreamOptions {
  std::vector<std::string> until_consumed;     // Groups that must acknowledge the version.
  std::optional<uint64_t> keep_last;           // Number of newest versions to keep for each name.
  std::optional<Duration> min_age;             // Since the version's commit.
  std::optional<uint32_t> tolerated_failures;  // Defaults to the space's setting.
  Durability durability = Durability::kMemory;
  // A quota on the total size of the live versions. A put beyond it gets backpressure.
  std::optional<uint64_t> max_bytes;
  // A version stays until this many newer steps are complete and have been found readable.
  std::optional<uint64_t> keep_steps;

  bool operator==(const StreamOptions&) const = default;
};

// Changes to StreamOptions. An empty outer optional leaves the option unchanged, and an empty
// inner optional removes the condition.
struct StreamUpdate {
  std::optional<std::vector<std::string>> until_consumed;
  std::optional<std::optional<uint64_t>> keep_last;
  std::optional<std::optional<Duration>> min_age;
  std::optional<std::optional<uint32_t>> tolerated_failures;
  std::optional<Durability> durability;
  std::optional<std::optional<uint64_t>> max_bytes;
  std::optional<std::optional<uint64_t>> keep_steps;

  // These two change `until_consumed` and keep its other groups.
  std::vector<std::string> add_groups;
  std::vector<std::string> remove_groups;
  // Allows an update that lets retained versions retire: see Client::UpdateStream.
  bool force = false;
};

struct StreamInfo {
  StreamOptions options;
  bool is_closed = false;
};

// One name of one incarnation of a stream, as one group reads it.
struct SequenceSource {
  uint64_t id = 0;      // 0 for an integer sequence.
  uint64_t origin = 0;  // VersionInfo::origin of the name.

  bool operator==(const SequenceSource&) const = default;
};

// Commits at most once per name. A name's integer sequences must increase; the sequences of events
// commit in any order.
struct Sequence {
  // NOLINTNEXTLINE(google-explicit-constructor): an integer is a sequence.
  Sequence(uint64_t integer = 0) : number(integer) {}
  Sequence(SequenceSource input, Version version) : number(version), source(input) {}

  uint64_t number;
  SequenceSource source;

  bool operator==(const Sequence&) const = default;
};

// Selects one version of a name. At most one field may be set; none selects the latest.
struct VersionSelector {
  std::optional<Version> version;
  std::optional<int64_t> step;        // The highest version with this step.
  std::optional<Version> newer_than;  // The latest version, if it is higher than this one.
};

struct VersionKey {
  std::string name;
  VersionSelector selector;
};

// The holder of one replica.
struct ReplicaInfo {
  std::string node;
  std::string rack;  // Empty if the node has no rack label.
};

struct VersionReference {
  std::string name;
  Version version = 0;
};

// How a version was computed, so that it can be computed again.
struct Lineage {
  std::string recipe;
  std::vector<VersionReference> inputs;
  std::string parameters;  // A JSON object, or empty.
};

// The consecutive phases of a put's last attempt, as its node has measured them.
struct PutTimings {
  Duration reserve{};    // Waiting for capacity, quota and the replicas' nodes.
  Duration write{};      // The client's copying. The replication runs meanwhile.
  Duration order{};      // Waiting for the client's earlier puts of the name.
  Duration replicate{};  // The rest of the transfers, and their syncs.
  Duration commit{};     // The shard's decision.
};

// Describes a committed version.
struct VersionInfo {
  std::string name;
  Version version = 0;
  std::optional<int64_t> step;
  uint64_t size = 0;
  uint64_t checksum = 0;   // CRC-64/XZ of the stored bytes.
  std::string attributes;  // A JSON object, or empty.
  std::vector<ReplicaInfo> replicas;
  std::optional<Lineage> lineage;
  bool relies_on_lineage = false;  // The lineage presently takes the role of further replicas.
  RunId run = 0;
  // Distinguishes the name from its uses before a deletion of its stream, and survives an import.
  // The result of a put does not have it.
  uint64_t origin = 0;
  std::optional<PutTimings> timings;  // Only the result of a put has them.
};

enum class StartPosition : uint8_t {
  kEarliest,  // Version 1, or for a group its lowest unacknowledged version.
  kLatest,    // Each name's latest version at the time of the Subscribe call.
};

enum class EventKind : uint8_t {
  kData,        // One version, with its object.
  kRetired,     // A range of versions that retired before their delivery.
  kLost,        // A range of versions whose holders have all failed.
  kRollback,    // The stream's steps above the event's step were abandoned.
  kIncomplete,  // With complete_steps, a version whose step will never be complete.
};

}  // namespace rostrum
