#include "store/replica_admission.h"

#include <algorithm>

#include "base/errors.h"
#include "base/units.h"
#include "protocol/names.h"
#include "store/admission.h"

namespace rostrum {
namespace {

// For copies and the disk, a stream that is larger by more than this has left its reserve for the
// smaller one, which may need all of it.
constexpr uint64_t kMaxPeerRatio = 2;

constexpr uint64_t kNextStageCopyCount = 16;

// The next stage holds keep_last + 1 outputs before its first one retires, and the inputs that it
// acknowledges meanwhile may free copies only on other nodes. That number does not shrink with
// --max-copies as `reserve` does (I19).
uint64_t ClampCopyReserve(uint64_t reserve, CopyPurpose purpose, uint64_t stream_copy_count) {
  using enum CopyPurpose;
  if (purpose == kConversion) return reserve;
  if (purpose == kRepair || purpose == kLaggingRepair || purpose == kRegeneration) {
    const uint64_t repair_reserve = GetRequiredReserve(kRepair, /*size=*/1, stream_copy_count);
    reserve = std::max(reserve, std::min(kNextStageCopyCount, repair_reserve));
  }
  // One free copy fits any object, so a small stream need not leave several of its own size.
  const uint64_t put_reserve = GetRequiredReserve(kPut, /*size=*/0, stream_copy_count);
  return std::min(reserve, std::max<uint64_t>(put_reserve, 1));
}

// `conversion` may be null.
bool MayTakeOtherReservations(const ReplicaReservations::Conversion* conversion,
                              CopyPurpose purpose) {
  return conversion != nullptr ? conversion->may_take_any : IsRepairPurpose(purpose);
}

}  // namespace

Status ReplicaAdmission::AdmitReplica(const ObjectDescriptor& object, CopyPurpose purpose,
                                      uint64_t reserved_count) {
  constexpr size_t kMaxDeliveryBacklog = 2;
  constexpr Duration kReportTime = std::chrono::minutes(1);
  const uint64_t size = Arena::GetFootprint(object);
  if (purpose == CopyPurpose::kDelivery && spiller_.GetExcessBytes(Watermark::kSpill, size) > 0 &&
      table_.GetBacklogLength(object.name) >= kMaxDeliveryBacklog) {
    return {ErrorCode::kBackpressure, "the consumer on the node lags"};
  }
  if (purpose == CopyPurpose::kOverflow &&
      (spiller_.GetExcessBytes(Watermark::kFullRate) > 0 ||
       spiller_.GetExcessBytes(Watermark::kOverflow, size) > 0)) {
    return {ErrorCode::kBackpressure, "the node has no spare RAM"};
  }
  ReclaimReservedCapacity();
  const std::string limit = FindExceededLimit(object, purpose, reserved_count);
  if (limit.empty()) {
    // The release of a conversion's own reservation accounts for its replica.
    if (reservations_.reserved().copy_count > 0 &&
        MayTakeOtherReservations(reservations_.FindConversion(object.id), purpose) &&
        !CheckResources(object, purpose, reserved_count, reservations_.withheld()).empty()) {
      reservations_.YieldCapacity(size);
    }
    return {};
  }
  space_.RefreshFreeSpace();
  if (refusal_handler_) {
    const uint64_t held_bytes = table_.GetStreamHolding(GetStreamName(object.name)).byte_count;
    refusal_handler_(object,
                     purpose == CopyPurpose::kLaggingPut ||
                         (IsPutPurpose(purpose) && held_bytes + size <= GetNextStageReserve(size)));
  }
  if (IsPutPurpose(purpose) || IsRepairPurpose(purpose))
    last_refusal_ = Refusal{object, purpose, loop_.MakeDeadline(kReportTime), reserved_count};
  return {ErrorCode::kBackpressure, "the node " + limit};
}

std::string ReplicaAdmission::FindExceededLimit(const ObjectDescriptor& object, CopyPurpose purpose,
                                                uint64_t reserved_count) const {
  const ReplicaReservations::Conversion* conversion = reservations_.FindConversion(object.id);
  const bool has_reservation = conversion != nullptr && conversion->has_reservation;
  const bool is_durable = is_durable_ && is_durable_(GetStreamName(object.name));
  if (has_reservation && !is_durable && AreReservationsBacked()) return "";
  const bool may_take_reservations =
      has_reservation || MayTakeOtherReservations(conversion, purpose);
  return CheckResources(
      object, purpose, reserved_count,
      may_take_reservations ? StreamHolding() : GetWithheldCapacity(Arena::GetFootprint(object)));
}

std::string ReplicaAdmission::CheckResources(const ObjectDescriptor& object, CopyPurpose purpose,
                                             uint64_t reserved_count,
                                             const StreamHolding& withheld) const {
  const std::string_view stream = GetStreamName(object.name);
  const uint64_t size = Arena::GetFootprint(object);
  RepairReserve extra = GetReserveForRepair(purpose);
  extra.capacity_bytes += withheld.byte_count;
  extra.copy_count += withheld.copy_count;
  if (reserved_count > 0) {
    const StreamHolding holding = table_.GetStreamHolding(stream);
    const uint64_t byte_count =
        size * std::min(reserved_count, holding.byte_count / std::max<uint64_t>(size, 1));
    extra.capacity_bytes += byte_count;
    extra.durable_bytes += byte_count;
    extra.copy_count += std::min(reserved_count, holding.copy_count);
  }
  std::string limit = CheckCopyCount(stream, purpose, extra.copy_count);
  if (limit.empty()) limit = CheckBytes(stream, size, purpose, extra.capacity_bytes);
  if (limit.empty() && is_durable_ && is_durable_(stream))
    limit = CheckDiskBytes(stream, BlockLayout(object).GetLength(), purpose, extra.durable_bytes);
  if (!limit.empty() && withheld.byte_count > 0) {
    limit +=
        fmt::format("; its reserve includes {} for the missing replicas of versions with lineage",
                    FormatSize(withheld.byte_count));
  }
  return limit;
}

// A reservation occupies no disk space, so other writers can take what it counted on. That loss
// must not come out of the next stage's reserve (I19).
StreamHolding ReplicaAdmission::GetWithheldCapacity(uint64_t size) const {
  StreamHolding withheld = reservations_.withheld();
  if (withheld.byte_count == 0) return withheld;
  const uint64_t lost_bytes = SubtractSaturating(max_disk_capacity_, GetDiskCapacity());
  withheld.byte_count =
      std::clamp(SubtractSaturating(GetFreeCapacity(), GetNextStageReserve(size)),
                 SubtractSaturating(withheld.byte_count, lost_bytes), withheld.byte_count);
  return withheld;
}

bool ReplicaAdmission::AreReservationsBacked() const {
  const StreamHolding& reserved = reservations_.reserved();
  return !reservations_.HasYieldedCapacity() && reserved.copy_count > 0 &&
         reserved.byte_count <= GetFreeCapacity() &&
         reserved.copy_count + table_.replica_count() <= max_copy_count_ &&
         GetDiskCapacity() >= max_disk_capacity_;
}

void ReplicaAdmission::ReclaimReservedCapacity() {
  const StreamHolding& reserved = reservations_.reserved();
  if (reserved.copy_count == 0) max_disk_capacity_ = 0;
  max_disk_capacity_ = std::max(max_disk_capacity_, GetDiskCapacity());
  if (reserved.copy_count == 0) return;
  const uint64_t reserve_bytes = GetNextStageReserve(reserved.byte_count / reserved.copy_count);
  // A put leaves an eighth of its stream's copies, and up to a third for retaining streams.
  const uint64_t reserve_count = (table_.replica_count() + reserved.copy_count) / 2;
  reservations_.ReclaimCapacity(
      {SubtractSaturating(GetFreeCapacity(), reserve_bytes),
       SubtractSaturating(max_copy_count_, table_.replica_count() + reserve_count)});
}

uint64_t ReplicaAdmission::GetReserve(uint64_t StreamHolding::*resource, std::string_view stream,
                                      uint64_t size, CopyPurpose purpose) const {
  const uint64_t held_size = table_.GetStreamHolding(stream).*resource;
  const uint64_t reserve = GetRequiredReserve(purpose, size, held_size);
  if (!IsRepairPurpose(purpose)) return reserve;
  std::vector<StreamShare> shares;
  for (const auto& [name, holding] : table_.stream_holdings())
    shares.push_back({holding.*resource, holding.*resource / holding.copy_count});
  return std::min(reserve, GetRepairReserve(purpose, size, held_size, std::move(shares)));
}

StreamHolding ReplicaAdmission::GetCombinedReserve(std::string_view stream, CopyPurpose purpose,
                                                   const HoldingFilter& is_counted) const {
  constexpr size_t kMaxStreamCount = 4096;  // Every name without '/' is a stream (I13).
  if (IsRepairPurpose(purpose) || purpose == CopyPurpose::kLaggingPut ||
      purpose == CopyPurpose::kReplacingPut) {
    return {};
  }
  const StreamHolding limit = table_.GetStreamHolding(stream);
  StreamHolding total;
  for (size_t count = 0; const auto& [name, holding] : table_.stream_holdings()) {
    if (++count > kMaxStreamCount) break;
    if (!is_counted(name, holding)) continue;
    total.byte_count += std::min(holding.byte_count, limit.byte_count);
    total.copy_count += std::min(holding.copy_count, limit.copy_count);
  }
  return {total.byte_count / 8, total.copy_count / 8};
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
  // The limit vanishes for a small stream, which may itself be the next stage's output.
  return std::min(reserve, table_.GetStreamHolding(stream).copy_count / 3);
}

std::string ReplicaAdmission::CheckCopyCount(std::string_view stream, CopyPurpose purpose,
                                             uint64_t extra_count) const {
  uint64_t reserve = ClampCopyReserve(GetReserve(&StreamHolding::copy_count, stream, 1, purpose),
                                      purpose, table_.GetStreamHolding(stream).copy_count) +
                     extra_count;
  const bool is_half_full = reserve + 2 * table_.replica_count() >= max_copy_count_;
  if (extra_count + table_.replica_count() * 9 / 8 >= max_copy_count_) {
    const uint64_t max_peer_count = kMaxPeerRatio * table_.GetStreamHolding(stream).copy_count;
    const auto is_peer = [&](std::string_view /*name*/, const StreamHolding& holding) {
      return holding.copy_count <= max_peer_count;
    };
    reserve =
        std::max(reserve, GetCombinedReserve(stream, purpose, is_peer).copy_count + extra_count);
  }
  if (is_half_full && purpose != CopyPurpose::kAwaitedRegeneration &&
      purpose != CopyPurpose::kForcedRegeneration) {
    uint64_t retention_reserve = GetRetentionReserve(stream);
    if (purpose == CopyPurpose::kRestoration) {
      // The replaced node may have filled before the retaining streams existed. So all other
      // streams together get only kNextStageCopyCount, including the copies that they hold.
      const uint64_t stream_count = table_.GetStreamHolding(stream).copy_count;
      const uint64_t other_count = SubtractSaturating(table_.replica_count(), stream_count);
      uint64_t allowance = kNextStageCopyCount;
      // The copies of one node leave as many free as they did there, which may be fewer.
      if (repair_reserve_.replaces_one_node) {
        allowance = std::min(
            allowance, GetRequiredReserve(CopyPurpose::kLaggingPut, /*size=*/0, stream_count));
      }
      retention_reserve =
          std::min(retention_reserve, SubtractSaturating(allowance, other_count + reserve));
    }
    reserve += retention_reserve;
  }
  if (table_.replica_count() + reserve < max_copy_count_) return "";
  return fmt::format(
      "refuses stream {:?}: it holds {} of {} copies and reserves {} for other streams and repair; "
      "the limit is --max-copies, which by default follows the memory limit",
      stream, table_.replica_count(), max_copy_count_, reserve);
}

std::string ReplicaAdmission::CheckBytes(std::string_view stream, uint64_t size,
                                         CopyPurpose purpose, uint64_t extra_bytes) const {
  uint64_t reserve = GetReserve(&StreamHolding::byte_count, stream, size, purpose) + extra_bytes;
  const bool is_nearly_full = size + table_.replica_bytes() / 8 + extra_bytes > GetFreeCapacity();
  if (is_nearly_full) {
    const auto is_any = [](std::string_view /*name*/, const StreamHolding& /*holding*/) {
      return true;
    };
    reserve =
        std::max(reserve, GetCombinedReserve(stream, purpose, is_any).byte_count + extra_bytes);
  }
  if (size + reserve <=
      (IsPutPurpose(purpose) ? GetFreeCapacityFor(stream, size) : GetFreeCapacity()))
    return "";
  // What the larger streams left free was on the disk. See MayPutInMemory.
  if (IsPutPurpose(purpose) && !space_.DescribeError().empty() &&
      table_.GetStreamHolding(stream).byte_count + size <= GetNextStageMemoryBytes()) {
    return "";
  }
  return fmt::format(
      "refuses {} for stream {:?}: it has {} free and reserves {} for other streams and repair; "
      "the limit is --ram and {}",
      FormatSize(size), stream, FormatSize(GetFreeCapacity()), FormatSize(reserve),
      DescribeDiskLimit());
}

// Other replicas can move to RAM, so a durable stream competes only with durable ones.
std::string ReplicaAdmission::CheckDiskBytes(std::string_view stream, uint64_t length,
                                             CopyPurpose purpose, uint64_t extra_bytes) const {
  if (const Status& failure = space_.disk_failure(); !failure.ok() && IsPutPurpose(purpose)) {
    return fmt::format("refuses the durable stream {:?}: its disk failed: {}", stream,
                       failure.message());
  }
  // A copy that is synced alone takes a header and whole sectors.
  const auto estimate_length = [](const StreamHolding& holding) {
    return holding.byte_count + holding.copy_count * 2 * kSectorBytes;
  };
  uint64_t other_bytes = 0;
  for (const auto& [name, holding] : table_.stream_holdings()) {
    if (!is_durable_(name)) other_bytes += holding.byte_count;
  }
  other_bytes = SubtractSaturating(other_bytes, reservations_.reserved().byte_count);
  const uint64_t movable_bytes =
      std::min(SubtractSaturating(other_bytes, GetUnwrittenBytes()), space_.used_bytes());
  // Admitted durable replicas take their disk space only once they are complete.
  const uint64_t pending_bytes = SubtractSaturating(GetUnwrittenBytes(), other_bytes);
  const bool is_small_stream =
      table_.GetStreamHolding(stream).byte_count + length <= GetNextStageReserve(length);
  const uint64_t excess_bytes = is_small_stream ? 0 : space_.GetExcessBytes();
  const uint64_t free_bytes = SubtractSaturating(space_.GetAvailablePackBytes() + movable_bytes,
                                                 pending_bytes + excess_bytes);
  const uint64_t durable_bytes = space_.used_bytes() - movable_bytes + pending_bytes;
  const uint64_t held_bytes =
      std::min(estimate_length(table_.GetStreamHolding(stream)), durable_bytes);
  const uint64_t max_peer_bytes = kMaxPeerRatio * table_.GetStreamHolding(stream).byte_count;
  const StreamHolding combined_reserve =
      GetCombinedReserve(stream, purpose, [&](std::string_view name, const StreamHolding& holding) {
        return holding.byte_count <= max_peer_bytes && is_durable_(name);
      });
  const uint64_t reserve =
      extra_bytes + std::max(GetRequiredReserve(purpose, length, held_bytes),
                             std::min(estimate_length(combined_reserve), durable_bytes / 8));
  if (length + reserve <= free_bytes) return "";
  return fmt::format(
      "refuses {} for the durable stream {:?}: its disk has {} free and reserves {} for other "
      "streams and repair; the limit is {}",
      FormatSize(length), stream, FormatSize(free_bytes), FormatSize(reserve), DescribeDiskLimit());
}

uint64_t ReplicaAdmission::GetFreeCapacityFor(std::string_view stream, uint64_t size) const {
  if (space_.GetExcessBytes() == 0) return GetFreeCapacity();
  const uint64_t unused_bytes =
      SubtractSaturating(GetNextStageReserve(size), table_.GetStreamHolding(stream).byte_count);
  const uint64_t memory_bytes =
      std::min(unused_bytes, arena_.GetCapacity() - GetReadReserveBytes());
  return std::max(GetFreeCapacity(), SubtractSaturating(memory_bytes, GetUnwrittenBytes()));
}

std::string ReplicaAdmission::DescribeDiskLimit() const {
  const std::string error = space_.DescribeError();
  return error.empty() ? std::string(space_.DescribeLimit()) : "that its disk failed: " + error;
}

bool ReplicaAdmission::MayPutInMemory(const ObjectDescriptor& object) const {
  const uint64_t size = Arena::GetFootprint(object);
  return GetUnwrittenBytes() + table_.GetResidentBytes(Residency::kWriting) + size +
                 GetNextStageMemoryBytes() <=
             arena_.GetCapacity() ||
         table_.GetStreamHolding(GetStreamName(object.name)).byte_count < GetNextStageMemoryBytes();
}

uint64_t ReplicaAdmission::GetUnwrittenBytes() const {
  return table_.GetResidentBytes(Residency::kFilling) + table_.GetResidentBytes(Residency::kDirty) +
         table_.GetResidentBytes(Residency::kMoving);
}

uint64_t ReplicaAdmission::GetFreeCapacity() const {
  return SubtractSaturating(arena_.GetCapacity() + space_.GetAvailableBytes(),
                            GetReadReserveBytes() + GetUnwrittenBytes() + space_.GetExcessBytes());
}

uint64_t ReplicaAdmission::GetPinnableBytes(uint64_t size) const {
  const uint64_t reserve = std::min(GetFreeCapacity(), GetNextStageReserve(size));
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
    std::string limit = FindExceededLimit(last_refusal_->object, last_refusal_->purpose,
                                          last_refusal_->reserved_count);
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
