#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "net/rpc.h"
#include "protocol/detour_messages.h"
#include "transfer/link_scheduler.h"

namespace rostrum {

// The links of a slow transfer's two ends, and of a few other nodes that could relay it.
struct LinkSurvey {
  LinkLoadReply reader;
  std::optional<LinkLoadReply> source;  // Empty unless it answered in time.
  // The least busy first, and those whose own transfers are late last.
  std::vector<std::pair<NodeId, LinkLoadReply>> peers;
  Duration source_answer_time{};  // Without an answer, the duration of the survey.

  // True if some node has carried much more than the reader's link does now.
  bool HasReaderHeadroom() const;
  // True if the source's other readers, or a load on every link, explain a transfer's low rate.
  bool ExplainsRate(double connection_bytes_per_second, uint64_t connection_count) const;
};

// A link has headroom while it carries less than this share of a rate that is known to be possible.
inline constexpr double kMaxHeadroomUtilization = 0.6;

LinkLoadReply DescribeLinks(const LinkScheduler& uplink, const LinkScheduler& downlink);

// Asks `source`, if it is set, and `peers`. Waits until `timeout` for the first peer, and then for
// `straggler_timeout`. `is_late` tells `source` that its transfer is late. The caller sets
// `reader`.
Task<LinkSurvey> SurveyLinks(Rpc& rpc, std::optional<NodeId> source, bool is_late,
                             std::vector<NodeId> peers, Duration timeout,
                             Duration straggler_timeout);

}  // namespace rostrum
