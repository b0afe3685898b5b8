#include "archive/name_restore.h"

#include <algorithm>
#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/parallel.h"
#include "client/client_impl.h"
#include "client/name_states.h"
#include "directory/state/name_state.h"
#include "protocol/name_restore_messages.h"

namespace rostrum {
namespace {

// Of the parts without a large object. A client has at most 256 running puts.
constexpr size_t kMaxBatchPartCount = 256;
constexpr size_t kMaxBatchThreadCount = 4;
constexpr size_t kMaxPendingPutCount = 64;
constexpr size_t kMaxRequestsPerMessage = 256;
constexpr size_t kMaxHistoryBytesPerMessage = 4 * kMiB;

bool HasLargeObject(const NamePart& part) {
  return std::ranges::any_of(part.GetVersions(),
                             [](const auto& version) { return version.size > kMaxInlineBytes; });
}

// Returns the versions that each group has acknowledged as lost, without those that returned in
// time to be copied. The group has yet to receive these.
std::map<std::string, VersionSet> ListOmittedSkippedVersions(const ArchivedName& name) {
  std::map<std::string, VersionSet> groups = name.state.skipped_versions;
  for (auto& [group, versions] : groups) {
    for (const ArchivedVersion& version : name.versions) {
      if (versions.Contains(version.version)) versions.Erase(version.version);
    }
  }
  return groups;
}

// Restores a group of parts in rounds, each with one message for all of their names.
struct NameRestorer {
  struct PendingPut {
    PutFuture future;
    const std::string* name = nullptr;
    const ArchivedVersion* version = nullptr;
  };

  static Version GetPreviousVersion(const ArchivedName& name, size_t index) {
    return index == 0 ? 0 : name.versions[index - 1].version;
  }
  static bool FollowsGap(const NamePart& part) {
    return part.GetVersions().front().version !=
           GetPreviousVersion(*part.name, part.begin_index) + 1;
  }

  Status RestoreBatch(std::span<const NamePart> parts) const {
    std::vector<NamePart> remaining(parts.begin(), parts.end());
    // A second put would need capacity that a full space lacks.
    for (NamePart& part : remaining) {
      while (overlap == RestoreOverlap::kLikely && !part.GetVersions().empty() &&
             IsRestored(part.name->state.name, part.GetVersions().front())) {
        ++part.begin_index;
      }
    }
    while (true) {
      std::erase_if(remaining, [](const NamePart& part) { return part.GetVersions().empty(); });
      if (remaining.empty()) return RestoreStates(parts);
      ROSTRUM_RETURN_IF_ERROR(SkipGaps(remaining));
      ROSTRUM_RETURN_IF_ERROR(PutUntilGaps(remaining));
    }
  }

  // Retires the version numbers that precede the first version of each part.
  Status SkipGaps(std::span<const NamePart> parts) const {
    std::vector<session::NameRequest> requests;
    std::vector<const NamePart*> owners;
    for (const NamePart& part : parts) {
      if (!FollowsGap(part)) continue;
      owners.push_back(&part);
      requests.emplace_back(
          RestoreNameRequest{.name = part.name->state.name,
                             .expected_version = GetPreviousVersion(*part.name, part.begin_index),
                             .latest_version = part.GetVersions().front().version - 1,
                             .call_epoch = call_epoch});
    }
    return SendRequests(std::move(requests), [&](size_t index) {
      return IsRestored(owners[index]->name->state.name, owners[index]->GetVersions().front());
    });
  }

  // Advances each part to its next gap or its end.
  Status PutUntilGaps(std::span<NamePart> parts) const {
    Bytes buffer;
    std::deque<PendingPut> puts;
    for (NamePart& part : parts) {
      const std::string& name = part.name->state.name;
      do {
        const ArchivedVersion& version = part.name->versions[part.begin_index++];
        const Result<Payload> payload = read_payload(version, buffer);
        ROSTRUM_RETURN_IF_ERROR(payload);
        Result<PutFuture> put = client::NameStateAccess::RestoreVersion(
            client, name, *payload, version.version, version.metadata, call_epoch, options.call);
        if (!put.ok() && !IsRestored(name, version)) return put.status();
        if (put.ok()) puts.push_back({*std::move(put), &name, &version});
        // A queue of large puts would outlast their timeouts.
        ROSTRUM_RETURN_IF_ERROR(
            AwaitPuts(puts, version.size > kMaxInlineBytes ? 0 : kMaxPendingPutCount));
      } while (!part.GetVersions().empty() && !FollowsGap(part));
    }
    return AwaitPuts(puts, 0);
  }

  Status AwaitPuts(std::deque<PendingPut>& puts, size_t max_pending_count) const {
    for (; puts.size() > max_pending_count; puts.pop_front()) {
      const auto& [put, name, version] = puts.front();
      const Result<VersionInfo> info = put.Wait({kNoTimeout, options.call.is_interrupted});
      if (!info.ok() && !IsRestored(*name, *version)) return info.status();
      if (info.ok() && info->version != version->version) {
        return MakeError(ErrorCode::kAlreadyExists, "another client put {:?} during the import",
                         *name);
      }
      ROSTRUM_RETURN_IF_ERROR(count_version(version->size));
    }
    return {};
  }

  Status RestoreStates(std::span<const NamePart> parts) const {
    std::vector<session::NameRequest> states;
    std::vector<session::NameRequest> acknowledgements;
    for (const NamePart& part : parts) {
      const ArchivedName& name = *part.name;
      if (part.end_index < name.versions.size()) continue;
      RestoreNameRequest request{.name = name.state.name,
                                 .expected_version = GetPreviousVersion(name, part.end_index),
                                 .latest_version = name.state.latest_version,
                                 .call_epoch = call_epoch};
      if (name.state.history.size() <= kMaxFragmentBytes) {
        request.history = name.state.history;
        states.emplace_back(std::move(request));
      } else {
        ROSTRUM_RETURN_IF_ERROR(SendHistoryPages(std::move(request), name.state.history));
      }
      AddAcknowledgements(name.state.name, name.state.acknowledgements, acknowledgements);
      // These versions are retired by then.
      AddAcknowledgements(name.state.name, ListOmittedSkippedVersions(name), acknowledgements);
    }
    ROSTRUM_RETURN_IF_ERROR(SendRequests(std::move(states)));
    return SendRequests(std::move(acknowledgements));
  }

  Status SendHistoryPages(RestoreNameRequest request, ByteView history) const {
    Result<std::vector<HistoryPage>> pages = SplitNameHistory(history);
    ROSTRUM_RETURN_IF_ERROR(pages);
    for (HistoryPage& page : *pages) {
      request.history_page = std::move(page);
      ROSTRUM_RETURN_IF_ERROR(SendRequests({request}));
    }
    return {};
  }

  void AddAcknowledgements(const std::string& name, const std::map<std::string, VersionSet>& groups,
                           std::vector<session::NameRequest>& requests) const {
    for (const auto& [group, versions] : groups) {
      for (const VersionRange range : versions.ListRanges()) {
        requests.emplace_back(AckRequest{.name = name,
                                         .group = group,
                                         .first_version = range.first,
                                         .last_version = range.last,
                                         .call_epoch = call_epoch,
                                         .is_restored = true});
      }
    }
  }

  // Returns the first error of a request whose index fails `is_redundant`, if that is set.
  Status SendRequests(std::vector<session::NameRequest> requests,
                      const std::function<bool(size_t)>& is_redundant = {}) const {
    for (size_t index = 0; index < requests.size();) {
      session::RestoreNamesRequest message;
      size_t history_bytes = 0;
      for (size_t next = index; next < std::min(requests.size(), index + kMaxRequestsPerMessage) &&
                                history_bytes < kMaxHistoryBytesPerMessage;
           ++next) {
        if (const auto* state = std::get_if<RestoreNameRequest>(&requests[next]))
          history_bytes += state->history.size();
        message.requests.push_back(std::move(requests[next]));
      }
      const Result<std::vector<Status>> statuses =
          client::NameStateAccess::GetImpl(client).Call(std::move(message), options.call);
      ROSTRUM_RETURN_IF_ERROR(statuses);
      for (const Status& status : *statuses) {
        if (!status.ok() && !(is_redundant && is_redundant(index))) return status;
        ++index;
      }
    }
    return {};
  }

  bool IsRestored(const std::string& name, const ArchivedVersion& version) const {
    if (overlap == RestoreOverlap::kNone) return false;
    const Result<VersionInfo> info = client.Stat(name, {.version = version.version}, options.call);
    // Only the name's last part lets versions retire.
    return info.ok() ? info->checksum == version.checksum : info.code() == ErrorCode::kRetired;
  }

  Client& client;
  Epoch call_epoch{};
  RestoreOverlap overlap = RestoreOverlap::kNone;
  const PayloadReader& read_payload;
  const ArchiveOptions& options;
  const VersionCounter& count_version;
};

}  // namespace

Status RestoreNameParts(Client& client, std::span<const NamePart> parts, Epoch call_epoch,
                        RestoreOverlap overlap, const PayloadReader& read_payload,
                        const ArchiveOptions& options, const VersionCounter& count_version) {
  const NameRestorer restorer{client, call_epoch, overlap, read_payload, options, count_version};
  std::vector<NamePart> sorted_parts(parts.begin(), parts.end());
  const auto small_parts = std::ranges::stable_partition(sorted_parts, HasLargeObject);
  ROSTRUM_RETURN_IF_ERROR(RunUntilFirstError(
      parts.size() - small_parts.size(), options.thread_count, [&](size_t index) {
        return restorer.RestoreBatch({&sorted_parts[index], 1});
      }));
  const size_t batch_size = std::clamp<size_t>(
      DivideRoundingUp(small_parts.size(), kMaxBatchThreadCount), 1, kMaxBatchPartCount);
  return RunUntilFirstError(
      DivideRoundingUp(small_parts.size(), batch_size), kMaxBatchThreadCount, [&](size_t index) {
        const std::span<const NamePart> rest = std::span(small_parts).subspan(index * batch_size);
        return restorer.RestoreBatch(rest.first(std::min(rest.size(), batch_size)));
      });
}

}  // namespace rostrum
