#include "node/node.h"

#include <algorithm>
#include <iterator>

#include "base/shortage.h"
#include "cluster/placement.h"

namespace rostrum {
namespace {

RecoveryGeneration FindLogGeneration(const raft::Host& host) {
  raft::Term term{};
  for (const auto& [group, member] : host.SummarizeMembers())
    term = std::max(term, member.last.term);
  return GetRecoveryGeneration(term);
}

// False if the node can help to elect the controller.
bool HasStaleLogs(const raft::Host& host) {
  bool has_stale_log = false;
  for (const auto& [group, member] : host.SummarizeMembers()) {
    if (member.last == raft::LogPosition{}) continue;
    if (group == kControllerGroup) return member.is_stale;
    has_stale_log |= member.is_stale;
  }
  return has_stale_log;
}

NodeCapacity GetCapacity(const NodeEnvironment& environment) {
  const NodeUsage usage = environment.store.GetUsage();
  return {usage.ram_capacity_bytes, usage.disk_capacity_bytes, usage.max_copy_count,
          usage.filesystem_id, environment.has_logs_in_ram};
}

}  // namespace

Node::Node(NodeEnvironment environment)
    : environment_(std::move(environment)),
      data_view_(environment_.data_rpc.loop(), environment_.contact.GetId(), environment_.settings),
      leaders_(environment_.data_rpc, data_view_),
      fetcher_(environment_.data_rpc, data_view_, environment_.store, environment_.transfer,
               inline_counters_),
      reader_(environment_.data_rpc, data_view_, leaders_, environment_.store, fetcher_),
      holder_(ReplicaHolder::Create(environment_.data_rpc, data_view_, leaders_, environment_.store,
                                    environment_.transfer, fetcher_, inline_counters_)),
      put_services_{.loop = environment_.data_rpc.loop(),
                    .rpc = environment_.data_rpc,
                    .view = data_view_,
                    .leaders = leaders_,
                    .store = environment_.store,
                    .holder = *holder_,
                    .use_idle_peer_placement = environment_.use_idle_peer_placement,
                    .rates = PutRates(environment_.put_tunables)},
      admin_(AdminService::Create(environment_.data_rpc, data_view_, leaders_,
                                  {.get_usage = [this] { return GetUsage(); },
                                   .stop_claiming = [this] { StopClaiming(); },
                                   .flush_replicas =
                                       [this] {
                                         environment_.on_flush();
                                         return SyncAllReplicas();
                                       },
                                   .stop_process = environment_.on_shutdown,
                                   .is_exiting = [this] { return data_view_.is_exiting(); }})),
      consensus_view_(environment_.consensus_rpc.loop(), environment_.contact.GetId(),
                      environment_.settings),
      controller_(ControllerService::Create(environment_.consensus_rpc, consensus_view_,
                                            environment_.raft_host, MakeLeaderAnnouncer())),
      directory_(DirectoryService::Create(environment_.consensus_rpc, consensus_view_,
                                          environment_.raft_host, MakeLeaderAnnouncer())),
      membership_(
          Membership::Create(environment_.control_rpc, environment_.seeds,
                             {.contact = environment_.contact,
                              .settings = environment_.settings,
                              .stored_groups = environment_.raft_host.ListStoredGroups(),
                              .publish_snapshot = std::bind_front(&Node::PublishSnapshot, this),
                              .on_join_refused = environment_.on_failure,
                              .directory_memory_bytes = environment_.directory_memory_bytes,
                              .space_directory_id = environment_.space_directory_id,
                              .log_generation = FindLogGeneration(environment_.raft_host),
                              .capacity = GetCapacity(environment_),
                              .has_stale_logs = HasStaleLogs(environment_.raft_host)})) {
  environment_.transfer.SetRelayLister([this] {
    std::vector<NodeId> peers = ChoosePeerSet(data_view_.map(), data_view_.local_node());
    std::erase_if(peers, [this](NodeId peer) {
      return !data_view_.IsResponsive(peer) || data_view_.IsDegraded(peer);
    });
    return peers;
  });
}

void Node::AcceptSession(std::unique_ptr<SessionChannel> channel) {
  const auto session = sessions_.emplace(sessions_.end(), std::move(channel), put_services_,
                                         reader_, shared_step_reads_, *admin_);
  session->Start([this, session] { sessions_.erase(session); });
}

NodeUsage Node::GetUsage() const {
  NodeUsage usage = environment_.store.GetUsage();
  const TransferCounters bulk_counters = environment_.transfer.GetCounters();
  usage.put_times = put_services_.put_times;
  usage.commit_times = put_services_.commit_times;
  usage.handoff_times = reader_.handoff_times();
  usage.hedged_bytes = put_services_.rates.hedged_bytes;
  usage.sent_bytes = bulk_counters.sent_bytes + inline_counters_.sent_bytes;
  usage.received_bytes = bulk_counters.received_bytes + inline_counters_.received_bytes;
  usage.relayed_bytes = bulk_counters.relayed_bytes;
  usage.repeated_bytes = bulk_counters.repeated_bytes;
  usage.slow_paths = environment_.transfer.ListSlowPaths();
  if (usage.disk_error.empty()) usage.disk_error = holder_->DescribeReadErrors();
  usage.has_unreported_copies = holder_->HasUnreportedCopies();
  usage.has_unscanned_files = holder_->HasUnscannedFiles();
  usage.unknown_copy_count = holder_->CountUnknownCopies();
  std::ranges::move(ListRecentShortages(), std::back_inserter(usage.limits));
  usage.cpu_time = environment_.get_cpu_time();
  return usage;
}

void Node::PublishSnapshot(const ClusterSnapshot& snapshot) {
  environment_.consensus_rpc.loop().Post([this, snapshot] { consensus_view_.Update(snapshot); });
  environment_.data_rpc.loop().Post([this, snapshot] { data_view_.Update(snapshot); });
}

LeaderAnnouncer Node::MakeLeaderAnnouncer() {
  return [this](RaftGroupId group, raft::Term term) {
    environment_.control_rpc.loop().Post(
        [this, group, term] { membership_->AnnounceLeader(group, term); });
  };
}

}  // namespace rostrum
