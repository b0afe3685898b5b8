#pragma once

#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "cluster/cluster_view.h"
#include "net/node_network.h"

namespace rostrum {

// Tells the controller's leader while the host of a TCP client that has put in a run is silent.
// That host may have no node, whose death `rostrum run` would notice.
class RemoteWriterWatch {
 public:
  RemoteWriterWatch(Rpc& rpc, const ClusterView& view, SessionChannel& channel)
      : rpc_(rpc), view_(view), channel_(channel) {}

  void set_host(std::string host) { host_ = std::move(host); }
  void RecordPut(std::string_view name, RunId run);

 private:
  Task<> ReportSilence();

  Rpc& rpc_;
  const ClusterView& view_;
  SessionChannel& channel_;
  std::string host_;
  // By stream. Run ids restart after the deletion that the epoch identifies.
  std::map<std::string, std::pair<Epoch, RunId>> runs_;
  TaskGroup task_;
};

}  // namespace rostrum
