#include "store/copy_table.h"

#include <algorithm>

#include "base/errors.h"
#include "protocol/names.h"
#include "store/arena.h"

namespace rostrum {
namespace {

Residency ComputeResidency(const StoredCopy& copy, bool is_complete) {
  if (!copy.is_in_store || !copy.IsInMemory()) return Residency::kNone;
  if (copy.is_cache) return Residency::kCache;
  if (!is_complete) return Residency::kFilling;
  if (copy.disk_operation) return Residency::kWriting;
  if (copy.IsOnDisk() && !copy.GetDiskLocation().is_suspect) return Residency::kClean;
  return copy.is_moving ? Residency::kMoving : Residency::kDirty;
}

Status MakeEarlyRemovalError() {
  return {ErrorCode::kNotFound, "the copy was removed before it was complete"};
}

}  // namespace

CopyTable::~CopyTable() {
  // The callbacks of an incomplete copy can own that copy.
  copies_.VisitEntries([](ObjectId /*object*/, const std::shared_ptr<StoredCopy>& copy) {
    if (copy->is_incoming) copy->Fail(MakeEarlyRemovalError());
  });
}

std::shared_ptr<StoredCopy> CopyTable::Find(ObjectId object) const {
  const std::scoped_lock lock(mutex_);
  const std::shared_ptr<StoredCopy>* copy = copies_.FindValue(object);
  return copy == nullptr ? nullptr : *copy;
}

void CopyTable::Insert(const std::shared_ptr<StoredCopy>& copy) {
  {
    const std::scoped_lock lock(mutex_);
    ROSTRUM_CHECK(!std::exchange(copies_[copy->GetDescriptor().id], copy));
  }
  copy->is_in_store = true;
  copy->arrival_time = copy->access_time = loop_.GetTime();
  UpdateResidency(*copy);
  if (!copy->is_cache) return AddToStream(*copy);
  cache_copies_.push_back(*copy);
  if (cache_expiry_.GetTaskCount() == 0) cache_expiry_.Spawn(ExpireCacheCopies());
}

void CopyTable::Remove(ObjectId object) {
  const std::shared_ptr<StoredCopy> copy = Find(object);
  if (!copy) return;
  {
    const std::scoped_lock lock(mutex_);
    copies_.EraseKey(object);
  }
  if (copy->is_cache) {
    cache_copies_.erase(cache_copies_.iterator_to(*copy));
  } else {
    RemoveFromBacklog(*copy);
    SubtractFromStream(*copy);
  }
  const bool was_incoming = copy->is_incoming;
  copy->is_in_store = false;
  UpdateResidency(*copy);
  if (was_incoming) copy->Fail(MakeEarlyRemovalError());
}

void CopyTable::UpdateResidency(StoredCopy& copy) {
  const ObjectDescriptor& object = copy.GetDescriptor();
  const bool is_complete = copy.GetChecksum().has_value();
  if (copy.is_incoming) incoming_bytes_ -= object.size;
  copy.is_incoming = copy.is_in_store && !is_complete;
  if (copy.is_incoming) incoming_bytes_ += object.size;

  const Residency residency = ComputeResidency(copy, is_complete);
  if (residency == copy.residency) return;
  const size_t size_class = object.IsInline() ? 1 : 0;
  if (copy.residency != Residency::kNone) {
    ResidentSet& set = resident_sets_[ToInteger(copy.residency)];
    std::vector<StoredCopy*>& members = set.copies[size_class];
    set.byte_count -= Arena::GetFootprint(object);
    members.back()->set_index = copy.set_index;
    members[copy.set_index] = members.back();
    members.pop_back();
  }
  if (residency != Residency::kNone) {
    ResidentSet& set = resident_sets_[ToInteger(residency)];
    set.byte_count += Arena::GetFootprint(object);
    copy.set_index = set.copies[size_class].size();
    set.copies[size_class].push_back(&copy);
  }
  copy.residency = residency;
}

void CopyTable::BeginDiskOperation(StoredCopy& copy) {
  copy.disk_operation.emplace(loop_);
  UpdateResidency(copy);
}

void CopyTable::FinishDiskOperation(StoredCopy& copy, const Status& status) {
  copy.disk_operation.value().SetValue(status);
  copy.disk_operation.reset();
  UpdateResidency(copy);
}

void CopyTable::PromoteToReplica(StoredCopy& copy) {
  cache_copies_.erase(cache_copies_.iterator_to(copy));
  copy.is_cache = false;
  AddToStream(copy);
  UpdateResidency(copy);
}

void CopyTable::DemoteToCache(StoredCopy& copy) {
  if (!copy.is_in_store || copy.is_cache) return;
  RemoveFromBacklog(copy);
  SubtractFromStream(copy);
  copy.missing_replica_count = 0;
  copy.is_cache = true;
  copy.access_time = loop_.GetTime();
  cache_copies_.push_back(copy);
  UpdateResidency(copy);
  if (cache_expiry_.GetTaskCount() == 0) cache_expiry_.Spawn(ExpireCacheCopies());
}

void CopyTable::AppendToBacklog(StoredCopy& copy) {
  if (!copy.is_in_store || copy.is_linked() || copy.read_count > 0) return;
  copy.backlog = &backlogs_[HashText(copy.GetDescriptor().name)];
  if (copy.backlog->copies.empty()) copy.backlog->progress_time = loop_.GetTime();
  copy.backlog->copies.push_back(copy);
}

void CopyTable::RemoveFromBacklog(StoredCopy& copy) {
  NameBacklog* backlog = std::exchange(copy.backlog, nullptr);
  if (backlog == nullptr) return;
  if (&backlog->copies.front() == &copy) backlog->progress_time = loop_.GetTime();
  backlog->copies.erase(backlog->copies.iterator_to(copy));
  if (backlog->copies.empty()) backlogs_.erase(HashText(copy.GetDescriptor().name));
}

void CopyTable::RecordRead(StoredCopy& copy) {
  ++copy.read_count;
  RemoveFromBacklog(copy);
  UpdateAccessTime(copy);
}

void CopyTable::RecordPrefetch(StoredCopy& copy) {
  copy.read_count = 0;
  UpdateAccessTime(copy);
}

void CopyTable::UpdateAccessTime(StoredCopy& copy) {
  copy.access_time = loop_.GetTime();
  copy.is_standby = false;
  if (!copy.is_cache || !copy.is_in_store) return;
  cache_copies_.splice(cache_copies_.end(), cache_copies_, cache_copies_.iterator_to(copy));
}

Task<> CopyTable::ExpireCacheCopies() {
  constexpr Duration kMinSleepTime = std::chrono::milliseconds(20);
  while (!cache_copies_.empty()) {
    auto& copy = static_cast<StoredCopy&>(cache_copies_.front());
    const Duration remaining_time = loop_.GetTimeUntil(copy.access_time + kCacheLifetime);
    if (remaining_time > Duration::zero()) {
      co_await Sleep(loop_, std::max(remaining_time, kMinSleepTime));
    } else if (IsInUse(copy)) {
      UpdateAccessTime(copy);
    } else {
      Remove(copy.GetDescriptor().id);
    }
  }
}

std::vector<StoredCopy*> CopyTable::SampleVictims(std::initializer_list<Residency> residencies,
                                                  const CopyFilter& filter) {
  constexpr size_t kSampleSize = 64;
  constexpr size_t kMaxProbeCount = 4 * kSampleSize;
  // A prime above any set's size, so the probes visit distinct copies.
  constexpr uint64_t kProbeStride = 2'654'435'761;
  const TimePoint now = loop_.GetTime();
  std::vector<std::pair<Duration, StoredCopy*>> sample;
  for (const Residency residency : residencies) {
    for (const std::vector<StoredCopy*>& members : resident_sets_[ToInteger(residency)].copies) {
      const size_t max_size = sample.size() + kSampleSize;
      const size_t probe_count = std::min(members.size(), kMaxProbeCount);
      const uint64_t start = random_();
      for (size_t probe = 0; probe < probe_count && sample.size() < max_size; ++probe) {
        StoredCopy* copy = members[(start + probe * kProbeStride) % members.size()];
        if (filter(*copy)) sample.emplace_back(policy_(*copy, now), copy);
      }
    }
  }
  std::ranges::stable_sort(sample, std::greater(), &std::pair<Duration, StoredCopy*>::first);
  std::vector<StoredCopy*> victims;
  victims.reserve(sample.size());
  for (const auto& [estimate, copy] : sample) victims.push_back(copy);
  victims.resize(DivideRoundingUp(victims.size(), 4));
  return victims;
}

bool CopyTable::IsInUse(const StoredCopy& copy) {
  return copy.IsMemoryPinned() || (copy.is_cache && copy.weak_from_this().use_count() > 1);
}

uint64_t CopyTable::GetResidentBytes(Residency residency) const {
  return resident_sets_[ToInteger(residency)].byte_count;
}

StreamHolding CopyTable::GetStreamHolding(std::string_view stream) const {
  const auto entry = stream_holdings_.find(stream);
  return entry == stream_holdings_.end() ? StreamHolding() : entry->second;
}

size_t CopyTable::GetBacklogLength(std::string_view name) const {
  const auto entry = backlogs_.find(HashText(name));
  return entry == backlogs_.end() ? 0 : entry->second.copies.size();
}

void CopyTable::SetMissingReplicaCount(StoredCopy& copy, uint32_t count) {
  SubtractFromStream(copy);
  copy.missing_replica_count = count;
  AddToStream(copy);
}

StreamHolding CopyTable::GetCharge(const StoredCopy& copy) {
  const uint64_t replica_count = 1 + copy.missing_replica_count;
  return {replica_count * Arena::GetFootprint(copy.GetDescriptor()), replica_count};
}

void CopyTable::SetDurableStreams(std::set<std::string, std::less<>> streams) {
  durable_streams_ = std::move(streams);
  durable_charged_ = {};
  for (const std::string& stream : durable_streams_) {
    const StreamHolding holding = GetStreamHolding(stream);
    durable_charged_.byte_count += holding.byte_count;
    durable_charged_.copy_count += holding.copy_count;
  }
}

void CopyTable::AddToStream(const StoredCopy& copy) {
  const std::string_view stream = GetStreamName(copy.GetDescriptor().name);
  auto entry = stream_holdings_.find(stream);
  if (entry == stream_holdings_.end()) entry = stream_holdings_.emplace(stream, 0).first;
  const StreamHolding charge = GetCharge(copy);
  for (StreamHolding* total : {&entry->second, &charged_}) {
    total->byte_count += charge.byte_count;
    total->copy_count += charge.copy_count;
  }
  if (IsDurable(stream)) {
    durable_charged_.byte_count += charge.byte_count;
    durable_charged_.copy_count += charge.copy_count;
  }
  missing_bytes_ += charge.byte_count - Arena::GetFootprint(copy.GetDescriptor());
}

void CopyTable::SubtractFromStream(const StoredCopy& copy) {
  const auto entry = stream_holdings_.find(GetStreamName(copy.GetDescriptor().name));
  const StreamHolding charge = GetCharge(copy);
  for (StreamHolding* total : {&entry->second, &charged_}) {
    total->byte_count -= charge.byte_count;
    total->copy_count -= charge.copy_count;
  }
  if (IsDurable(entry->first)) {
    durable_charged_.byte_count -= charge.byte_count;
    durable_charged_.copy_count -= charge.copy_count;
  }
  missing_bytes_ -= charge.byte_count - Arena::GetFootprint(copy.GetDescriptor());
  if (entry->second.copy_count == 0) stream_holdings_.erase(entry);
}

}  // namespace rostrum
