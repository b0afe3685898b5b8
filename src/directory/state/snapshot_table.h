#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/ids.h"

namespace rostrum {

// Rows with dense ids, which a Cursor reads as they were at one time while writes continue. Ids are
// reused and differ between replicas, so no decision may depend on their values. Single-threaded.
template <typename Id, typename Row>
class SnapshotTable {
  // A page fills a size class of the allocator, which would round 16,400 bytes up by a quarter.
  static constexpr uint32_t kRowsPerPage = 8192 / sizeof(Row);
  using Page = std::array<Row, kRowsPerPage>;

 public:
  static constexpr uint32_t kMaxRowCount = 1U << 28;

  // Iterates, in id order, over the rows that the table had when the cursor was created. The first
  // write to a row that the cursor has not reached gives the cursor a copy of that row.
  class Cursor {
   public:
    explicit Cursor(const SnapshotTable& table) : table_(table), end_id_{table.GetIdCount()} {
      table_.cursors_.push_back(this);
    }
    Cursor(const Cursor&) = delete;
    Cursor& operator=(const Cursor&) = delete;
    ~Cursor() { std::erase(table_.cursors_, this); }

    // Returns a null row after the last. The row is valid until the next call or write.
    std::pair<Id, const Row*> ReadNextRow() {
      while (next_id_ < end_id_) {
        const Id id = std::exchange(next_id_, GetSuccessor(next_id_));
        if (!preserved_rows_.empty() && preserved_rows_.begin()->first == id) {
          current_row_ = std::move(preserved_rows_.extract(preserved_rows_.begin()).mapped());
          if (current_row_) return {id, &*current_row_};
        } else if (table_.Contains(id)) {
          return {id, &table_.GetRow(id)};
        }
      }
      return {Id{}, nullptr};
    }

   private:
    friend class SnapshotTable;

    void PreserveRow(Id id) {
      if (id < next_id_ || id >= end_id_) return;
      const auto [entry, is_new] = preserved_rows_.try_emplace(id);
      if (is_new && table_.Contains(id)) entry->second = table_.GetRow(id);
    }

    const SnapshotTable& table_;
    Id next_id_{};
    Id end_id_;
    std::map<Id, std::optional<Row>> preserved_rows_;  // Without a value if the id was free.
    std::optional<Row> current_row_;
  };

  SnapshotTable() = default;
  SnapshotTable(const SnapshotTable&) = delete;
  SnapshotTable& operator=(const SnapshotTable&) = delete;
  ~SnapshotTable() { ROSTRUM_CHECK(cursors_.empty()); }

  uint32_t GetIdCount() const { return is_occupied_.size(); }  // Exceeds every id in use.
  size_t GetRowCount() const { return GetIdCount() - free_ids_.size(); }
  bool Contains(Id id) const { return ToInteger(id) < GetIdCount() && is_occupied_[ToInteger(id)]; }

  const Row& GetRow(Id id) const { return GetSlot(id); }
  Row& GetMutableRow(Id id) {
    for (Cursor* cursor : cursors_) cursor->PreserveRow(id);
    return GetSlot(id);
  }

  Id InsertRow(Row row) {
    if (free_ids_.empty()) AddFreeId();
    const Id id = free_ids_.back();
    free_ids_.pop_back();
    GetMutableRow(id) = std::move(row);
    is_occupied_[ToInteger(id)] = true;
    return id;
  }

  Row EraseRow(Id id) {
    Row row = std::exchange(GetMutableRow(id), Row{});
    is_occupied_[ToInteger(id)] = false;
    free_ids_.push_back(id);
    return row;
  }

  // Inserts a row that a Cursor returned. Returns false unless `id` is above every earlier id.
  bool RestoreRow(Id id, Row row) {
    if (ToInteger(id) < GetIdCount() || ToInteger(id) >= kMaxRowCount) return false;
    while (GetIdCount() <= ToInteger(id)) AddFreeId();
    InsertRow(std::move(row));
    return true;
  }

 private:
  Row& GetSlot(Id id) const {
    return (*pages_[ToInteger(id) / kRowsPerPage])[ToInteger(id) % kRowsPerPage];
  }

  void AddFreeId() {
    if (GetIdCount() % kRowsPerPage == 0) pages_.push_back(std::make_unique<Page>());
    free_ids_.push_back(Id{GetIdCount()});
    is_occupied_.push_back(false);
  }

  std::vector<bool> is_occupied_;  // Indexed by id.
  std::vector<std::unique_ptr<Page>> pages_;
  mutable std::vector<Cursor*> cursors_;
  std::vector<Id> free_ids_;
};

}  // namespace rostrum
