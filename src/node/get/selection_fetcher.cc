#include "node/get/selection_fetcher.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/errors.h"
#include "cluster/placement.h"
#include "node/get/hedged_calls.h"

namespace rostrum {
namespace {

constexpr uint64_t kMaxReplyBytes = 16 * kMaxSelectedBytes;

uint64_t SumSelectedBytes(const std::vector<SelectedBytes>& results) {
  return std::transform_reduce(results.begin(), results.end(), uint64_t{0}, std::plus(),
                               [](const SelectedBytes& result) { return result.data.size(); });
}

}  // namespace

struct SelectionFetcher::Fetch {
  Fetch(EventLoop& loop, ClusterView& view, std::vector<SelectionRead> all_reads,
        TimePoint deadline)
      : reads(std::move(all_reads)),
        results(reads.size()),
        missing_count(reads.size()),
        deadline(deadline),
        request_ended(loop),
        calls(loop, view) {}

  // Returns at `time`, or once waiting cannot complete another read.
  Task<> AwaitRequests(TimePoint time) {
    for (bool is_notified = true; is_notified && missing_count > 0 && !pending_sources.empty();) {
      is_notified = co_await request_ended.Wait(std::min(time, deadline));
    }
  }

  bool IsMissing(size_t index) const {
    return results[index].data.empty() && !results[index].download;
  }

  std::vector<SelectionRead> reads;
  std::vector<SelectedBytes> results;
  size_t missing_count;
  TimePoint deadline;
  std::multiset<NodeId> pending_sources;
  Notifier request_ended;
  bool has_asked_each_first_holder = false;
  HedgedCalls calls;
  TaskGroup requests;
};

SelectionFetcher::SelectionFetcher(Rpc& rpc, ClusterView& view, Store& store,
                                   BulkTransfer& transfer, const ReadLeaseTable& leases,
                                   TransferCounters& counters, SelectionTunables tunables)
    : rpc_(rpc),
      loop_(rpc.loop()),
      view_(view),
      counters_(counters),
      tunables_(tunables),
      outbox_(loop_, view, transfer),
      server_(rpc, view, store, leases, outbox_),
      client_reply_bytes_(loop_, kMaxReplyBytes),
      forwarded_reply_bytes_(loop_, kMaxReplyBytes),
      hedge_(view.settings()),
      handlers_(rpc.dispatcher()) {
  ROSTRUM_CHECK(tunables_.IsValid());
  handlers_.Register(this, &SelectionFetcher::ServePeer);
}

Task<std::vector<SelectedBytes>> SelectionFetcher::FetchSelections(std::vector<SelectionRead> reads,
                                                                   TimePoint deadline,
                                                                   bool may_forward) {
  std::erase_if(late_holders_, [this](const auto& entry) { return loop_.HasPassed(entry.second); });
  for (SelectionRead& read : reads) OrderHolders(read);
  Fetch fetch(loop_, view_, std::move(reads), deadline);

  for (size_t round = 0; fetch.missing_count > 0 && !loop_.HasPassed(deadline); ++round) {
    std::map<NodeId, std::vector<size_t>> indexes_by_holder;
    for (size_t index = 0; index < fetch.reads.size(); ++index) {
      const std::vector<NodeId>& holders = fetch.reads[index].holders;
      if (fetch.IsMissing(index) && round < holders.size()) {
        indexes_by_holder[holders[round]].push_back(index);
      }
    }
    if (indexes_by_holder.empty()) break;
    TimePoint hedge_time;
    for (auto& [holder, indexes] : indexes_by_holder) {
      hedge_time = std::max(
          hedge_time, StartRequest(holder, std::move(indexes), /*is_forwarded=*/false, fetch));
    }
    fetch.has_asked_each_first_holder = true;
    co_await fetch.AwaitRequests(hedge_time);
    for (const NodeId holder : fetch.pending_sources) {
      late_holders_[holder] = loop_.MakeDeadline(view_.settings().failure_timeout);
    }
  }

  // The failure detector does not notice that this node alone cannot reach the holders.
  if (may_forward && !fetch.calls.was_refused() && fetch.missing_count > 0 &&
      !loop_.HasPassed(deadline)) {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < fetch.reads.size(); ++index) {
      if (fetch.IsMissing(index) && !fetch.reads[index].holders.empty()) indexes.push_back(index);
    }
    if (const std::optional<NodeId> peer = ChooseForwarder(fetch); peer && !indexes.empty()) {
      StartRequest(*peer, std::move(indexes), /*is_forwarded=*/true, fetch);
    }
  }
  co_await fetch.AwaitRequests(deadline);
  for (size_t index = 0; index < fetch.reads.size(); ++index) {
    Status& status = fetch.results[index].status;
    if (fetch.IsMissing(index) && status.ok()) {
      status = Status(ErrorCode::kUnavailable, "no holder answered");
    }
  }
  co_return std::move(fetch.results);
}

Task<Result<std::vector<SelectedBytes>>> SelectionFetcher::ServeClient(
    session::ReadSelectionsRequest request, bool is_local_client, ReplyLease& lease) {
  ROSTRUM_CO_RETURN_IF_ERROR(ValidateReads(request.reads));
  const Duration timeout = std::max(request.timeout, view_.settings().GetSuspicionTimeout());
  std::vector<SelectedBytes> results =
      co_await FetchWithinBudget(std::move(request.reads), loop_.MakeDeadline(timeout),
                                 /*may_forward=*/true, client_reply_bytes_, lease);
  if (!is_local_client) counters_.sent_bytes += SumSelectedBytes(results);
  co_return results;
}

Task<Result<std::vector<SelectedBytes>>> SelectionFetcher::ServePeer(ReadSelectionsRequest request,
                                                                     ReplyLease& lease) {
  ROSTRUM_CO_RETURN_IF_ERROR(ValidateReads(request.reads));
  Result<std::vector<SelectedBytes>> results = Status();
  if (request.is_forwarded) {
    results = co_await FetchWithinBudget(std::move(request.reads), kNoDeadline,
                                         /*may_forward=*/false, forwarded_reply_bytes_, lease);
  } else {
    results = co_await server_.ReadSelections(std::move(request), lease);
  }
  if (results.ok()) counters_.sent_bytes += SumSelectedBytes(*results);
  co_return results;
}

Task<std::vector<SelectedBytes>> SelectionFetcher::FetchWithinBudget(
    std::vector<SelectionRead> reads, TimePoint deadline, bool may_forward, ReadBudget& budget,
    ReplyLease& lease) {
  uint64_t byte_count = 0;
  for (const SelectionRead& read : reads)
    byte_count += read.prefers_download ? 0 : read.GetGatheredSize();
  auto acquisition = RunWithDeadline(loop_, budget.Acquire(byte_count), deadline);
  // Without a lease the deadline has passed, so the fetch fails at once.
  lease = (co_await acquisition).value_or(nullptr);
  std::vector<SelectedBytes> results =
      co_await FetchSelections(std::move(reads), deadline, may_forward);
  budget.ExpireLease(lease, view_.settings().failure_timeout / 4);
  co_return results;
}

void SelectionFetcher::OrderHolders(SelectionRead& read) const {
  std::erase_if(read.holders, [this](NodeId holder) {
    return holder == view_.local_node() || !view_.IsResponsive(holder);
  });
  if (server_.FindCopy(read)) read.holders.insert(read.holders.begin(), view_.local_node());
  if (late_holders_.empty()) return;
  std::ranges::stable_partition(read.holders,
                                [this](NodeId holder) { return !late_holders_.contains(holder); });
}

std::optional<NodeId> SelectionFetcher::ChooseForwarder(const Fetch& fetch) const {
  std::vector<NodeId> peers = ChoosePeerSet(view_.map(), view_.local_node());
  std::erase_if(peers, [&](NodeId peer) {
    return !view_.IsResponsive(peer) || fetch.pending_sources.contains(peer);
  });
  if (peers.empty()) return std::nullopt;
  // A request over a broken connection fails at once, so its holder is no longer pending.
  std::set<NodeId> failed_holders;
  for (size_t index = 0; index < fetch.reads.size(); ++index) {
    const std::vector<NodeId>& holders = fetch.reads[index].holders;
    if (fetch.IsMissing(index)) failed_holders.insert(holders.begin(), holders.end());
  }
  const auto has_failed = [&](NodeId peer) { return failed_holders.contains(peer); };
  if (!std::ranges::all_of(peers, has_failed)) std::erase_if(peers, has_failed);
  return peers[loop_.GenerateRandom() % peers.size()];
}

Duration SelectionFetcher::EstimateServiceTime(const std::vector<SelectionRead>& reads) const {
  double seconds = 0;
  for (const SelectionRead& read : reads) {
    if (read.is_chunk_range) continue;
    seconds += static_cast<double>(read.GetSize()) / tunables_.min_send_bytes_per_second +
               static_cast<double>(read.GetSpan()) / tunables_.min_verify_bytes_per_second;
  }
  return FromSeconds(seconds);
}

TimePoint SelectionFetcher::StartRequest(NodeId source, std::vector<size_t> indexes,
                                         bool is_forwarded, Fetch& fetch) {
  ReadSelectionsRequest request{.is_forwarded = is_forwarded};
  request.reads.reserve(indexes.size());
  for (const size_t index : indexes) {
    SelectionRead& read = request.reads.emplace_back(fetch.reads[index]);
    if (!is_forwarded) read.holders.clear();
    read.prefers_download &= !is_forwarded;
  }
  const Duration timeout = hedge_.GetTimeout() + EstimateServiceTime(request.reads);
  fetch.requests.Spawn(RunRequest(source, std::move(indexes), std::move(request), fetch));
  return loop_.MakeDeadline(timeout);
}

Task<> SelectionFetcher::RunRequest(NodeId source, std::vector<size_t> indexes,
                                    ReadSelectionsRequest request, Fetch& fetch) {
  const TimePoint start_time = loop_.GetTime();
  const auto pending_source = fetch.pending_sources.insert(source);
  const auto send = [&](bool is_hedge) {
    request.is_hedge = is_hedge;
    return CallSource(source, indexes, request, fetch);
  };
  auto call =
      fetch.calls.RunCall<std::vector<SelectedBytes>>(fetch.has_asked_each_first_holder, send);
  Result<std::vector<SelectedBytes>> reply = co_await call;
  fetch.pending_sources.erase(pending_source);
  fetch.request_ended.NotifyAll();
  if (!reply.ok() || reply->size() != indexes.size()) co_return;

  hedge_.RecordReplyTime(loop_.GetTime() - start_time);
  if (source != view_.local_node()) counters_.received_bytes += SumSelectedBytes(*reply);
  for (size_t i = 0; i < indexes.size(); ++i) {
    SelectedBytes& result = (*reply)[i];
    if (!fetch.IsMissing(indexes[i])) continue;
    if (!result.status.ok()) {
      fetch.results[indexes[i]].status = std::move(result.status);
    } else if (result.download || result.data.size() == fetch.reads[indexes[i]].GetSize()) {
      fetch.results[indexes[i]] = std::move(result);
      --fetch.missing_count;
    }
  }
}

Task<Result<std::vector<SelectedBytes>>> SelectionFetcher::CallSource(
    NodeId source, std::vector<size_t>& indexes, ReadSelectionsRequest& request,
    const Fetch& fetch) {
  for (size_t position = indexes.size(); position-- > 0;) {
    if (fetch.IsMissing(indexes[position])) continue;
    indexes.erase(indexes.begin() + static_cast<ptrdiff_t>(position));
    request.reads.erase(request.reads.begin() + static_cast<ptrdiff_t>(position));
  }
  if (source == view_.local_node()) {
    ReplyLease lease;  // The budget of the reply covers the bytes from here on.
    auto read = server_.ReadSelections(request, lease);
    co_return co_await read;
  }
  // The answer to a probe queues behind the earlier replies on a slow link.
  const Duration silence_timeout =
      view_.settings().failure_timeout + 10 * EstimateServiceTime(request.reads);
  const Future<Result<std::vector<SelectedBytes>>> reply(loop_);
  TaskGroup tasks;
  tasks.Spawn(ResolveFuture(rpc_.CallWhileRunning(source, request, silence_timeout), reply));
  tasks.Spawn(ResolveFuture(FailAtSuspicion(source), reply));
  co_await reply.Wait();
  co_return std::move(reply.GetValue());
}

Task<Result<std::vector<SelectedBytes>>> SelectionFetcher::FailAtSuspicion(NodeId source) {
  while (view_.IsResponsive(source)) co_await view_.WaitForChange();
  co_return Status(ErrorCode::kUnavailable, "the holder is suspect");
}

}  // namespace rostrum
