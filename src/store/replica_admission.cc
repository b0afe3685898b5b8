#include "store/replica_admission.h"

#include <algorithm>

#include "base/errors.h"
#include "base/units.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

uint64_t ApplyShare(double share, uint64_t capacity) {
  return static_cast<uint64_t>(share * static_cast<double>(capacity));
}

// A copy that is synced alone takes a header and whole sectors.
uint64_t EstimateDiskLength(const StreamHolding& holding) {
  return holding.byte_count + holding.copy_count * 2 * kSectorBytes;
}

// `size` is what one replica takes of the resource, of which the stream has `stream_used`.
ResourceRequest MakeResourceRequest(const CopyOptions& options, uint64_t size,
                                    uint64_t stream_used) {
  const uint64_t replica_count =
      IsRepairPurpose(options.purpose) ? 1 : 1 + options.missing_replica_count;
  return {.purpose = options.purpose,
          .size = replica_count * size,
          .granularity = size,
          .replaced_size = options.replaced_bytes,
          .extra_reserve = size * std::min(options.run_reserve_count, stream_used / size)};
}

std::string DescribeUsage(const ResourceState& state, const auto& format_amount) {
  if (state.missing == 0) return format_amount(state.used);
  return fmt::format("{} (and keeps {} for its share of the space, since it has joined)",
                     format_amount(state.used - state.missing), format_amount(state.missing));
}

}  // namespace

bool ReplicaAdmission::SetSpaceDemand(SpaceDemand demand) {
  const ResourceState bytes = GetByteState({}, CopyPurpose::kRepair);
  const ResourceState disk_bytes = GetDiskState({}, /*length=*/0, CopyPurpose::kRepair);
  const ResourceState copy_count = GetCopyCountState({}, CopyPurpose::kRepair);
  UsageFloors& floors = floors_ ? *floors_ : floors_.emplace();
  // How much a block exceeds its object depends on how many are synced together. A durable replica
  // that is not written yet would count without it.
  const StreamHolding durable = table_.durable_charged();
  if (durable.copy_count > 0 &&
      GetUnwrittenBytes() <= table_.charged().byte_count - durable.byte_count) {
    floors.block_overhead =
        SubtractSaturating(disk_bytes.used, durable.byte_count) / durable.copy_count;
  }
  const auto get_bytes = [](std::string_view /*name*/, const StreamDemand& stream) {
    return stream.mean_footprint;
  };
  const auto get_length = [&](std::string_view name, const StreamDemand& stream) {
    return IsDurable(name) ? stream.mean_footprint + floors.block_overhead : 0;
  };
  const auto get_count = [](std::string_view /*name*/, const StreamDemand& /*stream*/) {
    return uint64_t{1};
  };
  const uint64_t incoming_bytes = table_.incoming_bytes();
  floors.bytes.SetDemand(demand, demand.byte_fraction, get_bytes, bytes.used, incoming_bytes);
  floors.disk_bytes.SetDemand(demand, demand.disk_fraction, get_length, disk_bytes.used,
                              incoming_bytes);
  floors.copy_count.SetDemand(demand, demand.copy_count_fraction, get_count, copy_count.used,
                              /*incoming=*/0);
  floors.request_update = std::move(demand.request_update);
  floors.has_demand = true;
  if (!demand.is_complete) return true;
  ReserveUsages usages = reserve_.usages();
  const bool is_unknown = std::exchange(has_unknown_reserve_usages_, false);
  usages.bytes.RecordSpaceLevel(floors.bytes.share(), bytes.limit, is_unknown);
  usages.disk_bytes.RecordSpaceLevel(floors.disk_bytes.share(), disk_bytes.limit, is_unknown);
  usages.copy_count.RecordSpaceLevel(floors.copy_count.share(), copy_count.limit, is_unknown);
  reserve_.SetUsages(usages);
  if (!floors.bytes.IsNeeded(bytes.limit) && !floors.disk_bytes.IsNeeded(disk_bytes.limit) &&
      !floors.copy_count.IsNeeded(copy_count.limit)) {
    ClearSpaceDemand();
  }
  return floors_.has_value();
}

void ReplicaAdmission::ClearSpaceDemand() {
  has_unknown_reserve_usages_ = false;
  floors_.reset();
}

// A move that no limit forces would free the capacity of its source for puts.
bool ReplicaAdmission::HasFloorFor(CopyPurpose purpose) const {
  return floors_ && (IsPutPurpose(purpose) || purpose == CopyPurpose::kOverflow ||
                     purpose == CopyPurpose::kRebalancing);
}

// The first demand can take an election, which need not delay a few puts.
bool ReplicaAdmission::HasUsedInitialAllowance() const {
  if (floors_->has_demand) return false;
  const CapacityUsage usage = GetCapacityUsage();
  return floors_->bytes.put_total() > usage.limit_bytes / 16 ||
         floors_->copy_count.put_total() > usage.limit_copy_count / 16;
}

Status ReplicaAdmission::AdmitReplica(const ObjectDescriptor& object, const CopyOptions& options) {
  constexpr size_t kMaxDeliveryBacklog = 2;
  constexpr Duration kReportTime = std::chrono::minutes(1);
  const CopyPurpose purpose = options.purpose;
  const uint64_t size = Arena::GetFootprint(object);
  if (purpose == CopyPurpose::kDelivery && spiller_.GetExcessBytes(Watermark::kSpill, size) > 0) {
    const size_t backlog_length = table_.GetBacklogLength(object.name);
    if (backlog_length > 0) spiller_.StartEarlySpill();
    // The replica would only move to another node, and return when its consumer needs it.
    if (backlog_length >= kMaxDeliveryBacklog &&
        spiller_.GetExcessBytes(Watermark::kOverflow, size) > 0) {
      return {ErrorCode::kBackpressure, "the consumer on the node lags, and so does its spill"};
    }
  }
  if (purpose == CopyPurpose::kOverflow &&
      (spiller_.GetExcessBytes(Watermark::kFullRate) > 0 ||
       spiller_.GetExcessBytes(Watermark::kOverflow, size) > 0)) {
    return {ErrorCode::kBackpressure, "the node has no spare RAM"};
  }
  const std::string limit = FindExceededLimit(object, options);
  if (limit.empty()) return {};
  space_.RefreshFreeSpace();
  if (IsPutPurpose(purpose) || IsRepairPurpose(purpose))
    last_refusal_ = Refusal{object, options, loop_.MakeDeadline(kReportTime)};
  return {ErrorCode::kBackpressure, "the node " + limit};
}

std::string ReplicaAdmission::FindExceededLimit(const ObjectDescriptor& object,
                                                const CopyOptions& options) const {
  if (floors_) floors_->request_update();
  if (HasFloorFor(options.purpose) && HasUsedInitialAllowance())
    return "has just joined, and the shards have not told it yet how full the space is";
  const std::string_view stream = GetStreamName(object.name);
  std::string limit = CheckCopyCount(stream, options);
  if (limit.empty()) limit = CheckBytes(stream, Arena::GetFootprint(object), options);
  if (limit.empty() && IsDurable(stream))
    limit = CheckDiskBytes(stream, BlockLayout(object).GetLength(), options);
  return limit;
}

bool ReplicaAdmission::IsAdmittedAmongStreams(const ResourceRequest& request, ResourceState& state,
                                              const auto& get_used) const {
  constexpr size_t kMaxStreamCount = 4096;  // Every name without '/' is a stream (I13).
  const uint64_t min_peer_used = std::exchange(state.peer_used, state.used);
  if (IsAdmitted(request, state)) return true;
  uint64_t total = 0;
  for (size_t count = 0; const auto& [name, holding] : table_.stream_holdings()) {
    if (++count > kMaxStreamCount) break;
    total += std::min(get_used(name, holding), state.stream_used);
  }
  state.peer_used = std::clamp(std::max(total, min_peer_used), state.stream_used, state.used);
  return IsAdmitted(request, state);
}

// A stream's allowance counts as taken whether or not the stream holds it yet, so the order in
// which replicas arrive does not matter.
uint64_t ReplicaAdmission::GetRetentionReserve(std::string_view stream) const {
  constexpr uint64_t kMaxRetainedCount = 16;
  constexpr size_t kMaxStreamCount = 64;  // I13.
  uint64_t reserve = 0;
  for (size_t count = 0; const auto& [name, retained_count] : retained_counts_) {
    if (name == stream) continue;
    // After failures, every put and repair of a stream may need this node. So the allowance has the
    // versions of a name until its first one retires, and as many that other nodes held.
    const uint64_t allowance = 2 * (std::min(retained_count, kMaxRetainedCount) + 1);
    reserve += SubtractSaturating(allowance, table_.GetStreamHolding(name).copy_count);
    if (++count == kMaxStreamCount) break;
  }
  return reserve;
}

ResourceState ReplicaAdmission::GetCopyCountState(std::string_view stream,
                                                  CopyPurpose purpose) const {
  ResourceState state{.limit = ApplyShare(shares_.copy_count, max_copy_count_),
                      .used = table_.charged().copy_count,
                      .free = SubtractSaturating(max_copy_count_, table_.replica_count()),
                      .stream_used = table_.GetStreamHolding(stream).copy_count};
  if (HasFloorFor(purpose)) floors_->copy_count.RaiseUsage(stream, state);
  if (2 * state.used >= state.limit) {
    state.excess =
        reserve_.usages().copy_count.GetExcess(state, state.limit / 9 + GetRetentionReserve({}));
  }
  return state;
}

std::string ReplicaAdmission::CheckCopyCount(std::string_view stream,
                                             const CopyOptions& options) const {
  ResourceState state = GetCopyCountState(stream, options.purpose);
  ResourceRequest request = MakeResourceRequest(options, /*size=*/1, state.stream_used);
  request.granularity = 0;  // One free copy fits any object.
  if (request.replaced_size) request.replaced_size = 1;
  // The reserve vanishes for a small stream, which may itself be the next stage's output.
  if (2 * state.used >= state.limit)
    request.extra_reserve += std::min(GetRetentionReserve(stream), state.stream_used / 3);
  // A much larger stream has left its reserve to this one, which may need all of it.
  const auto get_count = [&](std::string_view /*name*/, const StreamHolding& holding) {
    return holding.copy_count <= 2 * state.stream_used ? holding.copy_count : 0;
  };
  if (IsAdmittedAmongStreams(request, state, get_count)) return "";
  return fmt::format(
      "refuses stream {:?}: it holds {} of {} copies, and puts may fill {}, of which some are for "
      "other streams; the limit is --max-copies, which by default follows the memory limit",
      stream, DescribeUsage(state, [](uint64_t count) { return std::to_string(count); }),
      max_copy_count_, state.limit);
}

ResourceState ReplicaAdmission::GetByteState(std::string_view stream, CopyPurpose purpose) const {
  ResourceState state{.limit = ApplyShare(shares_.bytes, GetNodeCapacity()),
                      .used = table_.charged().byte_count,
                      .stream_used = table_.GetStreamHolding(stream).byte_count};
  if (HasFloorFor(purpose)) floors_->bytes.RaiseUsage(stream, state);
  state.excess =
      reserve_.usages().bytes.GetExcess(state, std::max(state.limit / 9, 3 * GetMeanObjectBytes()));
  return state;
}

std::string ReplicaAdmission::CheckBytes(std::string_view stream, uint64_t size,
                                         const CopyOptions& options) const {
  ResourceState state = GetByteState(stream, options.purpose);
  state.free = GetFreeBytesFor(stream, size, options.purpose);
  const auto get_bytes = [](std::string_view /*name*/, const StreamHolding& holding) {
    return holding.byte_count;
  };
  const ResourceRequest request = MakeResourceRequest(options, size, state.stream_used);
  if (IsAdmittedAmongStreams(request, state, get_bytes)) return "";
  // What the larger streams left free was on the disk. See MayPutInMemory.
  if (IsPutPurpose(options.purpose) && !space_.DescribeError().empty() &&
      state.stream_used + size <= GetNextStageMemoryBytes()) {
    return "";
  }
  return fmt::format(
      "refuses {} for stream {:?}: it holds {}, puts may fill {}, and it has {} free, of which "
      "some is for other streams; the limit is --ram and {}",
      FormatSize(size), stream, DescribeUsage(state, FormatSize), FormatSize(state.limit),
      FormatSize(state.free), DescribeDiskLimit());
}

// Other replicas can move to RAM, so a durable stream competes only with durable ones.
ResourceState ReplicaAdmission::GetDiskState(std::string_view stream, uint64_t length,
                                             CopyPurpose purpose) const {
  const StreamHolding durable = table_.durable_charged();
  const uint64_t other_bytes =
      SubtractSaturating(table_.charged().byte_count - durable.byte_count, table_.missing_bytes());
  const uint64_t movable_bytes =
      std::min(SubtractSaturating(other_bytes, GetUnwrittenBytes()), space_.used_bytes());
  // Admitted durable replicas take their disk space only once they are complete.
  const uint64_t pending_bytes = SubtractSaturating(GetUnwrittenBytes(), other_bytes);
  const StreamHolding holding = table_.GetStreamHolding(stream);
  const bool is_small_stream = holding.byte_count + length <= GetNextStageReserve(length);
  const uint64_t flushed_bytes = is_small_stream ? 0 : space_.GetExcessBytes();

  ResourceState state{.limit = ApplyShare(shares_.durable_bytes, space_.GetEffectiveCapacity()),
                      .used = std::min(space_.used_bytes() - movable_bytes + pending_bytes,
                                       EstimateDiskLength(durable)),
                      .free = SubtractSaturating(space_.GetAvailablePackBytes() + movable_bytes,
                                                 pending_bytes + flushed_bytes)};
  state.stream_used = std::min(EstimateDiskLength(holding), state.used);
  // Without a durable replica, the floor rests on an upper bound of the blocks' overhead.
  if (HasFloorFor(purpose) && durable.copy_count > 0) floors_->disk_bytes.RaiseUsage(stream, state);
  state.excess = reserve_.usages().disk_bytes.GetExcess(
      state, std::max(state.limit / 9, 3 * GetMeanObjectBytes()));
  return state;
}

std::string ReplicaAdmission::CheckDiskBytes(std::string_view stream, uint64_t length,
                                             const CopyOptions& options) const {
  if (const Status& failure = space_.disk_failure();
      !failure.ok() && IsPutPurpose(options.purpose)) {
    return fmt::format("refuses the durable stream {:?}: its disk failed: {}", stream,
                       failure.message());
  }
  ResourceState state = GetDiskState(stream, length, options.purpose);
  const auto get_length = [this](std::string_view name, const StreamHolding& other) {
    return IsDurable(name) ? EstimateDiskLength(other) : 0;
  };
  ResourceRequest request = MakeResourceRequest(options, length, state.stream_used);
  if (request.replaced_size)
    request.replaced_size = EstimateDiskLength({*request.replaced_size, 1});
  if (IsAdmittedAmongStreams(request, state, get_length)) return "";
  return fmt::format(
      "refuses {} for the durable stream {:?}: its disk holds {} of such streams, puts may fill "
      "{}, and it has {} free, of which some is for other streams; the limit is {}",
      FormatSize(length), stream, DescribeUsage(state, FormatSize), FormatSize(state.limit),
      FormatSize(state.free), DescribeDiskLimit());
}

void ReplicaAdmission::RecordPut(StoredCopy& copy) {
  const std::string_view stream = GetStreamName(copy.GetDescriptor().name);
  const StreamHolding charge = CopyTable::GetCharge(copy);
  ReserveUsages usages = reserve_.usages();
  constexpr CopyPurpose kPurpose = CopyPurpose::kPut;
  copy.releases_bytes = usages.bytes.RecordPut(GetByteState(stream, kPurpose), charge.byte_count);
  copy.releases_copy_count =
      usages.copy_count.RecordPut(GetCopyCountState(stream, kPurpose), charge.copy_count);
  if (IsDurable(stream)) {
    const uint64_t length = BlockLayout(copy.GetDescriptor()).GetLength();
    copy.releases_disk_bytes =
        usages.disk_bytes.RecordPut(GetDiskState(stream, length, kPurpose), length);
    if (floors_) floors_->disk_bytes.RecordPut(stream, length);
  }
  if (floors_) {
    floors_->bytes.RecordPut(stream, charge.byte_count);
    floors_->copy_count.RecordPut(stream, charge.copy_count);
  }
  reserve_.SetUsages(usages);
}

void ReplicaAdmission::RecordDrop(StoredCopy& copy, bool has_retired) const {
  copy.releases_bytes = copy.releases_copy_count = has_retired;
  // A deleted stream is no longer durable.
  copy.releases_disk_bytes = has_retired && (copy.requires_durability ||
                                             IsDurable(GetStreamName(copy.GetDescriptor().name)));
}

void ReplicaAdmission::RecordRemoval(StoredCopy& copy) {
  if (floors_) floors_->request_update();
  const StreamHolding charge = CopyTable::GetCharge(copy);
  ReserveUsages usages = reserve_.usages();
  if (copy.releases_bytes) usages.bytes.RecordRelease(charge.byte_count);
  if (copy.releases_copy_count) usages.copy_count.RecordRelease(charge.copy_count);
  if (copy.releases_disk_bytes)
    usages.disk_bytes.RecordRelease(BlockLayout(copy.GetDescriptor()).GetLength());
  copy.releases_bytes = copy.releases_copy_count = copy.releases_disk_bytes = false;
  reserve_.SetUsages(usages);
}

uint64_t ReplicaAdmission::GetFreeBytesFor(std::string_view stream, uint64_t size,
                                           CopyPurpose purpose) const {
  if (!IsPutPurpose(purpose)) {
    // Repair uses both tiers only as far as a flush could write them.
    const uint64_t max_bytes =
        std::max(GetNodeCapacity(), space_.used_bytes() + space_.GetFlushableBytes());
    const uint64_t stored_bytes = table_.charged().byte_count - table_.missing_bytes();
    return std::min(GetFreeBytes(), SubtractSaturating(max_bytes, stored_bytes));
  }
  if (space_.GetExcessBytes() == 0) return GetFreeBytes();
  // A node can start with more than fits in it, as after `--ram` or `--disk` was lowered. That
  // never takes what `stream` has left of the next stage's reserve.
  const uint64_t unused_bytes =
      SubtractSaturating(GetNextStageReserve(size), table_.GetStreamHolding(stream).byte_count);
  const uint64_t memory_bytes = std::min(unused_bytes, GetReplicaMemoryBytes(arena_.GetCapacity()));
  return std::max(GetFreeBytes(), SubtractSaturating(memory_bytes, GetUnwrittenBytes()));
}

uint64_t ReplicaAdmission::GetMeanObjectBytes() const {
  return table_.charged().byte_count / std::max<uint64_t>(table_.charged().copy_count, 1);
}

uint64_t ReplicaAdmission::GetNodeCapacity() const {
  return GetNodeCapacityBytes(arena_.GetCapacity(), space_.GetEffectiveCapacity());
}

CapacityUsage ReplicaAdmission::GetCapacityUsage() const {
  return {.used_bytes = table_.charged().byte_count,
          .limit_bytes = ApplyShare(shares_.bytes, GetNodeCapacity()),
          .durable_limit_bytes = ApplyShare(shares_.durable_bytes, space_.GetEffectiveCapacity()),
          .used_copy_count = table_.charged().copy_count,
          .limit_copy_count = ApplyShare(shares_.copy_count, max_copy_count_)};
}

std::string ReplicaAdmission::DescribeDiskLimit() const {
  const std::string error = space_.DescribeError();
  return error.empty() ? std::string(space_.DescribeLimit()) : "that its disk failed: " + error;
}

bool ReplicaAdmission::MayPutInMemory(const ObjectDescriptor& object) const {
  const uint64_t size = Arena::GetFootprint(object);
  const uint64_t writing_bytes =
      SubtractSaturating(table_.GetResidentBytes(Residency::kWriting), spiller_.requested_bytes());
  return GetUnwrittenBytes() + writing_bytes + size + GetNextStageMemoryBytes() <=
             arena_.GetCapacity() ||
         table_.GetStreamHolding(GetStreamName(object.name)).byte_count < GetNextStageMemoryBytes();
}

uint64_t ReplicaAdmission::GetUnwrittenBytes() const {
  return table_.GetResidentBytes(Residency::kFilling) + table_.GetResidentBytes(Residency::kDirty) +
         table_.GetResidentBytes(Residency::kMoving) + spiller_.requested_bytes();
}

uint64_t ReplicaAdmission::GetFreeBytes() const {
  return SubtractSaturating(GetReplicaMemoryBytes(arena_.GetCapacity()) + space_.GetExpectedBytes(),
                            GetUnwrittenBytes() + space_.GetExcessBytes());
}

uint64_t ReplicaAdmission::GetPinnableBytes(uint64_t size) const {
  const uint64_t reserve = std::min(GetFreeBytes(), GetNextStageReserve(size));
  return SubtractSaturating(
      arena_.GetCapacity(),
      GetUnwrittenBytes() + SubtractSaturating(reserve, space_.GetAvailableBytes()));
}

FlushSpace ReplicaAdmission::GetFlushSpace() const {
  return {.required_bytes = GetUnwrittenBytes(), .free_bytes = space_.GetFlushableBytes()};
}

std::vector<std::string> ReplicaAdmission::DescribeLimits() const {
  std::vector<std::string> limits;
  if (last_refusal_ && !loop_.HasPassed(last_refusal_->expiry_time)) {
    std::string limit = FindExceededLimit(last_refusal_->object, last_refusal_->options);
    if (!limit.empty()) limits.push_back(std::move(limit));
  }
  if (const FlushSpace flush = GetFlushSpace(); flush.required_bytes > flush.free_bytes) {
    limits.push_back(
        fmt::format("cannot flush all its replicas at a shutdown: {} are only in RAM, and its disk "
                    "has space for {}; free space or inodes in --data-dir, or lower --ram",
                    FormatSize(flush.required_bytes), FormatSize(flush.free_bytes)));
  }
  return limits;
}

}  // namespace rostrum
