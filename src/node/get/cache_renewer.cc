#include "node/get/cache_renewer.h"

#include <algorithm>
#include <utility>

#include "base/hash.h"
#include "base/notifier.h"
#include "node/get/batch_lookup.h"
#include "store/copy_table.h"

namespace rostrum {
namespace {

constexpr Duration kRenewalInterval = CopyTable::kCacheLifetime / 2;
constexpr size_t kMaxSliceSize = 2048;  // Renewed in one step of the loop (I13).

}  // namespace

void CacheRenewer::AddCopy(const VersionRecord& record) {
  // A group reads each version once.
  if (!view_.map().GetStream(record.object.name).options.until_consumed.empty()) return;
  AppendEntry({record.object.id, record.version});
  if (renewal_.GetTaskCount() == 0) renewal_.Spawn(RenewCopies());
}

void CacheRenewer::AppendEntry(Entry entry) {
  if (slices_.empty() || slices_.back().size() == kMaxSliceSize) slices_.emplace_back();
  slices_.back().push_back(entry);
}

Task<> CacheRenewer::RenewCopies() {
  for (TimePoint start_time = loop_.GetTime(); !slices_.empty();) {
    co_await Sleep(loop_, loop_.GetTimeUntil(start_time + kRenewalInterval));
    start_time = loop_.GetTime();
    const std::vector<std::vector<Entry>> slices = std::exchange(slices_, {});
    if (!ShouldRenew()) co_return;
    for (const std::vector<Entry>& slice : slices) {
      co_await RenewSlice(slice);
      co_await Sleep(loop_, std::chrono::microseconds(1));  // A slice without copies has no lookup.
    }
  }
}

// A large put would have to evict most of the small copies in a full arena to get its ranges.
bool CacheRenewer::ShouldRenew() const {
  if (loop_.HasPassed(idle_deadline_)) return false;
  const NodeUsage usage = store_.GetUsage();
  return usage.ram_used_bytes <= usage.ram_capacity_bytes / 4 * 3;
}

Task<> CacheRenewer::RenewSlice(std::span<const Entry> entries) {
  const auto sample = entries.subspan(MixBits(++sample_count_) % entries.size(), 1);
  const std::vector<Entry> live_sample = co_await SelectLiveEntries(sample);
  while (!entries.empty()) {
    const std::span<const Entry> batch = entries.first(std::min(entries.size(), kMaxKeysPerBatch));
    entries = entries.subspan(batch.size());
    std::vector<Entry> live_entries(batch.begin(), batch.end());
    if (live_sample.empty()) live_entries = co_await SelectLiveEntries(batch);
    for (const Entry& entry : live_entries) {
      const std::shared_ptr<Copy> copy = store_.FindCopy(entry.object);
      if (!copy) continue;
      store_.MarkRead(*copy);
      AppendEntry(entry);
    }
  }
}

Task<std::vector<CacheRenewer::Entry>> CacheRenewer::SelectLiveEntries(
    std::span<const Entry> entries) {
  std::vector<Entry> cached_entries;
  std::vector<VersionKey> keys;
  for (const Entry& entry : entries) {
    const std::shared_ptr<Copy> copy = store_.FindCopy(entry.object);
    if (!copy) continue;
    cached_entries.push_back(entry);
    keys.push_back({copy->GetDescriptor().name, {.version = entry.version}});
  }
  const std::vector<LookupResult> lookups = co_await LookUpVersions(
      loop_, view_, leaders_, std::move(keys), std::nullopt, loop_.MakeDeadline(kRenewalInterval));
  std::vector<Entry> live_entries;
  for (size_t index = 0; index < lookups.size(); ++index) {
    if (lookups[index].status.ok() &&
        lookups[index].record.object.id == cached_entries[index].object) {
      live_entries.push_back(cached_entries[index]);
    }
  }
  co_return live_entries;
}

}  // namespace rostrum
