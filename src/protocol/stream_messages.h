// Requests that read a stream's settings, and that check a call against the stream's contents.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/cluster_map.h"
#include "protocol/message.h"

namespace rostrum {

// The next version that a scan visits. Snapshots store it.
struct ScanCursor {
  std::string name;
  Version version = 1;
};

// A linearizable read from the controller. The reply is empty for an undeclared stream.
struct ReadStreamRequest {
  static constexpr MessageType kType{Plane::kConsensus, "controller.ReadStream"};
  using Reply = std::optional<StreamEntry>;

  std::string stream;
};

struct ReleasedVersionCount {
  uint64_t version_count = 0;
  std::optional<ScanCursor> next_cursor;
  // For a creation with keep_steps: the lowest step of a counted version, and the highest
  // keep_steps steps of all visited ones.
  int64_t min_counted_step = INT64_MAX;
  std::set<int64_t> newest_steps;

  void AddStep(int64_t step, uint64_t max_count) {
    newest_steps.insert(step);
    if (newest_steps.size() > max_count) newest_steps.erase(newest_steps.begin());
  }
};

// Counts, among a bounded number of versions, those that a retention condition of `stream` holds
// and that `new_options` would release from it. The first request has `cursor.name == stream`.
struct CountReleasedVersionsRequest {
  static constexpr MessageType kType{Plane::kConsensus, "CountReleasedVersions"};
  using Reply = ReleasedVersionCount;

  RaftGroupId shard{};
  std::string stream;
  StreamOptions options;
  StreamOptions new_options;
  ScanCursor cursor;
  // Counts only the versions that would retire without a further put or acknowledgement.
  bool is_creation = false;
};

// Returns the shard's first few names that match `pattern`, also those without live versions.
struct SampleNamesRequest {
  static constexpr MessageType kType{Plane::kConsensus, "SampleNames"};
  static constexpr size_t kMaxNameCount = 256;
  using Reply = std::vector<std::string>;

  RaftGroupId shard{};
  std::string pattern;
};

// If `pattern` is a name that looks as if it should match many, such as "snap", "snap/" or
// "snap/?", returns the shell pattern that would.
std::optional<std::string> GetIntendedGlob(std::string_view pattern);

namespace session {

struct GetStreamRequest {
  static constexpr MessageType kType{Plane::kSession, "session.GetStream"};
  using Reply = StreamInfo;

  std::string stream;
  Duration timeout{};
};

// Fails with kInvalidArgument if `pattern` equals no name, but its GetIntendedGlob matches one.
struct CheckPatternRequest {
  static constexpr MessageType kType{Plane::kSession, "session.CheckPattern"};
  using Reply = EmptyReply;

  std::string pattern;
  Duration timeout{};
};

}  // namespace session
}  // namespace rostrum
