#pragma once

#include <set>
#include <string>
#include <vector>

#include "protocol/shutdown_messages.h"
#include "protocol/space_directory.h"

namespace rostrum {

// Decides whether `rostrum down` may report the data as saved (I18). A node counts as flushed only
// if it has confirmed that to a coordinator, or has left a shutdown record.
class FlushEvidence {
 public:
  explicit FlushEvidence(const SpaceDirectory& space) : space_(space) {}

  void AddReport(const ShutdownReport& report);
  // For a node that has crashed between its confirmation and the save of its logs.
  void RetractConfirmation(const std::string& node_name);

  // Returns the nodes that have not flushed, if other nodes have saved all of their versions.
  // Otherwise the error names them.
  Result<std::vector<std::string>> CheckDataIsSaved() const;

  // Lets a repeated `down` succeed although some nodes have no shutdown record.
  void RecordSuccess() const;

 private:
  bool HasFlushed(const std::string& node_name, Incarnation min_incarnation) const;
  Result<std::vector<std::string>> CheckReport(const ShutdownReport& report) const;
  Status CheckRecords() const;

  const SpaceDirectory& space_;
  std::set<std::string> confirmed_names_;
  ShutdownReport newest_report_;
};

}  // namespace rostrum
