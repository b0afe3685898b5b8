// The alternative to the swarm: one tree per stripe of chunks. Each reader is an interior node of
// one tree and a leaf of the others, so it uploads as much as it downloads.

#include <algorithm>
#include <numeric>

#include "base/future.h"
#include "store/copy_completion.h"
#include "transfer/relay/reader_tracker.h"
#include "transfer/relay/relay.h"

namespace rostrum {
namespace {

// Also the number of children of an interior node.
constexpr uint32_t kStripeCount = 4;

// Returns the ancestors of `list.position` in the tree of `stripe`, from its parent to the root. An
// interior node's ancestors registered before it, so different lists cannot form a cycle.
std::vector<NodeId> ListAncestors(const ReaderList& list, uint32_t stripe) {
  // The tree in heap order, as positions in `list.readers`.
  std::vector<uint32_t> tree(list.readers.size());
  std::iota(tree.begin(), tree.end(), 0);
  std::stable_partition(tree.begin(), tree.end(),
                        [&](uint32_t position) { return position % kStripeCount == stripe; });
  const auto entry = std::ranges::find(tree, list.position);
  std::vector<NodeId> ancestors;
  if (entry == tree.end()) return ancestors;
  for (size_t index = entry - tree.begin(); index > 0;) {
    index = (index - 1) / kStripeCount;
    ancestors.push_back(list.readers[tree[index]]);
  }
  return ancestors;
}

class StripedRelay : public Relay {
 public:
  StripedRelay(Rpc& rpc, BulkTransfer& transfer, const SpaceSettings& settings)
      : loop_(rpc.loop()),
        transfer_(transfer),
        settling_time_(settings.GetSuspicionTimeout() / 4) {}

  Task<Status> Fetch(std::shared_ptr<Copy> copy, RelaySources sources) override {
    const Result<ReaderList> first_list = co_await sources.register_reader(kMaxTrackedReaders);
    const Future<ReaderList> stable_list(loop_);
    TaskGroup preparation;
    preparation.Spawn(ResolveFuture(
        WaitForStableList(sources, first_list.ok() ? *first_list : ReaderList()), stable_list));
    // The first readers start at once, because the version may retire while the list settles.
    if (first_list.ok() && first_list->reader_count <= sources.holders.size()) {
      const std::optional<Status> status =
          co_await FetchUnlessManyReaders(copy, sources.holders, stable_list);
      if (status) co_return *status;
    }
    co_await stable_list.Wait();
    const ReaderList& list = stable_list.GetValue();
    const uint32_t chunk_count = copy->GetDescriptor().GetChunkCount();
    const Future<Status> outcome(loop_);
    TaskGroup tasks;
    for (uint32_t stripe = 0; stripe < std::min(kStripeCount, chunk_count); ++stripe) {
      FetchOptions options{.sources = ListAncestors(list, stripe),
                           .traffic_class = ChooseTrafficClass(list.reader_count)};
      for (size_t i = 0; i < sources.holders.size(); ++i) {
        options.holders.push_back(sources.holders[(stripe + i) % sources.holders.size()]);
      }
      for (uint32_t index = stripe; index < chunk_count; index += kStripeCount) {
        options.chunk_indexes.push_back(index);
      }
      tasks.Spawn(FetchStripe(copy, std::move(options), outcome));
    }
    tasks.Spawn(ResolveFuture(AwaitCompletion(loop_, copy, kNoDeadline), outcome));
    co_await outcome.Wait();
    co_return outcome.GetValue();
  }

 private:
  // The first failure ends the fetch, because the other stripes' sources may be waiting for this
  // one.
  Task<> FetchStripe(std::shared_ptr<Copy> copy, FetchOptions options, Future<Status> outcome) {
    auto fetch = transfer_.Fetch(std::move(copy), std::move(options));
    Status status = co_await fetch;
    if (!status.ok()) outcome.SetValue(std::move(status));
  }

  // Returns no value as soon as `stable_list` has more readers than there are holders.
  Task<std::optional<Status>> FetchUnlessManyReaders(std::shared_ptr<Copy> copy,
                                                     std::vector<NodeId> holders,
                                                     Future<ReaderList> stable_list) {
    const Future<Status> outcome(loop_);
    TaskGroup fetch;
    fetch.Spawn(ResolveFuture(transfer_.Fetch(copy, {.holders = holders}), outcome));
    while (!stable_list.IsReady() || stable_list.GetValue().reader_count <= holders.size()) {
      const bool has_ended = co_await outcome.Wait(
          stable_list.IsReady() ? kNoDeadline : loop_.MakeDeadline(settling_time_ / 8));
      if (has_ended) co_return outcome.GetValue();
    }
    co_return std::nullopt;
  }

  // The trees are balanced only if the readers agree on the list.
  Task<ReaderList> WaitForStableList(const RelaySources& sources, ReaderList list) {
    constexpr int kMaxRoundCount = 5;
    for (int round = 0; round < kMaxRoundCount; ++round) {
      co_await Sleep(loop_, settling_time_);
      Result<ReaderList> next = co_await sources.register_reader(kMaxTrackedReaders);
      if (next.ok() && next->reader_count == list.reader_count) break;
      if (next.ok()) list = std::move(*next);
    }
    co_return list;
  }

  EventLoop& loop_;
  BulkTransfer& transfer_;
  const Duration settling_time_;
};

}  // namespace

std::unique_ptr<Relay> CreateStripedRelay(Rpc& rpc, BulkTransfer& transfer,
                                          const SpaceSettings& settings) {
  return std::make_unique<StripedRelay>(rpc, transfer, settings);
}

}  // namespace rostrum
