#include "client/acknowledgements.h"

#include <algorithm>

#include "client/client_impl.h"
#include "client/name_states.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

Result<AckRequest> MakeRangeAck(const Backlog::Range& range, std::string_view group, Epoch epoch,
                                client::AckOutcome outcome) {
  ROSTRUM_RETURN_IF_ERROR(ValidateName(range.name));
  ROSTRUM_RETURN_IF_ERROR(ValidateGroupName(group));
  if (range.version == 0 || range.last_version < range.version) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the versions {}..{} of {:?} are no range; versions are numbered from 1",
                     range.version, range.last_version, range.name);
  }
  return AckRequest{.name = range.name,
                    .group = std::string(group),
                    .first_version = range.version,
                    .last_version = range.last_version,
                    .call_epoch = epoch,
                    .is_lost_event = outcome == client::AckOutcome::kSkipped,
                    .is_data_event = outcome == client::AckOutcome::kConsumed};
}

Status SendAndGetFirstFailure(Client::Impl& impl, std::span<const AckRequest> acknowledgements,
                              const CallOptions& call) {
  client::CallContext context(call);
  const std::vector<Status> statuses =
      client::SendAcknowledgements(*impl.GetSession(), acknowledgements, context);
  const auto failure = std::ranges::find_if_not(statuses, &Status::ok);
  if (failure == statuses.end()) return {};
  return MakeError(failure->code(), "{} of {} acknowledgements failed, first that of {:?}: {}",
                   statuses.size() - std::ranges::count_if(statuses, &Status::ok), statuses.size(),
                   acknowledgements[failure - statuses.begin()].name, failure->message());
}

}  // namespace

Result<AckRequest> client::MakeEventAck(const Event& event, std::string_view group, Epoch epoch) {
  AckOutcome outcome = AckOutcome::kUnknown;
  if (event.kind == EventKind::kData) outcome = AckOutcome::kConsumed;
  if (event.kind == EventKind::kLost) outcome = AckOutcome::kSkipped;
  return MakeRangeAck({event.name, event.version, event.last_version}, group, epoch, outcome);
}

std::vector<Status> client::SendAcknowledgements(Session& session,
                                                 std::span<const AckRequest> acknowledgements,
                                                 CallContext& call) {
  std::vector<Status> statuses;
  while (statuses.size() < acknowledgements.size()) {
    const auto rest = acknowledgements.subspan(statuses.size());
    const auto batch = rest.first(std::min(rest.size(), kMaxAcksPerBatch));
    const auto reply =
        session.connections->Call(session::AckBatchRequest{{batch.begin(), batch.end()}}, call);
    if (!reply.ok()) {
      statuses.resize(acknowledgements.size(), reply.status());
      break;
    }
    for (const Status& status : reply->message) {
      const bool is_unknown = status.code() == ErrorCode::kOutcomeUnknown;
      statuses.push_back(is_unknown ? Status(ErrorCode::kUnavailable, status.message()) : status);
    }
  }
  return statuses;
}

Status client::AckRanges(Client& client, std::span<const Backlog::Range> ranges,
                         std::string_view group, uint64_t epoch, AckOutcome outcome,
                         const CallOptions& call) {
  std::vector<AckRequest> acknowledgements;
  for (const Backlog::Range& range : ranges) {
    Result<AckRequest> request = MakeRangeAck(range, group, Epoch{epoch}, outcome);
    ROSTRUM_RETURN_IF_ERROR(request);
    acknowledgements.push_back(std::move(*request));
  }
  return SendAndGetFirstFailure(NameStateAccess::GetImpl(client), acknowledgements, call);
}

Status Client::AckRanges(std::span<const Backlog::Range> ranges, std::string_view group,
                         uint64_t epoch, const CallOptions& call) {
  return client::AckRanges(*this, ranges, group, epoch, client::AckOutcome::kUnknown, call);
}

Status Client::AckMany(std::span<const Event> events, const CallOptions& call) {
  std::vector<AckRequest> acknowledgements;
  for (const Event& event : events) {
    if (event.group.empty() || event.kind == EventKind::kRollback) continue;
    if (event.space_id != 0 && event.space_id != impl_->space_id()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the event of version {} of {:?} comes from another space", event.version,
                       event.name);
    }
    Result<AckRequest> request = client::MakeEventAck(event, event.group, Epoch{event.epoch});
    ROSTRUM_RETURN_IF_ERROR(request);
    acknowledgements.push_back(std::move(*request));
  }
  return SendAndGetFirstFailure(*impl_, acknowledgements, call);
}

}  // namespace rostrum
