#include "node/get/object_fetcher.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/errors.h"
#include "base/scope_exit.h"
#include "node/get/hedged_calls.h"
#include "protocol/put_progress_messages.h"

namespace rostrum {
namespace {

ReadClass GetReadClass(CopyPurpose purpose) {
  if (purpose == CopyPurpose::kRead) return ReadClass::kAwaited;
  return purpose == CopyPurpose::kPrefetch ? ReadClass::kPrefetch : ReadClass::kRepair;
}

}  // namespace

struct ObjectFetcher::SharedFetch {
  SharedFetch(ObjectFetcher& fetcher, ObjectId object) : fetcher(fetcher), object(object) {}
  ~SharedFetch() {
    const auto entry = fetcher.fetches_.find(object);
    if (entry != fetcher.fetches_.end() && entry->second.expired()) fetcher.fetches_.erase(entry);
  }

  ObjectFetcher& fetcher;
  ObjectId object;
  Future<CopyResult> result{fetcher.loop_};
  TaskGroup task;
};

struct ObjectFetcher::InlineRead {
  ReadClass read_class;
  HedgedCalls calls;
  Notifier changed;
  size_t failure_count = 0;
  bool is_denied = false;
  std::optional<Bytes> data;
};

ObjectFetcher::ObjectFetcher(Rpc& rpc, ClusterView& view, Store& store, BulkTransfer& transfer,
                             TransferCounters& inline_counters)
    : loop_(rpc.loop()),
      rpc_(rpc),
      view_(view),
      store_(store),
      transfer_(transfer),
      inline_counters_(inline_counters),
      hedge_(view.settings()),
      watcher_(rpc, view.settings()),
      tracker_(rpc, 2 * view.settings().failure_timeout),
      relay_(view.settings().use_striped_relay
                 ? CreateStripedRelay(rpc, transfer, view.settings())
                 : CreateSwarmRelay(rpc, store, transfer, view.settings())) {}

Task<ObjectFetcher::CopyResult> ObjectFetcher::Fetch(VersionRecord record, CopyPurpose purpose,
                                                     TimePoint admission_deadline,
                                                     TimePoint overdue_time,
                                                     std::optional<Bytes> inline_data) {
  const ObjectId object = record.object.id;
  while (true) {
    if (auto copy = store_.FindCopy(object); copy && copy->GetChecksum() == record.checksum) {
      co_return copy;
    }
    std::shared_ptr<SharedFetch> fetch = fetches_[object].lock();
    const bool is_initiator = !fetch || fetch->result.IsReady();
    if (is_initiator) {
      fetch = std::make_shared<SharedFetch>(*this, object);
      fetches_[object] = fetch;
      fetch->task.Spawn(ResolveFuture(FetchCopy(record, purpose, admission_deadline, overdue_time,
                                                std::exchange(inline_data, {})),
                                      fetch->result));
      if (purpose == CopyPurpose::kRead && record.object.size >= kMinRelayedBytes) {
        relayed_fetches_.Spawn(KeepUntilFinished(fetch));
      }
    }
    co_await fetch->result.Wait();
    // A refusal of the initiator's purpose and deadline does not apply to this caller's.
    const CopyResult& result = fetch->result.GetValue();
    if (is_initiator || result.code() != ErrorCode::kBackpressure) co_return result;
  }
}

Task<ObjectFetcher::CopyResult> ObjectFetcher::FetchCopy(VersionRecord record, CopyPurpose purpose,
                                                         TimePoint admission_deadline,
                                                         TimePoint overdue_time,
                                                         std::optional<Bytes> inline_data) {
  const ObjectDescriptor& object = record.object;
  if (store_.FindCopy(object.id)) {
    // This node was a target of the put, which committed without it. The coordinator may have
    // failed before it could say so.
    const ReleasePutCopyRequest request{object.id};
    std::ignore = co_await rpc_.Call(view_.local_node(), request, kNoDeadline);
  }
  CopyResult copy = store_.FindCopy(object.id);
  if (*copy && (*copy)->GetChecksum() == record.checksum) co_return copy;
  if (object.IsInline()) {
    if (!inline_data) {
      Result<Bytes> data = co_await ReadRemoteInline(record, GetReadClass(purpose));
      ROSTRUM_CO_RETURN_IF_ERROR(data);
      inline_data = std::move(*data);
    }
    co_return co_await store_.CreateInlineCopy(object, std::move(*inline_data), purpose,
                                               admission_deadline);
  }

  // The fetch continues the put's partial copy.
  if (!*copy || (*copy)->GetChecksum())
    copy = co_await store_.CreateCopy(object, purpose, admission_deadline);
  ROSTRUM_CO_RETURN_IF_ERROR(copy);
  const ScopeExit remove_unverified_copy([&] {
    if ((*copy)->GetChecksum() != record.checksum && store_.FindCopy(object.id) == *copy) {
      store_.RemoveCopy(object.id);
    }
  });
  const Status status = co_await FetchChunks(*copy, record, purpose, overdue_time);
  if ((*copy)->GetChecksum() == record.checksum) co_return *copy;
  co_return MakeError(ErrorCode::kUnavailable, "no holder sent version {} of {:?}: {}",
                      record.version, object.name,
                      status.ok() ? "the checksum differs from the record" : status.message());
}

// A client that times out or fails over must not discard the pieces that its node is relaying.
Task<> ObjectFetcher::KeepUntilFinished(std::shared_ptr<SharedFetch> fetch) {
  co_await fetch->result.Wait();
}

Task<> ObjectFetcher::FetchIfManyReaders(const VersionRecord& record) {
  if (record.object.size < kMinRelayedBytes) co_return;
  if (!store_.FindCopy(record.object.id)) {
    const bool has_many_readers =
        co_await HasMoreReadersThan(record.object, record.replicas.size());
    if (!has_many_readers) co_return;
  }
  std::ignore = co_await Fetch(record, CopyPurpose::kRead, loop_.GetTime());
}

Task<Result<session::LocateSegmentsRequest::Reply>> ObjectFetcher::LocateSegments(
    session::LocateSegmentsRequest request) {
  ROSTRUM_CO_RETURN_IF_ERROR(ValidateDescriptor(request.object));
  if (request.retry_count == 0) {
    const bool has_many_readers =
        co_await HasMoreReadersThan(request.object, request.holders.size());
    if (!has_many_readers) co_return session::LocateSegmentsRequest::Reply();
  }
  co_return co_await segment_relay_.LocateSegments(std::move(request));
}

Task<bool> ObjectFetcher::HasMoreReadersThan(const ObjectDescriptor& object, size_t holder_count) {
  const Result<ReaderList> list = co_await RegisterReader(object, /*sample_size=*/0);
  // A tracker that does not answer may be flooded by readers.
  co_return !list.ok() || list->reader_count > holder_count;
}

Task<Status> ObjectFetcher::FetchChunks(const std::shared_ptr<Copy>& copy,
                                        const VersionRecord& record, CopyPurpose purpose,
                                        TimePoint overdue_time) {
  if (purpose != CopyPurpose::kRead && purpose != CopyPurpose::kPrefetch) {
    return FetchInBackground(copy, ListSources(record), overdue_time);
  }
  if (record.object.size >= kMinRelayedBytes) {
    return relay_->Fetch(copy,
                         {ListSources(record, /*rotation=*/hash_value(record.object.id)),
                          std::bind_front(&ObjectFetcher::RegisterReader, this, record.object)});
  }
  return transfer_.Fetch(copy, {.holders = ListSources(record)});
}

// One large object can take minutes at the minimum share, so a running transfer changes its class.
Task<Status> ObjectFetcher::FetchInBackground(std::shared_ptr<Copy> copy,
                                              std::vector<NodeId> holders, TimePoint overdue_time) {
  FetchOptions options{.traffic_class = TrafficClass::kBackground, .holders = std::move(holders)};
  if (!loop_.HasPassed(overdue_time)) {
    constexpr Duration kPollInterval = std::chrono::milliseconds(5);
    const Future<Status> result(loop_);
    TaskGroup fetch;
    fetch.Spawn(ResolveFuture(transfer_.Fetch(copy, options), result));
    co_await result.Wait(overdue_time);
    // The change discards the chunk in transit, so it waits briefly for the next arrival.
    const TimePoint deadline = loop_.MakeDeadline(view_.settings().failure_timeout / 2);
    const uint64_t ready_bytes = copy->GetReadyBytes();
    while (!result.IsReady() && copy->GetReadyBytes() == ready_bytes && !loop_.HasPassed(deadline))
      co_await result.Wait(loop_.MakeDeadline(kPollInterval));
    if (result.IsReady()) co_return result.GetValue();
  }
  options.traffic_class = TrafficClass::kOverdue;
  co_return co_await transfer_.Fetch(copy, options);
}

Task<Result<ReaderList>> ObjectFetcher::RegisterReader(const ObjectDescriptor& object,
                                                       uint32_t sample_size) {
  // Any node can track the readers. They only have to agree on one, and no get waits for that.
  for (const NodeId node : view_.map().GetPlacement(view_.map().GetShard(object.name)).voters) {
    if (!view_.IsResponsive(node)) continue;
    const RegisterReaderRequest request{object.id, view_.local_node(), sample_size};
    const TimePoint deadline = loop_.MakeDeadline(view_.settings().GetSuspicionTimeout() / 2);
    const Future<Result<ReaderList>> reply(loop_);
    TaskGroup tasks;
    tasks.Spawn(ResolveFuture(rpc_.Call(node, request, deadline), reply));
    tasks.Spawn(ResolveFuture(FailAtSuspicion(node), reply));
    co_await reply.Wait();
    if (reply.GetValue().ok() || view_.IsResponsive(node)) co_return std::move(reply.GetValue());
  }
  co_return Status(ErrorCode::kUnavailable, "no voter of the object's shard is responsive");
}

Task<Result<ReaderList>> ObjectFetcher::FailAtSuspicion(NodeId tracker) {
  TaskGroup watch;
  watch.Spawn(watcher_.WatchPeer(tracker));
  while (view_.IsResponsive(tracker)) co_await view_.WaitForChange();
  co_return Status(ErrorCode::kUnavailable, "the tracker is suspect");
}

Task<Result<Bytes>> ObjectFetcher::ReadRemoteInline(const VersionRecord& record,
                                                    ReadClass read_class, bool may_look_up_again) {
  const std::vector<NodeId> sources = ListSources(record);
  InlineRead read{read_class, HedgedCalls(loop_, view_), Notifier(loop_)};
  TaskGroup requests;
  // A failure or a hedge timeout starts the next request, and the earlier ones keep running.
  for (size_t index = 0; !read.data && read.failure_count < sources.size(); ++index) {
    if (index < sources.size())
      requests.Spawn(ReadInlineFrom(sources[index], record, read, /*is_repetition=*/index > 0));
    const bool can_hedge = index + 1 < sources.size();
    const bool is_last_wait = !can_hedge && read.is_denied && may_look_up_again;
    co_await read.changed.Wait(can_hedge || is_last_wait ? loop_.MakeDeadline(hedge_.GetTimeout())
                                                         : kNoDeadline);
    if (is_last_wait) break;
  }
  if (read.data) co_return std::move(*read.data);
  co_return MakeError(ErrorCode::kUnavailable, "no holder sent version {} of {:?}", record.version,
                      record.object.name);
}

Task<> ObjectFetcher::ReadInlineFrom(NodeId source, const VersionRecord& record, InlineRead& read,
                                     bool is_repetition) {
  const SpaceSettings& settings = view_.settings();
  const TimePoint start_time = loop_.GetTime();
  const auto send = [&](bool is_hedge) {
    const ReadInlineRequest request{record.object.id, read.read_class, is_hedge};
    return rpc_.CallWhileRunning(
        source, request,
        view_.IsResponsive(source) ? settings.failure_timeout : settings.GetSuspicionTimeout());
  };
  Result<Bytes> data = co_await read.calls.RunCall<Bytes>(is_repetition, send);
  if (data.ok() && ComputeChecksum(*data) == record.checksum) {
    hedge_.RecordReplyTime(loop_.GetTime() - start_time);
    inline_counters_.received_bytes += data->size();
    read.data = std::move(*data);
  } else {
    if (data.ok()) rpc_.Send(source, VerifyCopyNotice{record.object.id});
    ++read.failure_count;
    read.is_denied |= data.code() == ErrorCode::kNotFound;
  }
  read.changed.NotifyAll();
}

std::vector<NodeId> ObjectFetcher::ListSources(const VersionRecord& record,
                                               uint64_t rotation) const {
  std::vector<NodeId> sources;
  for (const ReplicaId& replica : record.replicas) {
    if (replica.node != view_.local_node()) sources.push_back(replica.node);
  }
  if (sources.empty()) return sources;
  std::swap(sources.front(), sources[rotation % sources.size()]);
  std::stable_partition(sources.begin(), sources.end(),
                        [&](NodeId node) { return view_.IsResponsive(node); });
  return sources;
}

}  // namespace rostrum
