#include "replica_fixture.h"

namespace rostrum {

ReplicaFixture::HolderProcess::HolderProcess(Rpc& rpc, SimulatedBulkPlane& bulk_plane,
                                             SimulatedDisk& disk)
    : view(rpc.loop(), rpc.local_node(), SpaceSettings()),
      leaders(rpc, view),
      store(*Store::Open(rpc.loop(), {.ram_bytes = 8 * kMiB, .disk_bytes = 32 * kMiB},
                         disk.Open(rpc.loop()))),
      transfer(bulk_plane, rpc, *store),
      fetcher(rpc, view, *store, transfer, inline_counters),
      holder(
          ReplicaHolder::Create(rpc, view, leaders, *store, transfer, fetcher, inline_counters)) {}

ReplicaFixture::ReplicaFixture() {
  map_.is_ready = true;
  map_.tolerated_failures = 1;
  map_.shards = {{.voters = {kShardLeader}}};
  map_.streams["stream"].options.until_consumed = {"group"};
  for (const NodeId node : {kFirst, kSecond, kThird, kCoordinator, kShardLeader}) {
    map_.nodes[node] = {.domain = DomainId{ToInteger(node)}, .incarnation = Incarnation{1}};
  }
  for (const NodeId node : {kFirst, kSecond, kThird}) StartProcess(node);
  RegisterShardHandlers();
  PublishMap();
  loop_.RunFor(
      SpaceSettings().failure_timeout);  // A joining node reserves its capacity for repair.
}

void ReplicaFixture::RegisterShardHandlers() {
  shard_.Register<OfferReplicasRequest>([this](const OfferReplicasRequest& request) {
    ++offer_request_count_;
    OfferReplicasRequest::Reply decisions;
    for (const ReplicaOffer& offer : request.offers) {
      offers_.push_back(offer);
      const Version version = offer.object.counter;
      decisions.push_back(records_.contains(version) ? std::optional(version) : std::nullopt);
    }
    return decisions;
  });
  shard_.Register<ReportBadReplicaRequest>([this](const ReportBadReplicaRequest& request) {
    bad_replicas_.push_back(request.replica);
    return EmptyReply{};
  });
  shard_.Register<LookupRequest>([this](const LookupRequest& request) -> Result<VersionRecord> {
    if ((are_versions_detached_ && !request.pinned_input) || records_.empty())
      return Status(ErrorCode::kRetired, "the version has retired");
    return records_.at(*request.selector.version);
  });
}

void ReplicaFixture::StartProcess(NodeId node) {
  processes_.at(ToInteger(node)) = std::make_unique<HolderProcess>(
      network_.GetRpc(node, Plane::kData), bulk_plane_, GetDisk(node));
}

void ReplicaFixture::PublishMap() {
  map_.epoch = GetSuccessor(map_.epoch);
  for (const std::unique_ptr<HolderProcess>& process : processes_) {
    process->view.Update(
        {.map = std::make_shared<ClusterMap>(map_),
         .local_incarnation = map_.nodes.at(process->view.local_node()).incarnation,
         .leaders = {{RaftGroupId{0}, kShardLeader}}});
  }
  loop_.RunFor(std::chrono::seconds(1));
}

void ReplicaFixture::RestartAfterPowerLoss(NodeId node) {
  processes_.at(ToInteger(node)).reset();
  network_.RemoveNode(node);
  GetDisk(node).LosePower(loop_);
  StartProcess(node);
  StartNewIncarnation(node);
}

void ReplicaFixture::StartNewIncarnation(NodeId node) {
  map_.nodes.at(node).incarnation = GetSuccessor(map_.nodes.at(node).incarnation);
  PublishMap();
}

StoreReplicaRequest ReplicaFixture::MakeStoreRequest(const ObjectDescriptor& object) {
  return {.object = object,
          .coordinator = kCoordinator,
          .coordinator_incarnation = Incarnation{1},
          .inline_data = object.IsInline() ? MakeTestContents(object) : Bytes(),
          .wait_time = std::chrono::seconds(1)};
}

ReplicaId ReplicaFixture::ClaimFirstCopy(NodeId node, const ObjectDescriptor& object,
                                         Durability durability) {
  HolderProcess& process = GetProcess(node);
  const auto copy =
      loop_.RunTask(StoreTestObject(loop_, *process.store, object, CopyPurpose::kPut));
  return loop_.RunTask(process.holder->ClaimCopy(*copy, durability))->id;
}

const VersionRecord& ReplicaFixture::CommitVersion(NodeId node, const ObjectDescriptor& object,
                                                   Durability durability) {
  const ReplicaId replica = ClaimFirstCopy(node, object, durability);
  const Version version = object.id.counter;
  GetProcess(node).holder->EndPut({object.id, replica, version});
  return records_[version] = {.object = object,
                              .version = version,
                              .checksum = FindCopy(node, object)->GetChecksum().value(),
                              .replicas = {replica}};
}

}  // namespace rostrum
