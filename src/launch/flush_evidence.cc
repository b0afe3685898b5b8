#include "launch/flush_evidence.h"

#include <algorithm>

#include "base/errors.h"
#include "console/text.h"
#include "launch/process_record.h"

namespace rostrum {
namespace {

Status MakeUnflushedError(const std::vector<std::string>& names) {
  return MakeError(ErrorCode::kUnavailable,
                   "the data is not confirmed as saved: these nodes did not answer and have "
                   "recorded no flush: {}. If they are running, repeat `rostrum down` on a host "
                   "that reaches them, or send them SIGTERM. If they have crashed, `rostrum up` "
                   "resumes the space with what the disks hold",
                   SummarizeList(names));
}

}  // namespace

void FlushEvidence::AddReport(const ShutdownReport& report) {
  confirmed_names_.insert(report.stopped_names.begin(), report.stopped_names.end());
  if (report.epoch > newest_report_.epoch) newest_report_ = report;
}

void FlushEvidence::RetractConfirmation(const std::string& node_name) {
  confirmed_names_.erase(node_name);
  const auto& members = newest_report_.stopped_nodes;
  const auto member = std::ranges::find(members, node_name, &UnconfirmedNode::name);
  newest_report_.unconfirmed_nodes.push_back(member != members.end() ? *member
                                                                     : UnconfirmedNode{node_name});
}

Result<std::vector<std::string>> FlushEvidence::CheckDataIsSaved() const {
  if (newest_report_.epoch == Epoch{} || space_.IsMarkedStopped()) {
    ROSTRUM_RETURN_IF_ERROR(CheckRecords());
    return std::vector<std::string>();
  }
  return CheckReport(newest_report_);
}

// Only a node that shares this directory would delete the mark when it starts again.
void FlushEvidence::RecordSuccess() const {
  const auto has_record = [this](const std::string& name) {
    return space_.HasShutdownRecord(name);
  };
  if (std::ranges::all_of(confirmed_names_, has_record)) std::ignore = space_.MarkStopped();
}

bool FlushEvidence::HasFlushed(const std::string& node_name, Incarnation min_incarnation) const {
  return confirmed_names_.contains(node_name) ||
         space_.HasShutdownRecord(node_name, min_incarnation);
}

Result<std::vector<std::string>> FlushEvidence::CheckReport(const ShutdownReport& report) const {
  std::vector<std::string> names;
  std::set<DomainId> domains;
  for (const UnconfirmedNode& node : report.unconfirmed_nodes) {
    if (HasFlushed(node.name, node.incarnation)) continue;
    names.push_back(node.name);
    domains.insert(node.domain);
  }
  std::ranges::sort(names);
  if (domains.size() > report.tolerated_domain_count) return MakeUnflushedError(names);
  return names;
}

Status FlushEvidence::CheckRecords() const {
  if (space_.IsMarkedStopped()) return {};
  Result<std::vector<std::string>> names = space_.ListNodeNames();
  ROSTRUM_RETURN_IF_ERROR(names);
  const size_t contact_count = names->size();
  std::erase_if(*names, [this](const std::string& name) { return HasFlushed(name, {}); });
  if (!names->empty()) return MakeUnflushedError(*names);
  const auto has_all_contacts = [&](const ProcessRecord& record) {
    return record.min_member_count <= contact_count;
  };
  if (std::ranges::any_of(ListProcessRecords(space_.path()), has_all_contacts)) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "the data is not confirmed as saved: no member of the space answered, and {:?} "
                   "has the records of only {} nodes. Run `rostrum down` on a host whose node is "
                   "running",
                   space_.path().string(), contact_count);
}

}  // namespace rostrum
