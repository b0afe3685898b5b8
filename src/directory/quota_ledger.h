#pragma once

#include <map>
#include <string>

#include "directory/leader_context.h"
#include "directory/stream_usage.h"
#include "protocol/quota_messages.h"

namespace rostrum {

// Admits the puts of every node against the quotas of the streams that hash to this shard. A charge
// is granted if it fits beside the stream's live versions and its other charges. The charges are
// soft state of one term. See journal/admission.md.
class QuotaLedger {
 public:
  QuotaLedger(const LeaderContext& context, LeaderClient& leaders)
      : context_(context), usage_reader_(context.loop(), context.view(), leaders) {}

  Task<Result<EmptyReply>> AddCharge(ChargeQuotaRequest request);
  void ReleaseCharge(ObjectId charge_id);

 private:
  // Both only grow.
  struct ChargedBytes {
    uint64_t granted = 0;
    uint64_t released = 0;
  };

  struct Charge {
    ChargedBytes* stream_bytes = nullptr;
    uint64_t granted_bytes = 0;  // 0 until the charge is granted.
    TimePoint expiry_time;
  };

  void ExpireCharges();

  const LeaderContext& context_;
  SpaceUsageReader usage_reader_;
  std::map<std::string, ChargedBytes> streams_;  // Only declared streams have a quota.
  std::map<ObjectId, Charge> charges_;
  TimePoint next_expiry_check_time_;
};

}  // namespace rostrum
