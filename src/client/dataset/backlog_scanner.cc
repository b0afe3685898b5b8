#include "client/dataset/backlog_scanner.h"

#include <algorithm>

#include "base/errors.h"
#include "client/dataset/version_sets.h"

namespace rostrum::client {
namespace {

// A shard describes this many versions in the time that it needs for one name.
constexpr uint64_t kVersionsPerNameCost = 64;

}  // namespace

VersionSet ListUnacknowledgedVersions(NameState name, const std::string& group,
                                      const VersionSet& last_skipped_versions) {
  for (const VersionRange range : last_skipped_versions.ListRanges()) {
    name.live_versions.InsertRange(range);
  }
  return SubtractVersions(SubtractVersions(name.live_versions, name.acknowledgements[group]),
                          name.skipped_versions[group]);
}

Result<BacklogPage> BacklogScanner::ReadNextPage(const PageReader& read_page) {
  if (!IsInPass()) {
    cursors_ = {""};  // The first page states the number of shards.
    has_live_shard_ = false;
    is_stream_closed_ = true;
  }
  const auto is_behind = [](const auto& left, const auto& right) {
    return left && (!right || *left < *right);
  };
  const auto shard =
      static_cast<uint32_t>(std::ranges::min_element(cursors_, is_behind) - cursors_.begin());
  Result<NameStatePage> source = read_page(
      {.shard = RaftGroupId{shard}, .pattern = pattern_, .start_after = cursors_[shard].value()});
  ROSTRUM_RETURN_IF_ERROR(source);

  BacklogPage page;
  const Epoch deletion_epoch =
      std::max(source->stream.deletion_epoch, source->stream.forgotten_deletion_epoch);
  const bool is_first_page = epoch_ == Epoch{};
  if (deletion_epoch > epoch_) {
    deletion_epoch_ = deletion_epoch;
    page.follows_deletion = !is_first_page;
  }
  epoch_ = std::max(epoch_, source->epoch);
  if (page.follows_deletion) {
    AbandonPass();
    return page;
  }

  // A shard that has not applied the deletion still lists the names of the deleted stream.
  const bool is_current = source->epoch >= deletion_epoch_;
  cursors_.resize(source->shard_count, "");
  cursors_[shard] =
      source->has_more && is_current ? std::optional(source->names.back().name) : std::nullopt;
  if (!source->is_shard_lost) {
    has_live_shard_ = true;
    is_stream_closed_ &= is_current && source->stream.state == StreamState::kClosed;
  }
  if (is_current) AddNames(*source, page);
  page.ends_pass = std::ranges::none_of(cursors_, &std::optional<std::string>::has_value);
  if (!page.ends_pass) return page;
  AbandonPass();
  if (has_live_shard_) return page;
  return Status(ErrorCode::kLost,
                "every directory shard has lost a majority of its voters; see `rostrum recover`");
}

bool BacklogScanner::HasUnreadShard() const {
  return std::ranges::any_of(cursors_, [](const auto& cursor) { return cursor == ""; });
}

void BacklogScanner::AddNames(NameStatePage& source, BacklogPage& page) const {
  for (NameState& state : source.names) {
    page.cost += 1 + CountVersions(state.live_versions) / kVersionsPerNameCost;
    NameBacklog& name = page.names.emplace_back(NameBacklog{.name = state.name});
    name.pending_versions = std::move(source.pending_versions[name.name]);
    name.incomplete_versions = std::move(source.incomplete_versions[name.name]);
    name.discardable_versions = std::move(source.discardable_versions[name.name]);
    name.unacknowledged_versions = ListUnacknowledgedVersions(
        std::move(state), group_, source.last_skipped_versions[name.name]);
  }
}

}  // namespace rostrum::client
