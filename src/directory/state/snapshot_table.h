#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "base/ids.h"

namespace rostrum {

// Rows with dense ids, in copy-on-write pages. A snapshot copies one pointer per page, and the
// first later write to a page copies that page. Ids are reused and differ between replicas, so no
// decision may depend on their values. Single-threaded.
template <typename Id, typename Row>
class SnapshotTable {
  static constexpr uint32_t kRowsPerPage = 128;

  struct Page {
    std::bitset<kRowsPerPage> is_occupied;
    std::array<Row, kRowsPerPage> rows{};
  };

 public:
  static constexpr uint32_t kMaxRowCount = 1U << 28;

  // Iterates, in id order, over the rows that the table had when the cursor was created.
  class Cursor {
   public:
    explicit Cursor(const SnapshotTable& table) : pages_(table.pages_) {}

    // Returns a null row after the last. The row is valid until the next call.
    std::pair<Id, const Row*> ReadNextRow() {
      while (next_index_ / kRowsPerPage < pages_.size()) {
        const uint32_t index = next_index_++;
        const uint32_t page_index = index / kRowsPerPage;
        if (page_index > 0) pages_[page_index - 1].reset();
        const Page& page = *pages_[page_index];
        if (page.is_occupied[index % kRowsPerPage]) {
          return {Id{index}, &page.rows[index % kRowsPerPage]};
        }
      }
      pages_.clear();
      return {Id{}, nullptr};
    }

   private:
    std::vector<std::shared_ptr<Page>> pages_;
    uint32_t next_index_ = 0;
  };

  size_t GetRowCount() const { return id_count_ - free_ids_.size(); }

  bool Contains(Id id) const {
    return ToInteger(id) < id_count_ && pages_[GetPageIndex(id)]->is_occupied[GetRowIndex(id)];
  }

  // The reference is stale after the next write to any row.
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
    if (id_count_ % kRowsPerPage == 0) pages_.push_back(std::make_shared<Page>());
    free_ids_.push_back(Id{id_count_++});
  }

  Page& GetMutablePage(Id id) {
    std::shared_ptr<Page>& page = pages_[GetPageIndex(id)];
    if (page.use_count() > 1) page = std::make_shared<Page>(*page);
    return *page;
  }

  std::vector<std::shared_ptr<Page>> pages_;
  std::vector<Id> free_ids_;
  uint32_t id_count_ = 0;
};

}  // namespace rostrum
