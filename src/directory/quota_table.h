#pragma once

#include <map>
#include <set>
#include <string>

#include "directory/leader_context.h"
#include "directory/stream_usage.h"
#include "protocol/quota_messages.h"

namespace rostrum {

// Admits the puts of every node against the quotas of the streams that hash to this shard. A charge
// is granted if it fits beside the stream's live versions and its other charges. The charges are
// soft state of one term. A commit needs its shard's current token, which the quota table renews
// whenever it has forgotten a charge. See journal/quota-across-leader-changes.md.
class QuotaTable {
 public:
  QuotaTable(const LeaderContext& context, LeaderClient& leaders)
      : context_(context),
        leaders_(leaders),
        usage_reader_(context.loop(), context.view(), leaders) {}

  Task<Result<uint64_t>> Serve(ChargeQuotaRequest request);
  Task<Result<EmptyReply>> Serve(ReleaseQuotaRequest request);

  // These two concern this shard's commits, for the quota table of any shard.
  Task<Result<uint64_t>> Serve(RenewQuotaTokenRequest request);
  // Removes the token from `request`, and also the charge if the token is stale. The caller must
  // propose it without suspending.
  void CheckToken(CommitRequest& request) const;

 private:
  struct ChargedBytes {
    uint64_t granted = 0;  // This and the next two only grow.
    uint64_t released = 0;
    uint64_t max_size = 0;  // Of the requests.
    std::multiset<uint64_t> granted_name_hashes;
  };

  struct Charge {
    ChargedBytes* stream_bytes = nullptr;
    uint64_t granted_bytes = 0;  // 0 until the charge is granted.
    TimePoint expiry_time;
    uint64_t name_hash = 0;
    RaftGroupId name_shard{};
  };

  struct IssuedToken {
    uint64_t renewal_id = 0;
    uint64_t token = 0;
  };

  void ReleaseCharge(ObjectId charge_id);
  // On success, `tokens_` has every shard until the caller's next suspension.
  Task<Status> AwaitTokens();
  Task<Status> RenewMissingTokens();
  void ExpireCharges();
  // Returns what the put of a name that is ahead in its run leaves to the other names (I19).
  uint64_t GetRunReserve(const std::string& stream, uint64_t max_bytes) const;
  // A name that is not ahead takes at most its share of that reserve: either with its first live
  // versions, or with the last ones before an equal share of `max_bytes`.
  Task<bool> IsNameAhead(const ChargeQuotaRequest& request, uint64_t max_bytes);

  const LeaderContext& context_;
  LeaderClient& leaders_;
  SpaceUsageReader usage_reader_;
  std::map<std::string, ChargedBytes> streams_;  // Only declared streams have a quota.
  std::map<ObjectId, Charge> charges_;
  TimePoint next_expiry_check_time_;
  std::map<RaftGroupId, uint64_t> tokens_;            // By the shard that has issued them.
  std::map<RaftGroupId, IssuedToken> issued_tokens_;  // By the quota table's shard.
  std::optional<Future<Status>> renewal_;
  TaskGroup renewal_tasks_;
};

}  // namespace rostrum
