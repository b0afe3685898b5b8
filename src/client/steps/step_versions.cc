#include "client/steps/step_versions.h"

#include <algorithm>
#include <numeric>

#include "client/get/partial_read.h"

namespace rostrum::client {

Result<std::vector<Status>> StepVersionReader::ReadParts(std::span<const Part> parts,
                                                         CallContext& call) {
  std::vector<Status> statuses(parts.size());
  std::vector<size_t> pending_indexes(parts.size());
  std::iota(pending_indexes.begin(), pending_indexes.end(), 0);
  for (uint32_t attempt_number = 1;; ++attempt_number) {
    std::erase_if(pending_indexes, [&](size_t index) {
      statuses[index] = GetEntry(parts[index].version_index).status;
      return !statuses[index].ok();
    });
    if (pending_indexes.empty()) return statuses;
    std::vector<SelectionTarget> targets;
    targets.reserve(pending_indexes.size());
    for (const size_t index : pending_indexes) {
      const Entry& entry = GetEntry(parts[index].version_index);
      targets.push_back(
          {entry.object, entry.info.size, entry.info.checksum, entry.holders, parts[index].copy});
    }
    const Result<std::vector<Status>> results = ReadSelections(session_, targets, contacts_, call);
    ROSTRUM_RETURN_IF_ERROR(results);

    std::vector<size_t> version_indexes;
    const std::vector<size_t> tried_indexes = std::exchange(pending_indexes, {});
    for (size_t i = 0; i < tried_indexes.size(); ++i) {
      if ((*results)[i].ok()) continue;
      pending_indexes.push_back(tried_indexes[i]);
      version_indexes.push_back(parts[tried_indexes[i]].version_index);
      if (!call.HasExpired()) continue;
      const VersionInfo& info = GetEntry(version_indexes.back()).info;
      return MakeError(ErrorCode::kUnavailable, "cannot read version {} of {:?}: {}", info.version,
                       info.name, (*results)[i].message());
    }
    if (pending_indexes.empty()) return statuses;
    ROSTRUM_RETURN_IF_ERROR(call.SleepBeforeRetry(attempt_number));
    ROSTRUM_RETURN_IF_ERROR(RelocateVersions(std::move(version_indexes), call));
  }
}

Result<std::vector<Result<std::vector<StoredArray>>>> StepVersionReader::ReadHeaders(
    CallContext& call) {
  const size_t version_count = step_.versions.entries.size();
  std::vector<Result<std::vector<StoredArray>>> headers(version_count, std::vector<StoredArray>());
  std::vector<Bytes> prefixes(version_count);
  std::vector<Part> parts;
  const auto extend_prefix = [&](size_t index, uint64_t size) {
    Bytes& prefix = prefixes[index];
    const uint64_t offset = prefix.size();
    prefix.resize(std::min(size, GetEntry(index).info.size));
    const ByteView extension = ByteView(prefix).subspan(offset);
    if (extension.empty()) return;
    parts.push_back({index, {{offset, extension.size()}, StridedArray(extension)}});
  };
  for (size_t index = 0; index < version_count; ++index) {
    const Entry& entry = GetEntry(index);
    if (!entry.status.ok()) headers[index] = entry.status;
    if (entry.status.ok() && entry.kind != PayloadKind::kBytes) {
      extend_prefix(index, kHeaderPrefixBytes);
    }
  }

  // A second round reads the rest of the longer headers.
  while (!parts.empty()) {
    const std::vector<Part> requested_parts = std::exchange(parts, {});
    const Result<std::vector<Status>> statuses = ReadParts(requested_parts, call);
    ROSTRUM_RETURN_IF_ERROR(statuses);
    for (size_t i = 0; i < requested_parts.size(); ++i) {
      const size_t index = requested_parts[i].version_index;
      const Entry& entry = GetEntry(index);
      const Result<uint64_t> header_size = DecodeHeaderSize(prefixes[index]);
      if (!(*statuses)[i].ok()) {
        headers[index] = (*statuses)[i];
      } else if (header_size.ok() && *header_size > prefixes[index].size() &&
                 *header_size <= entry.info.size) {
        extend_prefix(index, *header_size);
      } else if (auto arrays = DecodeHeader(entry.kind, prefixes[index], entry.info.size);
                 arrays.ok()) {
        headers[index] = std::move(arrays);
      } else {
        return MakeError(ErrorCode::kInvalidArgument, "cannot decode version {} of {:?}: {}",
                         entry.info.version, entry.info.name, arrays.status().message());
      }
    }
  }
  return headers;
}

const StepVersionReader::Entry& StepVersionReader::GetEntry(size_t version_index) const {
  const auto entry = relocated_entries_.find(version_index);
  return entry == relocated_entries_.end() ? step_.versions.entries[version_index] : entry->second;
}

Status StepVersionReader::RelocateVersions(std::vector<size_t> version_indexes, CallContext& call) {
  std::ranges::sort(version_indexes);
  version_indexes.erase(std::ranges::unique(version_indexes).begin(), version_indexes.end());
  for (std::span<const size_t> rest = version_indexes; !rest.empty();) {
    const std::span<const size_t> batch = rest.first(std::min(rest.size(), kMaxKeysPerBatch));
    rest = rest.subspan(batch.size());
    session::LocateVersionsRequest request{.start_epoch = step_.epoch};
    for (const size_t index : batch) {
      const VersionInfo& info = step_.versions.entries[index].info;
      request.keys.push_back({info.name, {.version = info.version}});
    }
    auto reply = session_.connections->Call(std::move(request), call);
    ROSTRUM_RETURN_IF_ERROR(reply);
    session::LocatedVersions& located = reply->message;
    for (size_t i = 0; i < std::min(batch.size(), located.entries.size()); ++i) {
      // Any other error is that of a shard which has not answered.
      const ErrorCode code = located.entries[i].status.code();
      if (code <= ErrorCode::kLost) relocated_entries_[batch[i]] = std::move(located.entries[i]);
    }
    std::erase_if(contacts_, [&](const NodeContact& contact) {
      return std::ranges::count(located.contacts, contact.name, &NodeContact::name) > 0;
    });
    std::ranges::move(located.contacts, std::back_inserter(contacts_));
  }
  return {};
}

}  // namespace rostrum::client
