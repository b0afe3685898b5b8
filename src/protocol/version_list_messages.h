// Lists every retained version of the matching names.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/records.h"
#include "protocol/stream_messages.h"

namespace rostrum {

template <typename Description>
struct VersionPage {
  std::vector<Description> live_versions;
  std::vector<Description> lost_versions;
  std::optional<ScanCursor> next_cursor;  // Empty on the last page.
};

// A linearizable read of one step of a shard's scan.
struct ListVersionsRequest {
  static constexpr MessageType kType{Plane::kConsensus, "ListVersions"};
  using Reply = VersionPage<VersionRecord>;

  RaftGroupId shard{};
  std::string pattern;
  bool omits_live_versions = false;
  ScanCursor cursor;
};

// Retires the lost versions of one step of a shard's scan, unless a holder of them has returned.
struct RetireLostVersionsRequest {
  static constexpr MessageType kType{Plane::kConsensus, "RetireLostVersions"};
  struct Reply {
    uint64_t retired_count = 0;
    std::optional<ScanCursor> next_cursor;  // Empty after the last step.
  };

  RaftGroupId shard{};
  std::string pattern;
  ScanCursor cursor;
  Duration call_log_time{};  // Versions that committed later are not retired.
};

namespace session {

struct RetireLostVersionsRequest {
  static constexpr MessageType kType{Plane::kSession, "session.RetireLostVersions"};
  using Reply = rostrum::RetireLostVersionsRequest::Reply;

  rostrum::RetireLostVersionsRequest shard_request;
  Duration timeout{};
};

struct ListVersionsRequest {
  static constexpr MessageType kType{Plane::kSession, "session.ListVersions"};
  using Reply = VersionPage<VersionInfo>;

  rostrum::ListVersionsRequest shard_request;
  Duration timeout{};
};

}  // namespace session
}  // namespace rostrum
