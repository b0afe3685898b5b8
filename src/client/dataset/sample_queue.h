// Chooses the order in which StreamDataset trains on a group's backlog.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <random>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "client/dataset/backlog_scanner.h"

namespace rostrum::client {

// `epoch` keeps a get or an acknowledgement from reaching the successor of a deleted stream.
struct SampleKey {
  std::string name;
  Version version = 0;
  Epoch epoch{};
};

struct RoundShape {
  uint64_t samples_per_step = 1;  // A round has a multiple of this number of samples.
  uint64_t max_sample_count = 1;
  bool shuffle = false;
};

struct RoundStatus {
  bool has_stream_ended = false;  // It is closed, and its remaining versions do not fill a step.
  // With `complete_steps`: whether a version waits for its step, and the versions of incomplete
  // steps below a complete one. The caller reports and acknowledges those.
  bool has_pending_steps = false;
  std::vector<SampleKey> incomplete_keys;
};

// Issues each unacknowledged version once, unless it is returned. Names take turns, each with its
// oldest version. A round lists about as many names as it has samples, so its cost does not depend
// on the size of the backlog. Not thread-safe.
class SampleQueue {
 public:
  SampleQueue(std::string pattern, std::string group, bool complete_steps, uint64_t seed);

  // Lists the backlog for the next TakeRound. That returns no keys only if a listing of the whole
  // backlog, within this call, has found too few.
  Result<RoundStatus> PrepareRound(const RoundShape& shape, const PageReader& read_page);
  std::vector<SampleKey> TakeRound(const RoundShape& shape);

  // Has the next rounds begin with `keys`, except those that are no longer in the backlog.
  void ReturnKeys(std::span<const SampleKey> keys);
  // Never issues `keys` again, even if they have been returned, or are later.
  void MarkCommitted(std::span<const SampleKey> keys);
  // Has the next PrepareRound list the whole backlog, as is needed after a rollback.
  void InvalidateListing() { is_listing_obsolete_ = true; }

  const BacklogScanner& scanner() const { return scanner_; }

 private:
  // Each set has only versions that were in the backlog when the name was last listed.
  struct NameEntry {
    VersionSet available_versions;
    VersionSet issued_versions;
    VersionSet committed_versions;
    uint64_t pass_number = 0;
  };
  using NameMap = std::map<std::string, NameEntry, std::less<>>;

  // Returns whether the page ends a pass.
  Result<bool> ReadNextPage(const PageReader& read_page, RoundStatus& status);
  void UpdateName(NameBacklog& name, RoundStatus& status);
  void SetAvailableVersions(NameMap::iterator name, VersionSet versions);
  void EraseUnlistedNames();
  bool IsTrainable(const SampleKey& key) const;
  bool HasKeys(uint64_t count) const;
  SampleKey IssueNextKey();

  BacklogScanner scanner_;
  bool complete_steps_;
  std::mt19937_64 random_;

  NameMap names_;
  std::map<std::string_view, NameEntry*> available_names_;
  uint64_t available_count_ = 0;
  std::string last_issued_name_;
  std::deque<SampleKey> returned_keys_;
  std::deque<SampleKey> shuffle_buffer_;

  uint64_t pass_number_ = 0;
  int64_t listing_credit_ = 0;  // In the unit of BacklogPage::cost.
  bool is_listing_obsolete_ = false;
};

}  // namespace rostrum::client
