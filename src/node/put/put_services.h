#pragma once

#include "cluster/leader_client.h"
#include "cluster/placement.h"
#include "node/put/consumer_change_router.h"
#include "node/put/consumer_hints.h"
#include "node/put/demand_monitor.h"
#include "node/put/hedge_timeout.h"
#include "node/put/local_writers.h"
#include "node/put/progress_router.h"
#include "node/put/put_admission.h"
#include "node/put/put_rates.h"
#include "node/put/retention_admission.h"
#include "node/replica/replica_holder.h"
#include "protocol/duration_histogram.h"
#include "store/store.h"

namespace rostrum {

// What all the puts that one node coordinates share.
struct PutServices {
  EventLoop& loop;
  Rpc& rpc;
  ClusterView& view;
  LeaderClient& leaders;
  Store& store;
  ReplicaHolder& holder;
  // Places replicas on lightly loaded peers instead of the consumers' nodes, so a producer does not
  // wait for a congested consumer link. It is off because every object then crosses the network
  // twice. Turn it on if many consumers share one node and producer blocking matters more than
  // hand-off time. See journal/replica-placement.md.
  bool use_idle_peer_placement = false;
  PutRates rates{};
  ReplicaPlacer placer{loop, view, &holder.GetDomainBalance()};
  ConsumerHints hints{loop, view, leaders};
  ConsumerChangeRouter consumer_changes{rpc};
  PutAdmission admission{loop, view, leaders};
  RetentionAdmission retention{loop, view, leaders, store};
  DemandMonitor demand{loop, view, leaders, store};
  LocalWriters local_writers{rpc, view};
  HedgeTimeout hedge{view.settings()};
  ProgressRouter progress_router{rpc, leaders.watcher()};
  // In the future while nodes have recently refused standby replicas.
  TimePoint capacity_shortage_end{};
  DurationHistogram put_times{};  // See NodeUsage.
  DurationHistogram commit_times{};
  ObjectId last_object_id{.origin = loop.GenerateRandom()};
  TaskGroup quota_releases{};

  ObjectId GenerateObjectId() {
    ++last_object_id.counter;
    return last_object_id;
  }
};

}  // namespace rostrum
