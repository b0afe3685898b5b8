#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "cluster/cluster_view.h"
#include "node/get/read_budget.h"
#include "protocol/selection_messages.h"
#include "transfer/bulk_transfer.h"

namespace rostrum {

// Keeps gathered bytes until their client downloads them on the bulk plane, so that they cross the
// network once and pass through no event loop. Each can be downloaded once, within
// `failure_timeout`.
class SelectionOutbox {
 public:
  SelectionOutbox(EventLoop& loop, const ClusterView& view, BulkTransfer& transfer)
      : loop_(loop), view_(view), transfer_(transfer) {}

  // Replaces the data of `result` with its `download`, unless the outbox is full. It keeps `lease`
  // for as long as the data.
  void OfferDownload(SelectedBytes& result, const ReadBudget::Lease& lease);

 private:
  struct Entry {
    std::shared_ptr<void> registration;
    TimePoint expiry_time;
  };

  Task<> ExpireEntries();

  EventLoop& loop_;
  const ClusterView& view_;
  BulkTransfer& transfer_;
  ObjectId last_id_;
  std::deque<Entry> entries_;  // Oldest first.
  TaskGroup expiry_;
};

}  // namespace rostrum
