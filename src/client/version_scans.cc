#include "client/version_scans.h"

#include <algorithm>
#include <atomic>
#include <deque>
#include <tuple>

#include "client/pattern_check.h"
#include "protocol/batch_session_messages.h"
#include "protocol/names.h"
#include "protocol/version_list_messages.h"

namespace rostrum {
namespace {

constexpr size_t kMaxConcurrentShardCount = 8;

bool PrecedesInListing(const VersionInfo& first, const VersionInfo& second) {
  return std::tie(first.name, first.version) < std::tie(second.name, second.version);
}

}  // namespace

// Merges the pages of the shards, each of which scans its names in order.
class VersionIterator::Impl {
 public:
  Impl(std::shared_ptr<Client::Impl> client, std::string_view pattern)
      : client_(std::move(client)), pattern_(pattern) {}

  Result<std::vector<VersionInfo>> GetNextPage(const CallOptions& options) {
    client::CallContext call(options);
    std::unique_lock lock(mutex_);
    while (true) {
      std::vector<VersionInfo> page = MergeShards();
      if (!page.empty() || (has_begun_ && shards_.empty())) return page;
      const uint64_t round_number = round_number_;
      const bool has_begun = has_begun_;
      std::vector<ListVersionsRequest> requests = PlanRequests();
      lock.unlock();
      if (!has_begun) ROSTRUM_RETURN_IF_ERROR(PlanFirstRequests(requests, call));
      Result<std::vector<VersionPage<VersionInfo>>> pages = ReadPages(requests, call);
      ROSTRUM_RETURN_IF_ERROR(pages);
      lock.lock();
      if (round_number != round_number_) continue;  // Another thread has added these pages.
      ++round_number_;
      has_begun_ = true;
      for (size_t i = 0; i < requests.size(); ++i) AddPage(requests[i].shard, (*pages)[i]);
    }
  }

  uint64_t epoch() const { return epoch_; }

 private:
  struct ShardScan {
    std::deque<VersionInfo> versions;
    std::optional<ScanCursor> cursor;  // Empty after the last page.
  };

  Status PlanFirstRequests(std::vector<ListVersionsRequest>& requests, client::CallContext& call) {
    if (pattern_ != "*") ROSTRUM_RETURN_IF_ERROR(client::CheckPattern(*client_, pattern_, call));
    const auto clocks = client_->Call(session::BeginScanRequest{pattern_}, call);
    ROSTRUM_RETURN_IF_ERROR(clocks);
    uint64_t epoch = UINT64_MAX;
    for (const auto& [shard, clock] : *clocks) {
      requests.push_back({shard, pattern_});
      epoch = std::min(epoch, ToInteger(clock.applied_epoch));
    }
    epoch_ = epoch;
    return {};
  }

  // Names hash evenly, so the shards' pages run out at about the same time.
  std::vector<ListVersionsRequest> PlanRequests() const {
    constexpr size_t kMinBufferedVersionCount = 128;
    std::vector<ListVersionsRequest> requests;
    for (const auto& [shard, scan] : shards_) {
      if (!scan.cursor || scan.versions.size() >= kMinBufferedVersionCount) continue;
      requests.push_back({.shard = shard, .pattern = pattern_, .cursor = *scan.cursor});
    }
    return requests;
  }

  Result<std::vector<VersionPage<VersionInfo>>> ReadPages(
      const std::vector<ListVersionsRequest>& requests, client::CallContext& call) {
    std::vector<VersionPage<VersionInfo>> pages(requests.size());
    const auto read_page = [&](uint32_t index, client::CallContext& page_call) {
      auto page = client_->Call(session::ListVersionsRequest{requests[index]}, page_call);
      if (page.ok()) pages[index] = std::move(*page);
      return page.status();
    };
    ROSTRUM_RETURN_IF_ERROR(client_->GetSession()->workers->ForEachIndex(
        requests.size(), std::min(requests.size(), kMaxConcurrentShardCount), call, read_page));
    return pages;
  }

  void AddPage(RaftGroupId shard, VersionPage<VersionInfo>& page) {
    ShardScan& scan = shards_[shard];
    std::merge(std::move_iterator(page.live_versions.begin()),
               std::move_iterator(page.live_versions.end()),
               std::move_iterator(page.lost_versions.begin()),
               std::move_iterator(page.lost_versions.end()), std::back_inserter(scan.versions),
               PrecedesInListing);
    scan.cursor = std::move(page.next_cursor);
  }

  // Removes the versions that no later page of any shard can precede.
  std::vector<VersionInfo> MergeShards() {
    std::optional<VersionInfo> limit;
    for (const auto& [shard, scan] : shards_) {
      if (!scan.cursor) continue;
      VersionInfo next{.name = scan.cursor->name, .version = scan.cursor->version};
      if (!limit || PrecedesInListing(next, *limit)) limit = std::move(next);
    }
    std::vector<VersionInfo> page;
    for (auto& [shard, scan] : shards_) {
      while (!scan.versions.empty() &&
             (!limit || PrecedesInListing(scan.versions.front(), *limit))) {
        page.push_back(std::move(scan.versions.front()));
        scan.versions.pop_front();
      }
    }
    std::erase_if(shards_, [](const auto& entry) {
      return !entry.second.cursor && entry.second.versions.empty();
    });
    std::ranges::sort(page, PrecedesInListing);
    return page;
  }

  const std::shared_ptr<Client::Impl> client_;
  const std::string pattern_;
  std::atomic<uint64_t> epoch_ = 0;
  std::mutex mutex_;
  bool has_begun_ = false;
  uint64_t round_number_ = 0;
  std::map<RaftGroupId, ShardScan> shards_;  // Those with further versions.
  client::ForkGuard fork_guard_{mutex_, {}};
};

Result<std::vector<VersionInfo>> VersionIterator::GetNextPage(const CallOptions& call) {
  return impl_->GetNextPage(call);
}

uint64_t VersionIterator::GetEpoch() const { return impl_->epoch(); }

Result<VersionIterator> Client::ListVersions(std::string_view pattern) {
  if (pattern != "*") ROSTRUM_RETURN_IF_ERROR(ValidatePattern(pattern));
  return VersionIterator(std::make_shared<VersionIterator::Impl>(impl_, pattern));
}

Result<uint64_t> client::RetireMatchingVersions(Client::Impl& client, std::string_view pattern,
                                                CallContext& call) {
  // The clocks bind each request to this call, so one that a frozen node sends late exempts the
  // versions that committed afterwards.
  const auto clocks = client.Call(session::BeginScanRequest{std::string(pattern)}, call);
  ROSTRUM_RETURN_IF_ERROR(clocks);
  const std::vector<std::pair<RaftGroupId, ShardClock>> shards(clocks->begin(), clocks->end());
  std::atomic<uint64_t> retired_count = 0;
  const auto retire_in_shard = [&](uint32_t index, CallContext& shard_call) -> Status {
    RetireMatchingRequest request{shards[index].first, std::string(pattern),
                                  shards[index].second.log_time};
    while (true) {
      const auto reply = client.Call(session::RetireMatchingRequest{request}, shard_call);
      ROSTRUM_RETURN_IF_ERROR(reply);
      retired_count += reply->retired_count;
      if (!reply->next_cursor) return {};
      ROSTRUM_RETURN_IF_ERROR(shard_call.CheckInterruption());
      request.cursor = *reply->next_cursor;
    }
  };
  ROSTRUM_RETURN_IF_ERROR(client.GetSession()->workers->ForEachIndex(
      shards.size(), std::min(shards.size(), kMaxConcurrentShardCount), call, retire_in_shard));
  return retired_count.load();
}

}  // namespace rostrum
