// Requests that read and restore all that the directory knows about a name, apart from the records
// of its versions. They serve export, import and Client::ListUnacknowledged.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "protocol/cluster_map.h"
#include "protocol/fragment.h"
#include "protocol/message.h"
#include "protocol/version_set.h"

namespace rostrum {

// Archives store this struct, so only append to it.
struct NameState {
  std::string name;
  Version latest_version = 0;
  VersionSet live_versions;                            // Includes the lost ones.
  std::map<std::string, VersionSet> acknowledgements;  // By group. Only what it has consumed.
  Bytes history;  // Past steps and sequences. Only the directory decodes it.
  // By group: the versions that it has acknowledged as lost, and that still are.
  std::map<std::string, VersionSet> skipped_versions;
};

struct NameStatePage {
  Epoch epoch{};
  uint32_t shard_count = 0;
  StreamEntry stream;
  std::vector<NameState> names;
  bool has_more = false;
  bool is_shard_lost = false;  // The request did not need it. Only `shard_count` is set.
  // By name: the live versions whose step is not complete yet, and those whose step never will be.
  std::map<std::string, VersionSet> pending_versions;
  std::map<std::string, VersionSet> incomplete_versions;
  // By name: the last number of each range that a recovery skipped. It stands for the whole range.
  std::map<std::string, VersionSet> last_skipped_versions;
  // By name: those of `incomplete_versions` that are not lost, and are below a complete step.
  std::map<std::string, VersionSet> discardable_versions;
};

// A linearizable read of one shard's next matching names after `start_after`.
struct ListNameStatesRequest {
  static constexpr MessageType kType{Plane::kConsensus, "ListNameStates"};
  using Reply = NameStatePage;

  RaftGroupId shard{};
  std::string pattern;
  std::string start_after;
  // NameState::history can exceed a message, so only the reader of a cut sets this.
  bool includes_history = false;
};

// One piece of a history that is too large for one log entry. See SplitNameHistory.
struct HistoryPage {
  Bytes version_details;  // Of some live versions. Such a page has nothing else.
  uint64_t offset = 0;    // Of `fragment` in the rest of the history.
  Fragment fragment;
};

// Advances a name from `expected_version` to `latest_version`. The versions in between count as
// retired. Fails with kAlreadyExists if the name's latest version is neither of the two.
struct RestoreNameRequest {
  static constexpr MessageType kType{Plane::kConsensus, "RestoreName"};
  using Reply = EmptyReply;

  RaftGroupId shard{};
  std::string name;
  Version expected_version = 0;
  Version latest_version = 0;
  Bytes history;       // Replaces the name's history, unless it is empty.
  Epoch call_epoch{};  // The request fails if the stream was deleted after this epoch.
  // Instead of `history`. The last page advances the name.
  std::optional<HistoryPage> history_page;
};

namespace session {

struct ListNameStatesRequest {
  static constexpr MessageType kType{Plane::kSession, "session.ListNameStates"};
  using Reply = NameStatePage;

  rostrum::ListNameStatesRequest shard_request;
  Duration timeout{};
};

}  // namespace session
}  // namespace rostrum
