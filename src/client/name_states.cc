#include "client/name_states.h"

#include <algorithm>

#include "client/client_impl.h"
#include "client/dataset/backlog_scanner.h"
#include "client/pattern_check.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

std::vector<Backlog::Range> ListRanges(const std::map<std::string, VersionSet>& versions_by_name) {
  std::vector<Backlog::Range> ranges;
  for (const auto& [name, versions] : versions_by_name) {
    for (const auto [first, last] : versions.ListRanges()) ranges.push_back({name, first, last});
  }
  return ranges;
}

}  // namespace

namespace client {

Result<StreamSnapshot> NameStateAccess::ListNameStates(Client& client, std::string_view pattern,
                                                       const CallOptions& call) {
  ROSTRUM_RETURN_IF_ERROR(ValidatePattern(pattern));
  CallContext context(call);
  StreamSnapshot snapshot;
  ListNameStatesRequest request{.pattern = std::string(pattern)};
  for (uint32_t shard_count = 1; ToInteger(request.shard) < shard_count;) {
    Result<NameStatePage> page =
        client.impl_->Call(session::ListNameStatesRequest{request}, context);
    ROSTRUM_RETURN_IF_ERROR(page);
    if (!page->is_shard_lost && (snapshot.epoch == Epoch{} || page->epoch < snapshot.epoch)) {
      snapshot.epoch = page->epoch;
      snapshot.stream = page->stream;
    }
    shard_count = page->shard_count;
    request.start_after = page->has_more ? page->names.back().name : "";
    if (!page->has_more) request.shard = GetSuccessor(request.shard);
    snapshot.pending_versions.merge(page->pending_versions);
    snapshot.incomplete_versions.merge(page->incomplete_versions);
    snapshot.last_skipped_versions.merge(page->last_skipped_versions);
    std::ranges::move(page->names, std::back_inserter(snapshot.names));
  }
  if (snapshot.epoch == Epoch{}) {
    return Status(ErrorCode::kLost,
                  "every directory shard has lost a majority of its voters; see `rostrum recover`");
  }
  std::ranges::sort(snapshot.names, {}, &NameState::name);
  return snapshot;
}

}  // namespace client

Result<Backlog> Client::ListUnacknowledged(std::string_view pattern, std::string_view group,
                                           const CallOptions& call) {
  ROSTRUM_RETURN_IF_ERROR(ValidateGroupName(group));
  client::CallContext context(call);
  ROSTRUM_RETURN_IF_ERROR(client::CheckPattern(*impl_, pattern, context));
  auto snapshot = client::NameStateAccess::ListNameStates(
      *this, pattern, {context.GetRemainingTime(), call.is_interrupted});
  ROSTRUM_RETURN_IF_ERROR(snapshot);
  Backlog backlog{.is_stream_closed = snapshot->stream.state == StreamState::kClosed,
                  .epoch = ToInteger(snapshot->epoch),
                  .deletion_epoch = ToInteger(std::max(snapshot->stream.deletion_epoch,
                                                       snapshot->stream.forgotten_deletion_epoch))};
  for (NameState& name : snapshot->names) {
    const std::string text = name.name;
    const VersionSet versions = client::ListUnacknowledgedVersions(
        std::move(name), std::string(group), snapshot->last_skipped_versions[text]);
    for (const auto [first, last] : versions.ListRanges()) {
      backlog.ranges.push_back({text, first, last});
    }
  }
  backlog.pending_ranges = ListRanges(snapshot->pending_versions);
  backlog.incomplete_ranges = ListRanges(snapshot->incomplete_versions);
  return backlog;
}

}  // namespace rostrum
