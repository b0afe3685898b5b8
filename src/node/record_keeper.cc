#include "node/record_keeper.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "protocol/member_list.h"

namespace rostrum {
namespace {

// In failure timeouts. Each check reads one file of the shared filesystem.
constexpr int kContactCheckFactor = 3;

std::vector<std::pair<NodeId, Incarnation>> ListLiveIncarnations(const ClusterMap& map) {
  std::vector<std::pair<NodeId, Incarnation>> incarnations;
  for (const auto& [node, entry] : map.nodes) {
    if (entry.state != NodeState::kDead) incarnations.emplace_back(node, entry.incarnation);
  }
  return incarnations;
}

}  // namespace

RecordKeeper::RecordKeeper(EventLoop& loop, ClusterView& view, const SpaceDirectory& space,
                           NodeContact contact, std::function<Status()> write_process_record)
    : loop_(loop),
      view_(view),
      space_(space),
      contact_(std::move(contact)),
      write_process_record_(std::move(write_process_record)) {}

void RecordKeeper::Start() {
  tasks_.Spawn(RestoreRecordsAfterRejoins());
  tasks_.Spawn(RestoreSupersededRecords());
  if (!space_.settings().spill_directory.empty()) tasks_.Spawn(SaveMemberLists());
}

bool RecordKeeper::IsUp() const {
  return view_.local_incarnation() != Incarnation{} && !view_.is_exiting() &&
         view_.map().FindNode(view_.local_node())->state == NodeState::kUp;
}

bool RecordKeeper::IsSuperseded() const {
  const Result<NodeContact> contact = space_.ReadContact(contact_.name);
  return contact.ok() && contact->socket_name != contact_.socket_name;
}

Status RecordKeeper::RestoreRecords() const {
  if (!space_.IsNodeRemoved(contact_.name) && !IsSuperseded()) return {};
  ROSTRUM_RETURN_IF_ERROR(write_process_record_());
  return space_.WriteContact(contact_);
}

// While a node was dead, `rostrum node-remove` may have made `rostrum up` omit it, or a replacement
// may have run. One that was only paused or cut off rejoins and takes replicas again.
Task<> RecordKeeper::RestoreRecordsAfterRejoins() {
  const auto restore_records = [this] { return RestoreRecords(); };
  while (true) {
    while (view_.local_incarnation() <= last_incarnation_) co_await view_.WaitForChange();
    if (std::exchange(last_incarnation_, view_.local_incarnation()) == Incarnation{}) continue;
    // The command writes its mark after the removal commits, and so possibly after this rejoin.
    const TimePoint deadline = loop_.MakeDeadline(space_.settings().failure_timeout);
    for (Status status; IsUp() && (!status.ok() || !loop_.HasPassed(deadline));) {
      status = co_await writer_.Run(loop_, restore_records);
      co_await Sleep(loop_, space_.settings().GetSuspicionTimeout());
    }
  }
}

// A replacement writes its records before it joins, and may be killed before it is refused.
Task<> RecordKeeper::RestoreSupersededRecords() {
  const Duration failure_timeout = space_.settings().failure_timeout;
  const auto check_contact = [this] { return IsSuperseded(); };
  const auto restore_records = [this] { return IsSuperseded() ? RestoreRecords() : Status(); };
  while (true) {
    co_await Sleep(loop_, kContactCheckFactor * failure_timeout);
    const bool is_superseded = co_await writer_.Run(loop_, check_contact);
    if (!is_superseded) continue;
    // A process that was paused or cut off needs this time to learn that it has been replaced.
    co_await Sleep(loop_, failure_timeout);
    const std::optional<NodeId> leader = view_.FindLeader(kControllerGroup);
    if (IsUp() && !view_.snapshot().is_isolated && leader && view_.IsResponsive(*leader))
      std::ignore = co_await writer_.Run(loop_, restore_records);
  }
}

Task<> RecordKeeper::SaveMemberLists() {
  std::vector<std::pair<NodeId, Incarnation>> saved_incarnations;
  while (true) {
    const std::shared_ptr<const ClusterMap> map = view_.snapshot().map;
    if (view_.FindLeader(kControllerGroup) != view_.local_node() ||
        ListLiveIncarnations(*map) == saved_incarnations) {
      co_await view_.WaitForChange();
      continue;
    }
    const auto write_list = [this, map] { return WriteMemberList(space_, *map); };
    const Status status = co_await writer_.Run(loop_, write_list);
    if (status.ok()) saved_incarnations = ListLiveIncarnations(*map);
    co_await Sleep(loop_, space_.settings().GetSuspicionTimeout());
  }
}

}  // namespace rostrum
