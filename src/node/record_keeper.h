#pragma once

#include <functional>

#include "base/task.h"
#include "base/thread_pool.h"
#include "cluster/cluster_view.h"
#include "protocol/space_directory.h"

namespace rostrum {

// Keeps the files of the space directory consistent with the membership that a running node sees:
// its contact and process record, and the member list while it leads the controller.
class RecordKeeper {
 public:
  // `write_process_record` blocks. Construct and destroy the object while `loop` does not run.
  RecordKeeper(EventLoop& loop, ClusterView& view, const SpaceDirectory& space, NodeContact contact,
               std::function<Status()> write_process_record);

  // These run on `loop`. Start follows the first write of the contact.
  void Start();
  // The latest with which this process has joined, or 0.
  Incarnation last_incarnation() const { return last_incarnation_; }

 private:
  bool IsUp() const;
  bool IsSuperseded() const;
  Status RestoreRecords() const;
  Task<> RestoreRecordsAfterRejoins();
  Task<> RestoreSupersededRecords();
  Task<> SaveMemberLists();

  EventLoop& loop_;
  ClusterView& view_;
  const SpaceDirectory& space_;
  const NodeContact contact_;
  const std::function<Status()> write_process_record_;
  Incarnation last_incarnation_{};
  ThreadPool writer_{"contact", /*max_thread_count=*/1};
  TaskGroup tasks_;
};

}  // namespace rostrum
