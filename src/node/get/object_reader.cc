#include "node/get/object_reader.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <bit>

#include "base/errors.h"
#include "protocol/directory_messages.h"

namespace rostrum {
namespace {

// How long a read waits for spill to free RAM before the client reads into private memory.
constexpr Duration kAdmissionTimeout = std::chrono::milliseconds(250);

std::string DescribeHolders(const VersionRecord& record, const ClusterView& view) {
  std::vector<std::string> clauses;
  bool has_live_holder = false;
  for (const ReplicaId& replica : record.replicas) {
    const NodeEntry* entry = view.map().FindNode(replica.node);
    if (entry == nullptr) continue;
    const bool is_live = view.map().IsLive(replica.node, replica.incarnation);
    has_live_holder |= is_live;
    std::string_view state = view.IsResponsive(replica.node) ? "is up" : "is suspect";
    if (!is_live) state = entry->state == NodeState::kDead ? "is dead" : "has restarted";
    clauses.push_back(fmt::format("holder {:?} {}", entry->contact.name, state));
  }
  if (clauses.empty()) clauses.emplace_back("it has no holder");
  if (!has_live_holder && record.relies_on_lineage && record.lineage)
    clauses.push_back(fmt::format("it awaits a worker of recipe {:?}", record.lineage->recipe));
  return fmt::format("{}", fmt::join(clauses, ", "));
}

}  // namespace

Task<Result<OpenedObject>> ObjectReader::Open(VersionRecord record, bool is_local_client,
                                              TimePoint deadline, bool ignores_group_loss,
                                              ReadClass read_class) {
  return OpenUntil(std::move(record), is_local_client ? Access::kSharedMemory : Access::kDownload,
                   deadline, ignores_group_loss, read_class);
}

Task<Result<OpenedObject>> ObjectReader::OpenPart(VersionRecord record, bool is_local_client,
                                                  TimePoint deadline) {
  constexpr uint64_t kMaxWholeObjectBytes = kKiB;
  const bool sends_whole_object =
      record.object.size <= kMaxWholeObjectBytes ||
      (record.object.IsInline() && is_local_client && IsInMemory(record.object.id));
  return OpenUntil(std::move(record), sends_whole_object ? Access::kDownload : Access::kSelection,
                   deadline, /*ignores_group_loss=*/false, ReadClass::kAwaited);
}

Task<Result<OpenedObject>> ObjectReader::OpenUntil(VersionRecord record, Access access,
                                                   TimePoint deadline, bool ignores_group_loss,
                                                   ReadClass read_class) {
  Status last_error;
  auto opening = OpenWithRetries(record, access, ignores_group_loss, read_class, last_error);
  auto object = co_await RunWithDeadline(loop_, std::move(opening), deadline);
  if (object) co_return std::move(*object);
  co_return MakeError(ErrorCode::kUnavailable,
                      "no holder sent version {} of {:?} before the timeout; {}{}{}",
                      record.version, record.object.name, DescribeHolders(record, view_),
                      last_error.ok() ? "" : "; the last failure: ", last_error.message());
}

Task<> ObjectReader::Prefetch(VersionRecord record) {
  const TimePoint now = loop_.GetTime();
  const auto copy = co_await fetcher_.Fetch(std::move(record), CopyPurpose::kPrefetch, now);
  if (copy.ok()) std::ignore = co_await store_.LoadCopy(*copy, CopyPurpose::kPrefetch, now);
}

Task<Result<OpenedObject>> ObjectReader::OpenWithRetries(VersionRecord& record, Access access,
                                                         bool ignores_group_loss,
                                                         ReadClass read_class, Status& last_error) {
  for (uint32_t failure_count = 1;; ++failure_count) {
    Result<OpenedObject::Data> data = co_await OpenFromHolders(
        record, access, read_class, /*is_first_attempt=*/failure_count == 1);
    if (data.ok()) co_return OpenedObject{std::move(record), std::move(*data)};
    last_error = data.status();

    // The version may have moved, retired or been lost since its lookup.
    LookupRequest lookup{.name = record.object.name, .selector = {.version = record.version}};
    lookup.ignores_group_loss = ignores_group_loss;
    Result<VersionRecord> current = co_await leaders_.CallShard(lookup, kNoDeadline);
    ROSTRUM_CO_RETURN_IF_ERROR(current);
    const bool is_regenerated = record.lineage && current->checksum == record.checksum;
    if (current->object.id != record.object.id && !is_regenerated) {
      co_return MakeError(ErrorCode::kNotFound, "the stream of {:?} was deleted during the read",
                          record.object.name);
    }
    if (current->replicas == record.replicas) {
      const std::optional<NodeId> peer =
          co_await indirect_fetcher_.RequestCopy(record, failure_count);
      if (peer) {
        VersionRecord peer_record = record;
        peer_record.replicas = {ReplicaId{.node = *peer}};
        data =
            co_await OpenFromHolders(peer_record, access, read_class, /*is_first_attempt=*/false);
        if (data.ok()) co_return OpenedObject{std::move(record), std::move(*data)};
      }
      const TimePoint retry_time = loop_.MakeDeadline(view_.settings().GetSuspicionTimeout() / 4);
      co_await view_.WaitForChange(retry_time);
    }
    record = std::move(*current);
  }
}

Task<Result<OpenedObject::Data>> ObjectReader::OpenFromHolders(const VersionRecord& record,
                                                               Access access, ReadClass read_class,
                                                               bool is_first_attempt) {
  if (access == Access::kSelection) co_return LocateHolders(record);
  if (record.object.IsInline()) co_return co_await ReadInline(record, read_class, is_first_attempt);
  if (access == Access::kSharedMemory) co_return co_await LoadIntoArena(record);
  co_await fetcher_.FetchIfManyReaders(record);
  co_return LocateHolders(record);
}

Task<Result<OpenedObject::Data>> ObjectReader::ReadInline(const VersionRecord& record,
                                                          ReadClass read_class,
                                                          bool is_first_attempt) {
  if (fetcher_.IsFetching(record.object.id)) {
    std::ignore = co_await fetcher_.Fetch(record, CopyPurpose::kRead, loop_.GetTime());
  }
  if (const auto copy = store_.FindCopy(record.object.id);
      copy && copy->GetChecksum() == record.checksum) {
    Result<Bytes> local_data = co_await store_.ReadInlineCopy(copy, read_class);
    if (local_data.ok()) co_return OpenedObject::Data(std::move(*local_data));
  }
  Result<Bytes> data = co_await fetcher_.ReadRemoteInline(record, read_class, is_first_attempt);
  ROSTRUM_CO_RETURN_IF_ERROR(data);
  co_return OpenedObject::Data(std::move(*data));
}

Task<Result<OpenedObject::Data>> ObjectReader::LoadIntoArena(const VersionRecord& record) {
  const uint64_t size = record.object.size;
  const bool was_refused = size >= refused_size_;
  const bool was_in_memory = was_refused && IsInMemory(record.object.id);
  const TimePoint admission_deadline =
      loop_.MakeDeadline(was_refused ? Duration::zero() : kAdmissionTimeout);
  const auto copy = co_await fetcher_.Fetch(record, CopyPurpose::kRead, admission_deadline);
  if (copy.code() == ErrorCode::kUnavailable) co_return copy.status();
  if (copy.ok()) {
    auto memory = co_await store_.LoadCopy(*copy, CopyPurpose::kRead, admission_deadline);
    if (memory.ok() && was_refused && !was_in_memory) refused_size_ = kNoRefusedSize;
    if (memory.ok()) co_return OpenedObject::Data(std::move(*memory));
  }
  if (loop_.HasPassed(admission_deadline))
    refused_size_ = std::min(refused_size_, std::bit_floor(size));
  // A full arena or a failing local disk never blocks a read.
  co_return LocateHolders(record);
}

bool ObjectReader::IsInMemory(ObjectId object) const {
  const std::shared_ptr<Copy> copy = store_.FindCopy(object);
  return copy && copy->PinMemory();
}

Result<OpenedObject::Data> ObjectReader::LocateHolders(const VersionRecord& record) const {
  std::vector<NodeId> holders = fetcher_.ListSources(record);
  // A client reads from the first holder until that fails, however slow it is.
  std::ranges::stable_partition(holders, [&](NodeId node) { return !view_.IsDegraded(node); });
  if (const auto copy = store_.FindCopy(record.object.id);
      copy && copy->GetChecksum() == record.checksum) {
    holders.insert(holders.begin(), view_.local_node());
  }
  session::RemoteLocation location;
  for (const NodeId holder : holders) {
    if (view_.IsResponsive(holder)) location.nodes.push_back(view_.map().FindNode(holder)->contact);
  }
  if (location.nodes.empty()) return Status(ErrorCode::kUnavailable, "no holder is responsive");
  return OpenedObject::Data(std::move(location));
}

}  // namespace rostrum
