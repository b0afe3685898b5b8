#include "node/get/segment_relay.h"

#include <algorithm>

#include "base/errors.h"
#include "base/future.h"

namespace rostrum {
namespace {

constexpr size_t kTreeFanOut = 4;
constexpr int kMaxSegmentAttemptCount = 3;

// The order of two nodes depends only on the object, and a relay fetches only from an earlier one.
// So relays cannot wait for each other, even if their maps differ.
std::vector<NodeId> RankCandidates(const ClusterMap& map,
                                   const session::LocateSegmentsRequest& request) {
  std::vector<NodeId> nodes = map.ListLiveNodes();
  std::erase_if(nodes, [&](NodeId node) { return std::ranges::count(request.holders, node) > 0; });
  const uint64_t seed = hash_value(request.object.id);
  std::ranges::sort(nodes, {}, [seed](NodeId node) { return MixBits(ToInteger(node) + seed); });
  return nodes;
}

// The candidates form groups with one relay per segment, and the groups form a tree. Returns the
// responsive relays of a segment from the root to the group of this node.
std::vector<NodeId> SelectRelayPath(const ClusterView& view, const std::vector<NodeId>& candidates,
                                    const session::LocateSegmentsRequest& request,
                                    uint32_t segment_index) {
  const size_t segment_count = CountSegments(request.object);
  const size_t group_count = std::max<size_t>(candidates.size() / segment_count, 1);
  const size_t rank = std::ranges::find(candidates, view.local_node()) - candidates.begin();
  std::vector<NodeId> path;
  for (size_t group = rank / segment_count % group_count;; group = (group - 1) / kTreeFanOut) {
    const size_t offset = (size_t{segment_index} + request.retry_count) %
                          (group_count == 1 ? candidates.size() : segment_count);
    const NodeId relay = candidates[group * segment_count + offset];
    if (view.IsResponsive(relay)) path.insert(path.begin(), relay);
    if (group == 0) return path;
  }
}

}  // namespace

SegmentRelay::SegmentRelay(Rpc& rpc, const ClusterView& view, Store& store, BulkTransfer& transfer)
    : rpc_(rpc), view_(view), store_(store), transfer_(transfer), handlers_(rpc.dispatcher()) {
  handlers_.Register(this, &SegmentRelay::CacheSegment);
}

Task<session::LocateSegmentsRequest::Reply> SegmentRelay::LocateSegments(
    session::LocateSegmentsRequest request) {
  const std::vector<NodeId> candidates = RankCandidates(view_.map(), request);
  std::vector<Task<std::optional<NodeContact>>> calls;
  for (const uint32_t index : request.segment_indexes) {
    if (candidates.empty() ||
        std::max<size_t>(index, calls.size()) >= CountSegments(request.object))
      co_return session::LocateSegmentsRequest::Reply();
    calls.push_back(RequestSegment({request.object, index, request.holders,
                                    SelectRelayPath(view_, candidates, request, index)}));
  }
  co_return co_await RunAll(rpc_.loop(), std::move(calls));
}

Task<std::optional<NodeContact>> SegmentRelay::RequestSegment(CacheSegmentRequest request) {
  if (request.ancestors.empty() || !view_.IsResponsive(request.ancestors.back()))
    co_return std::nullopt;
  const NodeContact relay = view_.map().FindNode(request.ancestors.back())->contact;
  request.ancestors.pop_back();
  const TimePoint deadline = rpc_.loop().MakeDeadline(2 * view_.settings().GetSuspicionTimeout());
  const Result<EmptyReply> reply = co_await rpc_.Call(relay.GetId(), request, deadline);
  if (!reply.ok()) co_return std::nullopt;
  co_return relay;
}

Task<Result<EmptyReply>> SegmentRelay::CacheSegment(CacheSegmentRequest request) {
  ROSTRUM_CO_RETURN_IF_ERROR(ValidateDescriptor(request.object));
  if (request.segment_index >= CountSegments(request.object) || request.holders.empty()) {
    co_return MakeError(ErrorCode::kInvalidArgument, "{:?} has no holder or no segment_index {}",
                        request.object.name, request.segment_index);
  }
  const ObjectSegment segment = GetSegment(request.object, request.segment_index);
  auto copy =
      co_await store_.CreateCopy(segment.descriptor, CopyPurpose::kRead, rpc_.loop().GetTime());
  if (copy.code() == ErrorCode::kAlreadyExists) co_return EmptyReply{};
  ROSTRUM_CO_RETURN_IF_ERROR(copy);
  fetches_.Spawn(FetchSegment(std::move(*copy), std::move(request)));
  co_return EmptyReply{};
}

Task<> SegmentRelay::FetchSegment(std::shared_ptr<Copy> copy, CacheSegmentRequest request) {
  const std::optional<NodeContact> parent = co_await RequestSegment(request);
  if (parent) {
    const FetchOptions options{.sources = {parent->GetId()}};
    const Status status = co_await transfer_.Fetch(copy, options);
    if (status.ok()) co_return;
  }
  FetchOptions options{.holders = std::move(request.holders)};
  std::vector<NodeId>& holders = options.holders;
  std::ranges::sort(holders);
  std::swap(holders.front(), holders[request.segment_index % holders.size()]);
  options.source_offset = {request.object.id,
                           GetSegment(request.object, request.segment_index).first_chunk_index};
  // Every relay fetches at once, so connections time out in the queue of a holder's link. A failed
  // segment would cost all readers another round, and more connections would lengthen the queue. So
  // the first attempts name their chunks, which uses one holder at a time and no detour.
  const auto is_responsive = [this](NodeId holder) { return view_.IsResponsive(holder); };
  Status status;
  for (int attempt_count = 1; attempt_count <= kMaxSegmentAttemptCount; ++attempt_count) {
    options.chunk_indexes.clear();
    if (attempt_count < kMaxSegmentAttemptCount)
      options.chunk_indexes = ListMissingChunks(*copy, options);
    status = co_await transfer_.Fetch(copy, options);
    if (status.code() != ErrorCode::kUnavailable || std::ranges::none_of(holders, is_responsive))
      break;
  }
  // The removal fails the reads that wait for the missing chunks.
  if (!status.ok()) store_.RemoveCopy(copy->GetDescriptor().id);
}

}  // namespace rostrum
