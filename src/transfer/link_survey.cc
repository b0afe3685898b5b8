#include "transfer/link_survey.h"

#include <algorithm>

#include "base/notifier.h"

namespace rostrum {
namespace {

struct RunningSurvey {
  Notifier answered;
  std::optional<NodeId> source;
  TimePoint start_time;
  LinkSurvey result;
};

Task<> AskForLinkLoad(Rpc& rpc, NodeId node, LinkLoadRequest request, RunningSurvey& survey) {
  const Result<LinkLoadReply> reply = co_await rpc.Call(node, request, kNoDeadline);
  if (reply.ok() && node == survey.source) {
    survey.result.source = *reply;
    survey.result.source_answer_time = rpc.loop().GetTime() - survey.start_time;
  } else if (reply.ok()) {
    survey.result.peers.emplace_back(node, *reply);
  }
  survey.answered.NotifyAll();
}

bool HasHeadroom(uint64_t bytes_per_second, uint64_t possible_bytes_per_second) {
  return static_cast<double>(bytes_per_second) <
         kMaxHeadroomUtilization * static_cast<double>(possible_bytes_per_second);
}

uint64_t FindPeakRate(const LinkSurvey& survey) {
  uint64_t rate = std::max(survey.reader.peak_bytes_per_second,
                           survey.source.value_or(LinkLoadReply()).peak_bytes_per_second);
  for (const auto& [node, load] : survey.peers) rate = std::max(rate, load.peak_bytes_per_second);
  return rate;
}

}  // namespace

bool LinkSurvey::HasReaderHeadroom() const {
  return HasHeadroom(reader.received_bytes_per_second, FindPeakRate(*this));
}

bool LinkSurvey::ExplainsRate(double connection_bytes_per_second, uint64_t connection_count) const {
  // A full uplink gives each of its connections about the same rate.
  if (source && source->sending_connection_count >= 2 * connection_count &&
      !HasHeadroom(
          static_cast<uint64_t>(connection_bytes_per_second) * source->sending_connection_count,
          FindPeakRate(*this))) {
    return true;
  }
  return std::ranges::all_of(peers, [this](const auto& peer) {
    const LinkLoadReply& load = peer.second;
    return load.receiving_connection_count > 0 &&
           !HasHeadroom(reader.received_bytes_per_second, load.received_bytes_per_second);
  });
}

LinkLoadReply DescribeLinks(const LinkScheduler& uplink, const LinkScheduler& downlink) {
  const LinkScheduler::Load load = downlink.GetLoad();
  return {.sending_connection_count = uplink.GetLoad().connection_count,
          .receiving_connection_count = load.connection_count,
          .received_bytes_per_second =
              static_cast<uint64_t>(load.connection_count == 0 ? 0 : load.bytes_per_second),
          .peak_bytes_per_second = static_cast<uint64_t>(load.peak_bytes_per_second)};
}

Task<LinkSurvey> SurveyLinks(Rpc& rpc, std::optional<NodeId> source, bool is_late,
                             std::vector<NodeId> peers, Duration timeout,
                             Duration straggler_timeout) {
  EventLoop& loop = rpc.loop();
  RunningSurvey survey{Notifier(loop), source, loop.GetTime()};
  TaskGroup calls;
  if (source) calls.Spawn(AskForLinkLoad(rpc, *source, {is_late}, survey));
  for (const NodeId peer : peers) calls.Spawn(AskForLinkLoad(rpc, peer, {}, survey));
  for (TimePoint deadline = loop.MakeDeadline(timeout);
       calls.GetTaskCount() > 0 && !loop.HasPassed(deadline);) {
    co_await survey.answered.Wait(deadline);
    if (!survey.result.peers.empty())
      deadline = std::min(deadline, loop.MakeDeadline(straggler_timeout));
  }
  if (!survey.result.source) survey.result.source_answer_time = loop.GetTime() - survey.start_time;
  // A slow path has few connections, so their count alone would prefer a late source.
  std::ranges::stable_sort(survey.result.peers, {}, [](const auto& peer) {
    const LinkLoadReply& load = peer.second;
    return std::pair(load.is_late_source,
                     load.sending_connection_count + load.receiving_connection_count);
  });
  co_return std::move(survey.result);
}

}  // namespace rostrum
