// Reads a group's backlog one page at a time, so that its reader can spread the cost of a listing.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "protocol/name_state_messages.h"

namespace rostrum::client {

using PageReader = std::function<Result<NameStatePage>(const ListNameStatesRequest&)>;

struct NameBacklog {
  std::string name;
  VersionSet unacknowledged_versions;
  // See NameStatePage.
  VersionSet pending_versions;
  VersionSet incomplete_versions;
  VersionSet discardable_versions;
};

struct BacklogPage {
  std::vector<NameBacklog> names;
  uint64_t cost = 0;              // The shard's work for this page, in names.
  bool follows_deletion = false;  // Earlier pages are obsolete, and the pass has begun again.
  bool ends_pass = false;
};

// A pass visits every matching name once. It always continues with the shard that is furthest
// behind, so the names arrive in nearly sorted order.
class BacklogScanner {
 public:
  BacklogScanner(std::string pattern, std::string group)
      : pattern_(std::move(pattern)), group_(std::move(group)) {}

  // Begins a pass if none is running. After an error, the next call repeats the same page.
  Result<BacklogPage> ReadNextPage(const PageReader& read_page);
  void AbandonPass() { cursors_.clear(); }

  bool IsInPass() const { return !cursors_.empty(); }
  bool HasUnreadShard() const;
  // Whether every page of the latest pass has shown a closed stream.
  bool is_stream_closed() const { return is_stream_closed_; }
  // The stream has not been deleted between these two epochs, and the pages are from that interval.
  Epoch deletion_epoch() const { return deletion_epoch_; }
  Epoch epoch() const { return epoch_; }

 private:
  void AddNames(NameStatePage& source, BacklogPage& page) const;

  std::string pattern_;
  std::string group_;
  // By shard: the last name of its previous page, or none after its last page.
  std::vector<std::optional<std::string>> cursors_;
  bool has_live_shard_ = false;
  bool is_stream_closed_ = false;
  Epoch deletion_epoch_{};
  Epoch epoch_{};
};

// Returns the retained versions of `name` that `group` has not acknowledged, lost ones included.
VersionSet ListUnacknowledgedVersions(NameState name, const std::string& group,
                                      const VersionSet& last_skipped_versions);

}  // namespace rostrum::client
