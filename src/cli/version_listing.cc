#include "cli/version_listing.h"

#include <algorithm>
#include <atomic>
#include <tuple>
#include <vector>

#include "base/errors.h"
#include "base/parallel.h"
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

// Returns them in the order of their names and numbers.
Result<std::vector<ListedVersion>> ListVersions(Client& client, const std::string& pattern,
                                                bool omits_live_versions, const CallOptions& call) {
  Client::Impl& impl = client::NameStateAccess::GetImpl(client);
  client::CallContext context(call);
  if (pattern != "*") ROSTRUM_RETURN_IF_ERROR(client::CheckPattern(impl, pattern, context));
  const auto clocks = impl.Call(session::ReadClocksRequest(), context);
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
  constexpr size_t kThreadCount = 32;
  const auto versions = ListVersions(client, pattern, /*omits_live_versions=*/true, call);
  ROSTRUM_RETURN_IF_ERROR(versions);
  std::atomic<uint64_t> retired_count = 0;
  const Status status = RunUntilFirstError(versions->size(), kThreadCount, [&](size_t index) {
    const VersionInfo& info = (*versions)[index].info;
    // A holder may have returned since the listing.
    const Status lookup = client.Stat(info.name, {info.version}, call).status();
    if (lookup.code() != ErrorCode::kLost)
      return lookup.code() == ErrorCode::kRetired ? Status() : lookup;
    Status retirement = client.Retire(info.name, info.version, call);
    if (retirement.ok()) ++retired_count;
    return retirement;
  });
  fmt::print("Retired {} lost versions.\n", retired_count.load());
  return status;
}

}  // namespace rostrum
