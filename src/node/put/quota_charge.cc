#include "node/put/quota_charge.h"

#include "base/errors.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

Task<> ReleaseCharge(PutServices& services, ReleaseQuotaRequest request) {
  const TimePoint deadline = services.loop.MakeDeadline(services.view.settings().failure_timeout);
  std::ignore = co_await services.leaders.Call(request.shard, request, deadline);
}

}  // namespace

QuotaCharge::QuotaCharge(PutServices& services, const std::string& name, uint64_t size)
    : services_(services),
      request_{.shard = services.view.map().GetShard(GetStreamName(name)),
               .epoch = services.view.map().epoch,
               .charge_id = services.GenerateObjectId(),
               .name = name,
               .size = size},
      max_bytes_(services.view.map().GetStream(name).options.max_bytes) {}

QuotaCharge::~QuotaCharge() {
  if (is_commit_pending_) return;
  services_.quota_releases.Spawn(ReleaseCharge(services_, {request_.shard, request_.charge_id}));
}

void QuotaCharge::RenewWhile(std::function<bool()> is_needed) {
  renewal_.Spawn(RenewPeriodically(std::move(is_needed)));
}

Task<> QuotaCharge::RenewPeriodically(std::function<bool()> is_needed) {
  while (true) {
    const Duration interval = services_.view.settings().failure_timeout / 2;
    co_await Sleep(services_.loop, interval);
    if (!is_needed()) co_return;
    if (is_commit_pending_) continue;
    std::ignore = co_await services_.leaders.Call(request_.shard, request_,
                                                  services_.loop.MakeDeadline(interval));
  }
}

Task<Status> QuotaCharge::Acquire(TimePoint deadline) {
  EventLoop& loop = services_.loop;
  if (!loop.HasPassed(renewal_time_)) co_return Status();
  const Result<uint64_t> reply =
      co_await services_.leaders.Call(request_.shard, request_, deadline);
  if (reply.ok()) {
    token_ = *reply;
    // A put that is shorter than an election needs only one request.
    renewal_time_ = loop.MakeDeadline(services_.view.settings().GetSuspicionTimeout() / 4);
    co_return Status();
  }
  if (reply.code() == ErrorCode::kInvalidArgument || reply.code() == ErrorCode::kBackpressure)
    co_return reply.status();
  co_return MakeError(ErrorCode::kUnavailable,
                      "the usage of stream {:?} was not known before the timeout",
                      GetStreamName(request_.name));
}

}  // namespace rostrum
