#include "cli/version_listing.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include "base/errors.h"
#include "cli/version_report.h"
#include "client/name_states.h"
#include "client/pattern_check.h"
#include "protocol/version_list_messages.h"

namespace rostrum {
namespace {

struct ListedVersion {
  VersionInfo info;
  bool is_lost = false;
};

// Checks `pattern`, and returns the clock of each shard.
Result<std::vector<ShardClock>> BeginScan(Client::Impl& impl, const std::string& pattern,
                                          const CallOptions& call) {
  client::CallContext context(call);
  if (pattern != "*") ROSTRUM_RETURN_IF_ERROR(client::CheckPattern(impl, pattern, context));
  return impl.Call(session::ReadClocksRequest(), context);
}

// Returns them in the order of their names and numbers.
Result<std::vector<ListedVersion>> ListVersions(Client& client, const std::string& pattern,
                                                bool omits_live_versions, const CallOptions& call) {
  Client::Impl& impl = client::NameStateAccess::GetImpl(client);
  const auto clocks = BeginScan(impl, pattern, call);
  ROSTRUM_RETURN_IF_ERROR(clocks);
  std::vector<ListedVersion> versions;
  ListVersionsRequest request{.pattern = pattern, .omits_live_versions = omits_live_versions};
  while (ToInteger(request.shard) < clocks->size()) {
    Result<VersionPage<VersionInfo>> page = impl.Call(session::ListVersionsRequest{request}, call);
    ROSTRUM_RETURN_IF_ERROR(page);
    for (VersionInfo& info : page->live_versions) versions.push_back({std::move(info), false});
    for (VersionInfo& info : page->lost_versions) versions.push_back({std::move(info), true});
    request.cursor = page->next_cursor.value_or(ScanCursor());
    if (!page->next_cursor) request.shard = GetSuccessor(request.shard);
  }
  std::ranges::sort(versions, {}, [](const ListedVersion& version) {
    return std::tie(version.info.name, version.info.version);
  });
  return versions;
}

Status RetireLostInShards(Client& client, const std::string& pattern, const CallOptions& call,
                          uint64_t& retired_count) {
  Client::Impl& impl = client::NameStateAccess::GetImpl(client);
  const auto clocks = BeginScan(impl, pattern, call);
  ROSTRUM_RETURN_IF_ERROR(clocks);
  RetireLostVersionsRequest request{.pattern = pattern};
  while (ToInteger(request.shard) < clocks->size()) {
    request.call_log_time = (*clocks)[ToInteger(request.shard)].log_time;
    const auto reply = impl.Call(session::RetireLostVersionsRequest{request}, call);
    ROSTRUM_RETURN_IF_ERROR(reply);
    retired_count += reply->retired_count;
    request.cursor = reply->next_cursor.value_or(ScanCursor());
    if (!reply->next_cursor) request.shard = GetSuccessor(request.shard);
  }
  return {};
}

}  // namespace

Status PrintVersions(Client& client, const std::string& pattern, const std::string& state,
                     bool json, const CallOptions& call) {
  const auto versions = ListVersions(client, pattern, state == "lost", call);
  ROSTRUM_RETURN_IF_ERROR(versions);
  for (const auto& [info, is_lost] : *versions) {
    if (is_lost && state == "live") continue;
    if (json) {
      Json value = ConvertToJson(info);
      value["state"] = is_lost ? "lost" : "live";
      PrintJson(value);
    } else {
      fmt::print("{}{}\n", DescribeVersion(info), is_lost ? ", lost" : "");
    }
  }
  return {};
}

Status RetireLostVersions(Client& client, const std::string& pattern, const CallOptions& call) {
  uint64_t retired_count = 0;
  const Status status = RetireLostInShards(client, pattern, call, retired_count);
  if (status.ok() || retired_count > 0) fmt::print("Retired {} lost versions.\n", retired_count);
  return status;
}

}  // namespace rostrum
