#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/errors.h"

namespace rostrum {

// Rows with string keys, which a Cursor reads as they were at one time while writes continue.
// Single-threaded.
template <typename Row>
class SnapshotMap {
 public:
  using Rows = std::map<std::string, Row, std::less<>>;

  // Iterates, in key order, over the rows that the map had when the cursor was created. The first
  // write to a key that the cursor has not reached gives the cursor a copy of that row.
  class Cursor {
   public:
    explicit Cursor(const SnapshotMap& map) : map_(map) { map_.cursors_.push_back(this); }
    Cursor(const Cursor&) = delete;
    Cursor& operator=(const Cursor&) = delete;
    ~Cursor() { std::erase(map_.cursors_, this); }

    // Returns a null row after the last. The row is valid until the next call or write.
    std::pair<std::string, const Row*> ReadNextRow() {
      while (!has_ended_) {
        const auto next = last_key_ ? map_.rows_.upper_bound(*last_key_) : map_.rows_.begin();
        if (!preserved_rows_.empty() &&
            (next == map_.rows_.end() || preserved_rows_.begin()->first <= next->first)) {
          auto entry = preserved_rows_.extract(preserved_rows_.begin());
          last_key_ = entry.key();
          current_row_ = std::move(entry.mapped());
          if (current_row_) return {entry.key(), &*current_row_};
        } else if (next != map_.rows_.end()) {
          last_key_ = next->first;
          return {next->first, &next->second};
        } else {
          has_ended_ = true;
        }
      }
      return {"", nullptr};
    }

   private:
    friend class SnapshotMap;

    void PreserveRow(std::string_view key) {
      if (has_ended_ || (last_key_ && key <= *last_key_) || preserved_rows_.contains(key)) return;
      const Row* row = map_.FindRow(key);
      preserved_rows_.emplace(key, row == nullptr ? std::nullopt : std::optional(*row));
    }

    const SnapshotMap& map_;
    std::optional<std::string> last_key_;
    bool has_ended_ = false;
    // Without a value if the key was absent.
    std::map<std::string, std::optional<Row>, std::less<>> preserved_rows_;
    std::optional<Row> current_row_;
  };

  SnapshotMap() = default;
  SnapshotMap(const SnapshotMap&) = delete;
  SnapshotMap& operator=(const SnapshotMap&) = delete;
  ~SnapshotMap() { ROSTRUM_CHECK(cursors_.empty()); }

  const Rows& rows() const { return rows_; }
  const Row* FindRow(std::string_view key) const {
    const auto entry = rows_.find(key);
    return entry == rows_.end() ? nullptr : &entry->second;
  }

  // Inserts a default row if `key` is absent.
  Row& GetMutableRow(std::string_view key) {
    for (Cursor* cursor : cursors_) cursor->PreserveRow(key);
    auto entry = rows_.lower_bound(key);
    if (entry == rows_.end() || entry->first != key) entry = rows_.emplace_hint(entry, key, Row());
    return entry->second;
  }

  void EraseRow(const std::string& key) {
    for (Cursor* cursor : cursors_) cursor->PreserveRow(key);
    rows_.erase(key);
  }

 private:
  Rows rows_;
  mutable std::vector<Cursor*> cursors_;
};

}  // namespace rostrum
