#include "node/get/indirect_fetcher.h"

#include <algorithm>

#include "base/errors.h"
#include "cluster/placement.h"

namespace rostrum {
namespace {

// A peer that fetches more slowly than this is replaced.
constexpr double kMinBytesPerSecond = 10e6;
constexpr size_t kPaddingBytes = 9216;  // The largest common jumbo frame.
// A dropped reply blocks its connection, so a single failure is no reason to request padding.
constexpr uint32_t kFailureCountForPadding = 2;

}  // namespace

IndirectFetcher::IndirectFetcher(Rpc& rpc, ClusterView& view, ObjectFetcher& fetcher)
    : rpc_(rpc), view_(view), fetcher_(fetcher), handlers_(rpc.dispatcher()) {
  handlers_.Register(this, &IndirectFetcher::FetchForPeer);
}

Task<std::optional<NodeId>> IndirectFetcher::RequestCopy(const VersionRecord& record,
                                                         uint32_t failure_count) {
  if (!HasResponsiveHolder(record)) co_return std::nullopt;
  const bool can_reach_holder =
      co_await CanReachHolder(record, failure_count >= kFailureCountForPadding);
  if (can_reach_holder || !HasResponsiveHolder(record)) co_return std::nullopt;

  const std::optional<NodeId> peer = co_await FindReachablePeer(record);
  if (!peer) co_return std::nullopt;
  EventLoop& loop = rpc_.loop();
  const TimePoint deadline =
      loop.MakeDeadline(view_.settings().failure_timeout +
                        FromSeconds(static_cast<double>(record.object.size) / kMinBytesPerSecond));
  const IndirectFetchRequest request{record};
  const Future<Result<IndirectFetchReply>> reply(loop);
  TaskGroup tasks;
  tasks.Spawn(ResolveFuture(rpc_.Call(*peer, request, deadline), reply));
  tasks.Spawn(ResolveFuture(FailAtSuspicion(*peer, record), reply));
  co_await reply.Wait();
  co_return reply.GetValue().ok() ? peer : std::nullopt;
}

bool IndirectFetcher::HasResponsiveHolder(const VersionRecord& record) const {
  return std::ranges::any_of(record.replicas, [this](const ReplicaId& replica) {
    return replica.node != view_.local_node() && view_.IsResponsive(replica.node);
  });
}

Task<bool> IndirectFetcher::CanReachHolder(const VersionRecord& record, bool requests_padding) {
  const Future<bool> has_answered(rpc_.loop());
  TaskGroup probes;
  for (const ReplicaId& replica : record.replicas) {
    if (replica.node != view_.local_node())
      probes.Spawn(ProbeHolder(replica.node, requests_padding, has_answered));
  }
  // Meanwhile, the failure detector reports a holder that has failed for everyone.
  const TimePoint deadline = rpc_.loop().MakeDeadline(2 * view_.settings().GetSuspicionTimeout());
  const bool is_reachable = co_await has_answered.Wait(deadline);
  co_return is_reachable;
}

Task<> IndirectFetcher::ProbeHolder(NodeId holder, bool requests_padding,
                                    Future<bool> has_answered) {
  const IndirectFetchRequest request{.requests_padding = requests_padding};
  const Result<IndirectFetchReply> reply = co_await rpc_.Call(holder, request, kNoDeadline);
  if (reply.ok()) has_answered.SetValue(true);
}

// The probes start one by one in a random order. If the fastest peer always won, one that cannot
// reach the holders either would be chosen again at each attempt.
Task<std::optional<NodeId>> IndirectFetcher::FindReachablePeer(const VersionRecord& record) {
  EventLoop& loop = rpc_.loop();
  std::vector<NodeId> peers = ChoosePeerSet(view_.map(), view_.local_node());
  std::erase_if(peers, [&](NodeId peer) {
    return !view_.IsResponsive(peer) ||
           std::ranges::count(record.replicas, peer, &ReplicaId::node) > 0;
  });
  if (peers.empty()) co_return std::nullopt;
  const TimePoint deadline = loop.MakeDeadline(view_.settings().failure_timeout);
  const Future<NodeId> first_peer(loop);
  TaskGroup probes;
  while (!first_peer.IsReady() && !loop.HasPassed(deadline) && HasResponsiveHolder(record)) {
    if (!peers.empty()) {
      std::swap(peers[loop.GenerateRandom() % peers.size()], peers.back());
      probes.Spawn(ProbePeer(peers.back(), first_peer));
      peers.pop_back();
    }
    co_await first_peer.Wait(loop.MakeDeadline(view_.settings().GetSuspicionTimeout() / 4));
  }
  co_return first_peer.IsReady() ? std::optional(first_peer.GetValue()) : std::nullopt;
}

Task<> IndirectFetcher::ProbePeer(NodeId peer, Future<NodeId> first_peer) {
  const IndirectFetchRequest request;
  const Result<IndirectFetchReply> reply = co_await rpc_.Call(peer, request, kNoDeadline);
  if (reply.ok()) first_peer.SetValue(peer);
}

Task<Result<IndirectFetchReply>> IndirectFetcher::FailAtSuspicion(NodeId peer,
                                                                  const VersionRecord& record) {
  while (view_.IsResponsive(peer) && HasResponsiveHolder(record)) co_await view_.WaitForChange();
  co_return Status(ErrorCode::kUnavailable, "the peer or every holder is suspect");
}

Task<Result<IndirectFetchReply>> IndirectFetcher::FetchForPeer(IndirectFetchRequest request) {
  if (!request.record)
    co_return IndirectFetchReply{Bytes(request.requests_padding ? kPaddingBytes : 0)};
  ROSTRUM_CO_RETURN_IF_ERROR(ValidateDescriptor(request.record->object));
  const auto copy = co_await fetcher_.Fetch(std::move(*request.record), CopyPurpose::kRead,
                                            rpc_.loop().GetTime());
  ROSTRUM_CO_RETURN_IF_ERROR(copy);
  co_return IndirectFetchReply{};
}

}  // namespace rostrum
