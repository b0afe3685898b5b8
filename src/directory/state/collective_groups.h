#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "directory/runs/state/run_table.h"
#include "protocol/step_messages.h"

namespace rostrum {

// The readers of the collective step groups whose streams have this home shard, and the steps that
// only some of them have acknowledged. A reader may exit after its ack, so this is replicated.
class CollectiveGroups {
 public:
  struct Reader {
    uint64_t member = 0;
    Duration start_time{};
  };
  struct PendingStep {
    std::vector<uint8_t> read_ranks;  // A bitmap.
    LostNames lost_names;
    uint64_t version_digest = 0;  // Of the versions that `read_ranks` have read.
  };
  struct Group {
    uint32_t size = 0;
    Duration latest_start_time{};
    Duration report_time{};
    Revision rollback_revision = 0;      // `pending_steps` has no step that it has rolled back.
    std::map<uint32_t, Reader> readers;  // By rank.
    std::map<StepKey, PendingStep> pending_steps;
  };
  using Table = std::map<std::pair<std::string, std::string>, Group>;  // By stream and group.

  // The table is a part of the snapshot's header, and an entry may visit all of it (I13). A reader
  // and a step of a small group each cost 1.
  static constexpr size_t kMaxReaderCost = 2 * ReportReaderRequest::kMaxSize;
  static constexpr size_t kMaxStepCost = 65536;

  CollectiveGroups(const Duration& time, const ClusterMap& map, const RunTable& runs)
      : time_(time), map_(map), runs_(runs) {}

  const Table& table() const { return table_; }
  void RestoreTable(Table table);

  Result<ReportReaderRequest::Reply> Apply(const ReportReaderRequest& request);
  void DeleteStream(const std::string& stream);

  // By stream, the groups that have partly acknowledged steps, for another space.
  std::map<std::string, Bytes> ExportGroups() const;
  // Leaves the existing groups unchanged.
  Status ImportGroups(const std::string& stream, ByteView encoded_groups);

 private:
  // Returns the time of the reader's start.
  Result<Duration> AdmitReader(const ReportReaderRequest& request, Group& group);
  // Returns the step's lost names if every reader has now read it.
  std::optional<LostNames> RecordRead(const ReportReaderRequest& request, Group& group);
  void EraseRolledBackSteps(const std::string& stream, Group& group);
  template <typename Predicate>
  void EraseSteps(Group& group, Predicate should_erase);
  void EraseStep(Group& group, StepKey key);
  void ClearGroup(Group& group);
  Table::iterator EraseGroup(Table::iterator entry);
  void EnforceLimits();

  const Duration& time_;
  const ClusterMap& map_;
  const RunTable& runs_;
  Table table_;
  size_t reader_count_ = 0;
  size_t step_cost_ = 0;
};

}  // namespace rostrum
