#include <map>

#include "base/scope_exit.h"
#include "transfer/relay/piece_granter.h"
#include "transfer/relay/relay.h"
#include "transfer/relay/swarm_fetch.h"

namespace rostrum {
namespace {

// Each takes up to 2.5 KB.
constexpr size_t kMaxServedObjectCount = 1024;

class SwarmRelay : public Relay {
 public:
  SwarmRelay(Rpc& rpc, Store& store, BulkTransfer& transfer, const SpaceSettings& settings)
      : rpc_(rpc),
        store_(store),
        transfer_(transfer),
        settings_(settings),
        handlers_(rpc.dispatcher()) {
    handlers_.Register(this, &SwarmRelay::HandleGrantPiece);
    handlers_.Register(this, &SwarmRelay::HandleEndGrant);
  }

  Task<Status> Fetch(std::shared_ptr<Copy> copy, RelaySources sources) override;

 private:
  struct ServedObject {
    std::shared_ptr<PieceGranter> granter;
    // Set on a holder, so that the reads that have started finish even if the version retires.
    std::shared_ptr<void> retention;
  };

  Task<Result<PieceGrant>> HandleGrantPiece(GrantPieceRequest request);
  void HandleEndGrant(const EndGrantNotice& notice);
  std::shared_ptr<PieceGranter> FindGranter(ObjectId object) const;
  Task<> ForgetIdleObjects();

  Rpc& rpc_;
  Store& store_;
  BulkTransfer& transfer_;
  const SpaceSettings settings_;
  std::map<ObjectId, SwarmFetch*> fetches_;
  std::map<ObjectId, ServedObject> served_objects_;
  TaskGroup expiry_task_;
  RpcHandlers handlers_;
};

Task<Status> SwarmRelay::Fetch(std::shared_ptr<Copy> copy, RelaySources sources) {
  const ObjectId object = copy->GetDescriptor().id;
  SwarmFetch fetch(rpc_, transfer_, settings_, std::move(copy), std::move(sources), [this, object] {
    if (const auto granter = FindGranter(object)) granter->NotifyPieceReady();
  });
  fetches_[object] = &fetch;
  const ScopeExit unregister_fetch([&] { fetches_.erase(object); });
  co_return co_await fetch.Run();
}

Task<Result<PieceGrant>> SwarmRelay::HandleGrantPiece(GrantPieceRequest request) {
  if (const auto fetch = fetches_.find(request.object); fetch != fetches_.end()) {
    fetch->second->AddReader(request.reader);
  }
  std::shared_ptr<PieceGranter> granter = FindGranter(request.object);
  std::shared_ptr<Copy> copy = store_.FindCopy(request.object);
  if (copy && (!granter || granter->LockCopy() != copy)) {
    if (served_objects_.size() >= kMaxServedObjectCount)
      served_objects_.erase(served_objects_.begin());
    granter =
        std::make_shared<PieceGranter>(rpc_.loop(), transfer_, copy, settings_.failure_timeout / 2);
    served_objects_[request.object] = {granter};
    if (expiry_task_.GetTaskCount() == 0) expiry_task_.Spawn(ForgetIdleObjects());
  }
  if (granter) copy = granter->LockCopy();
  if (!copy) co_return Status(ErrorCode::kNotFound, "the node has no copy of the object");
  if (request.is_to_holder) served_objects_[request.object].retention = transfer_.KeepServing(copy);
  copy.reset();
  co_return co_await granter->GrantPiece(request);
}

void SwarmRelay::HandleEndGrant(const EndGrantNotice& notice) {
  if (const auto granter = FindGranter(notice.object)) granter->EndGrant(notice.reader);
}

std::shared_ptr<PieceGranter> SwarmRelay::FindGranter(ObjectId object) const {
  const auto entry = served_objects_.find(object);
  return entry == served_objects_.end() ? nullptr : entry->second.granter;
}

Task<> SwarmRelay::ForgetIdleObjects() {
  const Duration idle_timeout = settings_.failure_timeout / 2;
  while (!served_objects_.empty()) {
    co_await Sleep(rpc_.loop(), idle_timeout / 2);
    for (auto& [object, served] : served_objects_) {
      if (served.granter->HasBeenIdleFor(idle_timeout)) served.retention.reset();
    }
    // The grant counts stay longer, so that a holder also refers late readers to the relays.
    std::erase_if(served_objects_, [&](const auto& entry) {
      PieceGranter& granter = *entry.second.granter;
      return !granter.LockCopy() || granter.HasBeenIdleFor(8 * idle_timeout);
    });
  }
}

}  // namespace

std::unique_ptr<Relay> CreateSwarmRelay(Rpc& rpc, Store& store, BulkTransfer& transfer,
                                        const SpaceSettings& settings) {
  return std::make_unique<SwarmRelay>(rpc, store, transfer, settings);
}

}  // namespace rostrum
