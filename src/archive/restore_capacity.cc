#include "archive/restore_capacity.h"

#include <algorithm>
#include <cmath>

#include "base/errors.h"
#include "base/units.h"
#include "protocol/cut_messages.h"
#include "protocol/usable_capacity.h"

namespace rostrum {
namespace {

ReplicaBytes SumReplicas(std::span<const ArchiveManifest> streams, uint32_t tolerated_failures) {
  ReplicaBytes replicas;
  for (const ArchiveManifest& stream : streams) {
    const StreamOptions& options = stream.stream.options;
    const uint64_t replica_count = options.tolerated_failures.value_or(tolerated_failures) + 1;
    for (const ArchivedName& name : stream.names) {
      for (const ArchivedVersion& version : name.versions)
        replicas.AddReplicas(replica_count * version.size, options.durability);
      replicas.replica_count += replica_count * name.versions.size();
    }
  }
  return replicas;
}

// The puts that drain a full space can exceed its limits slightly, and repair allows for that.
bool Fits(uint64_t required, uint64_t limit) { return required <= GetRepairableLimit(limit); }

// Returns the `node_capacity` with which a single stream could have put `required`.
uint64_t ScaleCapacity(uint64_t node_capacity, uint64_t required, uint64_t limit) {
  const double factor = static_cast<double>(required) /
                        static_cast<double>(std::max<uint64_t>(GetStreamLimit(limit), 1));
  return static_cast<uint64_t>(std::ceil(factor * static_cast<double>(node_capacity)));
}

}  // namespace

Status CheckRestoreCapacity(std::span<const ArchiveManifest> streams, const SpaceStatus& status) {
  ReplicaBytes required = SumReplicas(streams, status.tolerated_failures);
  if (required.replica_count == 0) return {};
  ReplicaBytes limit;
  NodeCapacity largest;
  for (const NodeStatus& node : status.nodes) {
    if (node.entry.state != NodeState::kUp) continue;
    if (!node.is_ready) return {};  // Its limits are unknown.
    const NodeUsage& usage = node.usage;
    required.total += usage.capacity.used_bytes;
    required.replica_count += usage.capacity.used_copy_count;
    limit.total += usage.capacity.limit_bytes;
    limit.durable += usage.capacity.durable_limit_bytes;
    limit.replica_count += usage.capacity.limit_copy_count;
    largest = {std::max(largest.ram_bytes, usage.ram_capacity_bytes),
               std::max(largest.disk_bytes, usage.disk_capacity_bytes),
               std::max(largest.max_copy_count, usage.max_copy_count)};
  }
  const bool do_bytes_fit = Fits(required.total, limit.total);
  if (!do_bytes_fit || !Fits(required.durable, limit.durable)) {
    const uint64_t disk_bytes =
        std::max(ScaleCapacity(GetNodeCapacityBytes(largest.ram_bytes, largest.disk_bytes),
                               required.total, limit.total),
                 ScaleCapacity(largest.disk_bytes, required.durable, limit.durable));
    return MakeError(ErrorCode::kBackpressure,
                     "the space would hold {} of {}replicas, but its nodes take {} and keep the "
                     "rest for repair; it needs --disk={}MB on each node, or more nodes",
                     FormatSize(do_bytes_fit ? required.durable : required.total),
                     do_bytes_fit ? "durable " : "",
                     FormatSize(do_bytes_fit ? limit.durable : limit.total),
                     DivideRoundingUp(disk_bytes, 1'000'000));
  }
  if (Fits(required.replica_count, limit.replica_count)) return {};
  return MakeError(
      ErrorCode::kBackpressure,
      "the space would hold {} replicas, but its nodes take {} and keep the rest for repair; it "
      "needs --max-copies={} on each node, or more nodes",
      required.replica_count, limit.replica_count,
      ScaleCapacity(largest.max_copy_count, required.replica_count, limit.replica_count));
}

}  // namespace rostrum
