#include "node/get/read_lease_table.h"

namespace rostrum {

ReadLeaseTable::ReadLeaseTable(Rpc& rpc, const ClusterView& view, const Store& store,
                               BulkTransfer& transfer)
    : loop_(rpc.loop()),
      view_(view),
      store_(store),
      transfer_(transfer),
      handlers_(rpc.dispatcher()) {
  handlers_.Register(this, &ReadLeaseTable::HandleNotice);
}

std::shared_ptr<Copy> ReadLeaseTable::FindCopy(ObjectId object) const {
  const auto entry = leases_.lower_bound({object, 0});
  return entry != leases_.end() && entry->first.first == object ? entry->second.copy : nullptr;
}

void ReadLeaseTable::HandleNotice(const ReadLeaseNotice& notice) {
  const std::pair key(notice.object, notice.lease_id);
  if (notice.is_ended) {
    leases_.erase(key);
    return;
  }
  if (!leases_.contains(key)) {
    const std::shared_ptr<Copy> copy = store_.FindCopy(notice.object);
    if (!copy || !copy->GetChecksum()) return;
    leases_[key] = {copy, transfer_.RegisterRead(copy)};
  }
  leases_[key].expiry_time = loop_.MakeDeadline(view_.settings().failure_timeout);
  if (expiry_.GetTaskCount() == 0) expiry_.Spawn(ExpireLeases());
}

Task<> ReadLeaseTable::ExpireLeases() {
  while (!leases_.empty()) {
    co_await Sleep(loop_, view_.settings().GetSuspicionTimeout());
    std::erase_if(leases_,
                  [this](const auto& entry) { return loop_.HasPassed(entry.second.expiry_time); });
  }
}

}  // namespace rostrum
