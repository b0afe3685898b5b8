#include "directory/subscription/failed_deliveries.h"

#include <algorithm>

#include "directory/subscription/name_scanner.h"

namespace rostrum {

FailedDeliveries::FailedDeliveries(const EventSource& source) : source_(source) {
  for (const ParkedVersion& parked : source.ListParkedVersions()) RecordFailure(parked, true);
}

std::optional<EventKind> FailedDeliveries::FindPendingKind(std::string_view group,
                                                           std::string_view name,
                                                           Version version) const {
  const std::optional<VersionEvent> event = source_.FindNextEvent(name, group, version - 1);
  return event && event->version == version ? std::optional(event->kind) : std::nullopt;
}

bool FailedDeliveries::RecordFailure(const ParkedVersion& failure, bool is_parked) {
  const auto kind = FindPendingKind(failure.group, failure.name, failure.version);
  if (!kind || (is_parked && kind != EventKind::kData)) return false;
  Record& record = (is_parked ? parked_ : retried_)[{failure.group, failure.name, failure.version}];
  record = {std::max(record.delivery_count, failure.delivery_count), source_.GetAppliedMap().epoch};
  return true;
}

bool FailedDeliveries::ForgetVersions(std::string_view group, std::string_view name,
                                      VersionRange range) {
  const size_t parked_count = parked_.size();
  for (Table* table : {&retried_, &parked_}) {
    table->erase(table->lower_bound(std::tuple(group, name, range.first)),
                 table->upper_bound(std::tuple(group, name, range.last)));
  }
  return parked_.size() < parked_count;
}

void FailedDeliveries::ForgetDeletedStreams() {
  const ClusterMap& map = source_.GetAppliedMap();
  const Epoch previous_epoch = std::exchange(checked_epoch_, map.epoch);
  const bool has_deletion = map.forgotten_deletion_epoch > previous_epoch ||
                            std::ranges::any_of(map.streams, [&](const auto& stream) {
                              return stream.second.deletion_epoch > previous_epoch;
                            });
  if (!has_deletion) return;
  for (Table* table : {&retried_, &parked_}) {
    std::erase_if(*table, [&](const Table::value_type& entry) {
      return map.GetStream(std::get<1>(entry.first)).deletion_epoch > entry.second.epoch;
    });
  }
}

uint32_t FailedDeliveries::GetDeliveryCount(std::string_view group, std::string_view name,
                                            Version version) const {
  const auto entry = retried_.find(std::tuple(group, name, version));
  return entry == retried_.end() ? 0 : entry->second.delivery_count;
}

bool FailedDeliveries::IsParked(std::string_view group, std::string_view name,
                                const VersionEvent& event) const {
  return event.kind == EventKind::kData && parked_.contains(std::tuple(group, name, event.version));
}

std::vector<ParkedVersion> FailedDeliveries::ListParkedVersions(std::string_view group) const {
  std::vector<ParkedVersion> versions;
  for (const auto& [key, record] : parked_) {
    const auto& [key_group, name, version] = key;
    if (group.empty() || key_group == group) {
      versions.push_back({key_group, name, version, record.delivery_count});
    }
  }
  return versions;
}

std::vector<ParkedVersion> FailedDeliveries::FindExpiredVersions() {
  std::vector<ParkedVersion> versions;
  auto entry = parked_.lower_bound(next_inspected_key_);
  for (size_t count = 0; count < NameScanner::kStepSize && entry != parked_.end();
       ++count, ++entry) {
    const auto& [group, name, version] = entry->first;
    if (FindPendingKind(group, name, version) != EventKind::kData)
      versions.push_back({group, name, version});
  }
  next_inspected_key_ = entry == parked_.end() ? Key() : entry->first;
  return versions;
}

}  // namespace rostrum
