// Acknowledgements in batches.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "client/session.h"
#include "protocol/ack_messages.h"
#include "rostrum/client.h"

namespace rostrum::client {

// What the group has done with a version, which matters if the version is lost by now.
enum class AckOutcome : uint8_t {
  kUnknown,   // It counts as consumed unless it is lost.
  kConsumed,  // Even if it is lost.
  kSkipped,   // It was lost, must not retire, and is delivered again if it returns.
};

// Fails with kInvalidArgument for a malformed name, group or range.
Result<AckRequest> MakeEventAck(const Event& event, std::string_view group, Epoch epoch);

// Returns one status for each of `acknowledgements`. It is safe to repeat any of them.
std::vector<Status> SendAcknowledgements(Session& session,
                                         std::span<const AckRequest> acknowledgements,
                                         CallContext& call);

// Like Client::AckRanges, for a caller that knows the `outcome` of the versions.
Status AckRanges(Client& client, std::span<const Backlog::Range> ranges, std::string_view group,
                 uint64_t epoch, AckOutcome outcome, const CallOptions& call);

}  // namespace rostrum::client
