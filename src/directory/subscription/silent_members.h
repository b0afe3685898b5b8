#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/cluster_view.h"
#include "protocol/group_messages.h"

namespace rostrum {

// The members whose nodes have closed them for a lack of heartbeats, for as long as that lasts.
class SilentMembers {
 public:
  void RecordNotice(SilentMemberNotice notice, TimePoint now);
  std::vector<std::string> ListProblems(const ClusterMap& map, TimePoint now);

 private:
  struct Entry {
    SilentMemberNotice notice;
    TimePoint expiry;
  };

  void RemoveExpiredEntries(TimePoint now);

  std::map<SubscriptionId, Entry> entries_;
};

}  // namespace rostrum
