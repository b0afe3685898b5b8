#include "node/get/holder_loader.h"

#include "base/scope_exit.h"
#include "protocol/read_ahead_messages.h"

namespace rostrum {

std::unique_ptr<HolderLoader::Load> HolderLoader::StartLoad(const VersionRecord& record,
                                                            std::function<void()> on_declined) {
  if (store_.FindCopy(record.object.id)) return nullptr;
  std::optional<NodeId> holder;
  for (const ReplicaId& replica : record.replicas) {
    if (!view_.IsResponsive(replica.node)) continue;
    // On a tie the producer's node, which is listed first and holds the most, is not chosen.
    if (!holder || unanswered_counts_[replica.node] <= unanswered_counts_[*holder]) {
      holder = replica.node;
    }
  }
  if (!holder) return nullptr;
  return std::make_unique<Load>(*this, *holder, record.object.id, std::move(on_declined));
}

HolderLoader::Load::Load(HolderLoader& loader, NodeId holder, ObjectId object,
                         std::function<void()> on_declined)
    : loader_(loader), holder_(holder), object_(object) {
  request_.Spawn(RequestLoad(std::move(on_declined)));
}

HolderLoader::Load::~Load() {
  if (is_loading_or_loaded_) loader_.rpc_.Send(holder_, CopyReadNotice{object_});
}

VersionRecord HolderLoader::Load::RestrictSources(VersionRecord record) const {
  if (is_loading_or_loaded_ && loader_.view_.IsResponsive(holder_)) {
    std::erase_if(record.replicas, [this](const ReplicaId& id) { return id.node != holder_; });
  }
  return record;
}

Task<> HolderLoader::Load::RequestLoad(std::function<void()> on_declined) {
  constexpr Duration kTimeout = std::chrono::minutes(1);
  ++loader_.unanswered_counts_[holder_];
  const ScopeExit end_request([this] { --loader_.unanswered_counts_[holder_]; });
  const LoadCopyRequest request{object_};
  const Result<bool> result =
      co_await loader_.rpc_.Call(holder_, request, loader_.rpc_.loop().MakeDeadline(kTimeout));
  is_loading_or_loaded_ = result.ok() && *result;
  if (result.code() == ErrorCode::kBackpressure) on_declined();
}

}  // namespace rostrum
