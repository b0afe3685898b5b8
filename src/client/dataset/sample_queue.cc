#include "client/dataset/sample_queue.h"

#include <algorithm>
#include <ranges>

#include "base/errors.h"
#include "client/dataset/version_sets.h"

namespace rostrum::client {
namespace {

constexpr uint64_t kShuffleBufferSize = 65536;
// A backlog of up to this many names is listed in every round, however small that is.
constexpr uint64_t kMinListingCredit = 512;

uint64_t GetCandidateCount(const RoundShape& shape) {
  return std::max(shape.max_sample_count, shape.shuffle ? kShuffleBufferSize : 0);
}

}  // namespace

SampleQueue::SampleQueue(std::string pattern, std::string group, bool complete_steps, uint64_t seed)
    : scanner_(std::move(pattern), std::move(group)),
      complete_steps_(complete_steps),
      random_(seed) {}

Result<RoundStatus> SampleQueue::PrepareRound(const RoundShape& shape,
                                              const PageReader& read_page) {
  RoundStatus status;
  if (is_listing_obsolete_) scanner_.AbandonPass();
  const uint64_t earlier_pass_number = pass_number_;
  listing_credit_ = std::min<int64_t>(listing_credit_, 0) +
                    static_cast<int64_t>(std::max(shape.max_sample_count, kMinListingCredit));
  bool is_listing_complete = false;
  const auto needs_page = [&] {
    if (is_listing_obsolete_ || listing_credit_ > 0 || scanner_.HasUnreadShard()) return true;
    const bool lacks_candidates =
        available_names_.size() + shuffle_buffer_.size() + returned_keys_.size() <
        GetCandidateCount(shape);
    return (scanner_.IsInPass() && lacks_candidates) || !HasKeys(shape.samples_per_step);
  };
  while (!is_listing_complete && needs_page()) {
    const Result<bool> ends_pass = ReadNextPage(read_page, status);
    ROSTRUM_RETURN_IF_ERROR(ends_pass);
    is_listing_complete = *ends_pass && pass_number_ > earlier_pass_number;
  }
  is_listing_obsolete_ = false;
  if (!HasKeys(shape.samples_per_step)) {
    listing_credit_ = 0;  // Polls of an idle stream must not delay the listings of later rounds.
    status.has_stream_ended = scanner_.is_stream_closed() && !status.has_pending_steps;
  }
  return status;
}

std::vector<SampleKey> SampleQueue::TakeRound(const RoundShape& shape) {
  std::vector<SampleKey> keys;
  const auto take_front = [&](std::deque<SampleKey>& source) {
    if (IsTrainable(source.front())) keys.push_back(std::move(source.front()));
    source.pop_front();
  };
  while (keys.size() < shape.max_sample_count && !returned_keys_.empty()) {
    take_front(returned_keys_);
  }
  while (keys.size() < shape.max_sample_count) {
    const uint64_t buffer_size = shape.shuffle ? kShuffleBufferSize : 1;
    while (shuffle_buffer_.size() < buffer_size && available_count_ > 0) {
      shuffle_buffer_.push_back(IssueNextKey());
    }
    if (shuffle_buffer_.empty()) break;
    if (shape.shuffle) {
      std::swap(shuffle_buffer_.front(), shuffle_buffer_[random_() % shuffle_buffer_.size()]);
    }
    take_front(shuffle_buffer_);
  }
  const size_t count = keys.size() - keys.size() % shape.samples_per_step;
  ReturnKeys(std::span(keys).subspan(count));
  keys.resize(count);
  for (SampleKey& key : keys) key.epoch = scanner_.epoch();
  return keys;
}

void SampleQueue::ReturnKeys(std::span<const SampleKey> keys) {
  for (const SampleKey& key : std::views::reverse(keys)) {
    if (key.epoch >= scanner_.deletion_epoch()) returned_keys_.push_front(key);
  }
}

void SampleQueue::MarkCommitted(std::span<const SampleKey> keys) {
  for (const SampleKey& key : keys) {
    if (key.epoch < scanner_.deletion_epoch() || !IsTrainable(key)) continue;
    names_.at(key.name).committed_versions.InsertRange({key.version, key.version});
  }
}

Result<bool> SampleQueue::ReadNextPage(const PageReader& read_page, RoundStatus& status) {
  if (!scanner_.IsInPass()) ++pass_number_;
  Result<BacklogPage> page = scanner_.ReadNextPage(read_page);
  ROSTRUM_RETURN_IF_ERROR(page);
  if (page->follows_deletion) {
    available_names_.clear();
    names_.clear();
    available_count_ = 0;
    returned_keys_.clear();
    shuffle_buffer_.clear();
    status = {};
  }
  listing_credit_ -= static_cast<int64_t>(page->cost);
  for (NameBacklog& name : page->names) UpdateName(name, status);
  if (page->ends_pass) EraseUnlistedNames();
  return page->ends_pass;
}

void SampleQueue::UpdateName(NameBacklog& name, RoundStatus& status) {
  VersionSet& backlog = name.unacknowledged_versions;
  VersionSet held_versions;
  if (complete_steps_) {
    for (const auto [first, last] :
         IntersectVersions(name.discardable_versions, backlog).ListRanges()) {
      for (Version version = first; version <= last; ++version) {
        status.incomplete_keys.push_back({name.name, version, scanner_.epoch()});
      }
    }
    backlog = SubtractVersions(backlog, name.incomplete_versions);
    // A pending version also holds back the later ones of its name, as in a subscription.
    if (const Version first = GetFirstVersion(name.pending_versions); first != kMaxVersion) {
      held_versions.InsertRange({first, kMaxVersion - 1});
      status.has_pending_steps = true;
    }
  }
  if (CountVersions(backlog) == 0 && !names_.contains(name.name)) return;
  const NameMap::iterator position = names_.try_emplace(std::move(name.name)).first;
  NameEntry& entry = position->second;
  entry.pass_number = pass_number_;
  entry.issued_versions = IntersectVersions(entry.issued_versions, backlog);
  entry.committed_versions = IntersectVersions(entry.committed_versions, backlog);
  SetAvailableVersions(
      position, SubtractVersions(SubtractVersions(backlog, entry.issued_versions), held_versions));
  if (CountVersions(backlog) == 0) names_.erase(position);
}

void SampleQueue::SetAvailableVersions(NameMap::iterator name, VersionSet versions) {
  NameEntry& entry = name->second;
  const uint64_t previous_count = CountVersions(entry.available_versions);
  const uint64_t count = CountVersions(versions);
  available_count_ += count - previous_count;
  entry.available_versions = std::move(versions);
  if (previous_count == 0 && count > 0) available_names_.emplace(name->first, &entry);
  if (previous_count > 0 && count == 0) available_names_.erase(name->first);
}

void SampleQueue::EraseUnlistedNames() {
  for (auto name = names_.begin(); name != names_.end();) {
    if (name->second.pass_number == pass_number_) {
      ++name;
      continue;
    }
    SetAvailableVersions(name, {});
    name = names_.erase(name);
  }
}

bool SampleQueue::IsTrainable(const SampleKey& key) const {
  const auto name = names_.find(key.name);
  return name != names_.end() && name->second.issued_versions.Contains(key.version) &&
         !name->second.committed_versions.Contains(key.version);
}

bool SampleQueue::HasKeys(uint64_t count) const {
  uint64_t key_count = available_count_;
  for (const std::deque<SampleKey>* keys : {&returned_keys_, &shuffle_buffer_}) {
    for (auto key = keys->begin(); key != keys->end() && key_count < count; ++key) {
      if (IsTrainable(*key)) ++key_count;
    }
  }
  return key_count >= count;
}

SampleKey SampleQueue::IssueNextKey() {
  auto name = available_names_.upper_bound(last_issued_name_);
  if (name == available_names_.end()) name = available_names_.begin();
  last_issued_name_ = name->first;
  NameEntry& entry = *name->second;
  const Version version = GetFirstVersion(entry.available_versions);
  entry.available_versions.Erase(version);
  entry.issued_versions.InsertRange({version, version});
  --available_count_;
  if (GetFirstVersion(entry.available_versions) == kMaxVersion) available_names_.erase(name);
  return {last_issued_name_, version, scanner_.epoch()};
}

}  // namespace rostrum::client
