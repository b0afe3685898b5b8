#pragma once

#include "cluster/leader_client.h"
#include "cluster/placement.h"
#include "node/consumer_hints.h"
#include "node/hedge_timeout.h"
#include "node/put_admission.h"
#include "node/replica_holder.h"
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
  ReplicaPlacer placer{loop, view};
  ConsumerHints hints{loop, view, leaders};
  PutAdmission admission{loop, view, leaders};
  HedgeTimeout hedge{view.settings()};
  // In the future while nodes have recently refused standby replicas.
  TimePoint capacity_shortage_end{};
  ObjectId last_object_id{.origin = loop.GenerateRandom()};

  ObjectId GenerateObjectId() {
    ++last_object_id.counter;
    return last_object_id;
  }
};

}  // namespace rostrum
