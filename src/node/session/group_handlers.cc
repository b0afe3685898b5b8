#include "node/session/group_handlers.h"

#include <algorithm>
#include <iterator>

#include "base/errors.h"
#include "protocol/names.h"

namespace rostrum {

GroupHandlers::GroupHandlers(SessionContext& context)
    : context_(context), handlers_(context.dispatcher) {
  handlers_.Register(this, &GroupHandlers::DescribeGroup);
  handlers_.Register(this, &GroupHandlers::EvictMember);
  handlers_.Register(this, &GroupHandlers::RetryParked);
}

Task<Result<GroupDescription>> GroupHandlers::DescribeGroup(session::DescribeGroupRequest request) {
  ROSTRUM_CO_RETURN_IF_ERROR(ValidateGroupName(request.group));
  DescribeGroupRequest describe{.group = std::move(request.group)};
  auto parts = co_await context_.leaders.CallAllShards(describe,
                                                       context_.loop.MakeDeadline(request.timeout));
  GroupDescription description;
  for (Result<GroupDescription>& part : parts) {
    ROSTRUM_CO_RETURN_IF_ERROR(part);
    std::ranges::move(part->members, std::back_inserter(description.members));
    std::ranges::move(part->parked_versions, std::back_inserter(description.parked_versions));
    description.parked_count += part->parked_count;
  }
  co_return description;
}

Task<Result<EmptyReply>> GroupHandlers::EvictMember(session::EvictMemberRequest request) {
  const EvictMemberRequest evict{context_.view.map().GetShard(request.group), request.group,
                                 request.member, context_.view.settings().failure_timeout};
  return context_.leaders.Call(evict.shard, evict, context_.loop.MakeDeadline(request.timeout));
}

Task<Result<uint64_t>> GroupHandlers::RetryParked(session::RetryParkedRequest request) {
  ROSTRUM_CO_RETURN_IF_ERROR(ValidateGroupName(request.group));
  if (!request.name.empty()) ROSTRUM_CO_RETURN_IF_ERROR(ValidateName(request.name));
  RetryParkedRequest retry{.group = std::move(request.group), .name = std::move(request.name)};
  const auto counts =
      co_await context_.leaders.CallAllShards(retry, context_.loop.MakeDeadline(request.timeout));
  uint64_t total_count = 0;
  for (const Result<uint64_t>& count : counts) {
    ROSTRUM_CO_RETURN_IF_ERROR(count);
    total_count += *count;
  }
  co_return total_count;
}

}  // namespace rostrum
