#pragma once

#include <array>
#include <bitset>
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
  static constexpr uint32_t kRowsPerPage = 128;

  struct Page {
    std::bitset<kRowsPerPage> is_occupied;
    std::array<Row, kRowsPerPage> rows{};
  };

 public:
  static constexpr uint32_t kMaxRowCount = 1U << 28;

  // Iterates, in id order, over the rows that the table had when the cursor was created. The first
  // write to a row that the cursor has not reached gives the cursor a copy of that row.
  class Cursor {
   public:
    explicit Cursor(const SnapshotTable& table) : table_(table), end_id_{table.id_count_} {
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

  size_t GetRowCount() const { return id_count_ - free_ids_.size(); }

  bool Contains(Id id) const {
    return ToInteger(id) < id_count_ && pages_[GetPageIndex(id)]->is_occupied[GetRowIndex(id)];
  }

  const Row& GetRow(Id id) const { return pages_[GetPageIndex(id)]->rows[GetRowIndex(id)]; }
  Row& GetMutableRow(Id id) { return GetMutablePage(id).rows[GetRowIndex(id)]; }

  Id InsertRow(Row row) {
    if (free_ids_.empty()) AddFreeId();
    const Id id = free_ids_.back();
    free_ids_.pop_back();
    Page& page = GetMutablePage(id);
    page.is_occupied.set(GetRowIndex(id));
    page.rows[GetRowIndex(id)] = std::move(row);
    return id;
  }

  Row EraseRow(Id id) {
    Page& page = GetMutablePage(id);
    page.is_occupied.reset(GetRowIndex(id));
    free_ids_.push_back(id);
    return std::exchange(page.rows[GetRowIndex(id)], Row{});
  }

  // Inserts a row that a Cursor returned. Returns false unless `id` is above every earlier id.
  bool RestoreRow(Id id, Row row) {
    if (ToInteger(id) < id_count_ || ToInteger(id) >= kMaxRowCount) return false;
    while (id_count_ <= ToInteger(id)) AddFreeId();
    InsertRow(std::move(row));
    return true;
  }

 private:
  static uint32_t GetPageIndex(Id id) { return ToInteger(id) / kRowsPerPage; }
  static uint32_t GetRowIndex(Id id) { return ToInteger(id) % kRowsPerPage; }

  void AddFreeId() {
    if (id_count_ % kRowsPerPage == 0) pages_.push_back(std::make_unique<Page>());
    free_ids_.push_back(Id{id_count_++});
  }

  // The caller may change only the row `id`.
  Page& GetMutablePage(Id id) {
    for (Cursor* cursor : cursors_) cursor->PreserveRow(id);
    return *pages_[GetPageIndex(id)];
  }

  std::vector<std::unique_ptr<Page>> pages_;
  mutable std::vector<Cursor*> cursors_;
  std::vector<Id> free_ids_;
  uint32_t id_count_ = 0;
};

}  // namespace rostrum
