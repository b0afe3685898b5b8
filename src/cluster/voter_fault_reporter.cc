#include "cluster/voter_fault_reporter.h"

#include <chrono>
#include <tuple>
#include <utility>

#include "cluster/controller_messages.h"

namespace rostrum {
namespace {

constexpr Duration kPollInterval = std::chrono::seconds(1);

}  // namespace

VoterFaultReporter::VoterFaultReporter(Rpc& rpc, ClusterView& view, const raft::Host& host,
                                       bool shares_spill_disk)
    : rpc_(rpc), view_(view), host_(host), shares_spill_disk_(shares_spill_disk) {
  tasks_.Spawn(ReportChanges());
}

Task<> VoterFaultReporter::ReportChanges() {
  bool had_fault = false;
  while (true) {
    co_await Sleep(rpc_.loop(), kPollInterval);
    const std::string fault = co_await FindFault();
    // A state counts once two polls agree. After a pause of the process, the disk only seems hung.
    if (std::exchange(had_fault, !fault.empty()) != !fault.empty()) continue;
    const ReportVoterFaultRequest request{view_.local_node(), view_.local_incarnation(), fault};
    // Each report costs an epoch, so a fault keeps its first description.
    if (request.incarnation == Incarnation{} ||
        view_.map().nodes.at(request.node).voter_fault.empty() == fault.empty()) {
      continue;
    }
    const TimePoint deadline = rpc_.loop().MakeDeadline(view_.settings().failure_timeout);
    std::ignore = co_await leaders_.Call(kControllerGroup, request, deadline);
  }
}

Task<std::string> VoterFaultReporter::FindFault() {
  if (const Status fault = host_.GetStorageFault(); !fault.ok()) co_return fault.message();
  if (!shares_spill_disk_) co_return std::string();
  const DiskErrorRequest request;
  const Result<std::string> error =
      co_await rpc_.Call(rpc_.local_node(), request, rpc_.loop().MakeDeadline(kPollInterval));
  co_return error.ok() ? *error : std::string();
}

}  // namespace rostrum
