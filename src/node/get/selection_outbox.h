#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <optional>

#include "cluster/cluster_view.h"
#include "protocol/selection_messages.h"
#include "transfer/bulk_transfer.h"

namespace rostrum {

// Keeps gathered bytes until their client downloads them on the bulk plane, so that they cross the
// network once and pass through no event loop. Each can be downloaded once, within
// `failure_timeout`.
class SelectionOutbox {
 public:
  SelectionOutbox(EventLoop& loop, const ClusterView& view, BulkTransfer& transfer,
                  uint64_t max_bytes)
      : loop_(loop), view_(view), transfer_(transfer), max_bytes_(max_bytes) {}

  // Replaces the data of `result` with its `download`, unless the outbox is full.
  void OfferDownload(SelectedBytes& result);

 private:
  struct Entry {
    std::shared_ptr<void> registration;
    TimePoint expiry_time;
  };

  Task<> ExpireEntries();

  EventLoop& loop_;
  const ClusterView& view_;
  BulkTransfer& transfer_;
  const uint64_t max_bytes_;
  // The transfer threads lower it when they have sent the bytes.
  const std::shared_ptr<std::atomic<uint64_t>> held_bytes_ =
      std::make_shared<std::atomic<uint64_t>>(0);
  ObjectId last_id_;
  std::deque<Entry> entries_;  // Oldest first.
  TaskGroup expiry_;
};

}  // namespace rostrum
