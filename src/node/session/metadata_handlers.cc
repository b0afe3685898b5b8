#include "node/session/metadata_handlers.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <ranges>

#include "base/errors.h"
#include "node/get/version_info.h"
#include "node/session/shard_check.h"
#include "protocol/directory_messages.h"

namespace rostrum {
namespace {

// With the largest names and attributes, a page stays within one frame.
constexpr uint32_t kListPageSize = 512;

bool IsListCursor(const VersionRecord& record) { return record.version == 0; }

bool IsLastPage(const std::vector<VersionRecord>& page, uint32_t limit) {
  return page.empty() || (page.size() < limit && !IsListCursor(page.back()));
}

}  // namespace

MetadataHandlers::MetadataHandlers(SessionContext& context)
    : loop_(context.loop),
      view_(context.view),
      leaders_(context.leaders),
      polls_(context.reader.polls()),
      handlers_(context.dispatcher) {
  handlers_.Register(this, &MetadataHandlers::StatVersion);
  handlers_.Register(this, &MetadataHandlers::ListNames);
  handlers_.Register(this, &MetadataHandlers::ReadClocks);
  handlers_.Register(this, &MetadataHandlers::ListNameStates);
  handlers_.Register(this, &MetadataHandlers::AckVersions);
  handlers_.Register(this, &MetadataHandlers::RetireVersion);
}

Task<Result<VersionInfo>> MetadataHandlers::StatVersion(session::StatRequest request) {
  LookupRequest lookup{.name = std::move(request.name), .selector = request.selector};
  lookup.is_background = true;
  const auto record = co_await polls_.LookUpVersion(lookup, loop_.MakeDeadline(request.timeout));
  ROSTRUM_CO_RETURN_IF_ERROR(record);
  co_return MakeVersionInfo(view_.map(), *record);
}

Task<Result<std::vector<VersionInfo>>> MetadataHandlers::ListNames(session::ListRequest request) {
  // Names hash evenly, so each shard supplies about an equal part of the page.
  const auto shard_limit =
      static_cast<uint32_t>(DivideRoundingUp(kListPageSize, view_.map().shards.size()));
  ListRequest list{.pattern = std::move(request.pattern),
                   .start_after = std::move(request.start_after),
                   .limit = shard_limit};
  const TimePoint deadline = loop_.MakeDeadline(request.timeout);
  while (true) {
    const auto pages = co_await leaders_.CallMatchingShards(list, deadline);
    std::vector<VersionInfo> infos;
    std::optional<std::string_view> last_complete_name;  // Every shard has listed up to here.
    for (const Result<std::vector<VersionRecord>>& page : pages) {
      ROSTRUM_CO_RETURN_IF_ERROR(page);
      for (const VersionRecord& record : *page | std::views::filter(std::not_fn(IsListCursor))) {
        infos.push_back(MakeVersionInfo(view_.map(), record));
      }
      if (IsLastPage(*page, shard_limit)) continue;
      const std::string_view last_name = page->back().object.name;
      last_complete_name = std::min(last_complete_name.value_or(last_name), last_name);
    }
    std::ranges::sort(infos, {}, &VersionInfo::name);
    if (!last_complete_name) co_return infos;
    std::erase_if(infos, [&](const VersionInfo& info) { return info.name > *last_complete_name; });
    if (!infos.empty()) co_return infos;  // An empty reply would end the client's listing.
    list.start_after = *last_complete_name;
  }
}

Task<Result<std::vector<ShardClock>>> MetadataHandlers::ReadClocks(
    session::ReadClocksRequest request) {
  const TimePoint deadline = loop_.MakeDeadline(request.timeout);
  ReadClockRequest read{view_.map().GetShard(request.name), std::move(request.rollback)};
  std::vector<Result<ShardClock>> replies;
  if (request.name.empty()) {
    replies = co_await leaders_.CallAllShards(read, deadline);
  } else {
    const Result<ShardClock> reply = co_await leaders_.Call(read.shard, read, deadline);
    replies.push_back(reply);
  }
  std::vector<ShardClock> clocks;
  for (const Result<ShardClock>& reply : replies) {
    ROSTRUM_CO_RETURN_IF_ERROR(reply);
    clocks.push_back(*reply);
  }
  co_return clocks;
}

Task<Result<NameStatePage>> MetadataHandlers::ListNameStates(
    session::ListNameStatesRequest request) {
  const ListNameStatesRequest& list = request.shard_request;
  const uint32_t shard_count = view_.map().shards.size();
  ROSTRUM_CO_RETURN_IF_ERROR(CheckShard(view_.map(), list.shard));
  Result<NameStatePage> page =
      co_await leaders_.Call(list.shard, list, loop_.MakeDeadline(request.timeout));
  const bool is_needed = view_.map().CanMatch(list.pattern, list.shard);
  if (page.code() == ErrorCode::kLost && !is_needed) page = NameStatePage{.is_shard_lost = true};
  if (page.ok()) page->shard_count = shard_count;
  co_return page;
}

Task<Result<EmptyReply>> MetadataHandlers::AckVersions(session::AckRequest request) {
  AckRequest ack{.name = std::move(request.name),
                 .group = std::move(request.group),
                 .first_version = request.first_version,
                 .last_version = request.last_version,
                 .call_epoch = request.call_epoch,
                 .is_lost_event = request.is_lost_event,
                 .is_data_event = request.is_data_event,
                 .read_object = request.read_object};
  return leaders_.CallShard(ack, loop_.MakeDeadline(request.timeout));
}

Task<Result<EmptyReply>> MetadataHandlers::RetireVersion(session::RetireRequest request) {
  RetireRequest retire{.name = std::move(request.name),
                       .version = request.version,
                       .call_epoch = request.call_epoch};
  return leaders_.CallShard(retire, loop_.MakeDeadline(request.timeout));
}

}  // namespace rostrum
