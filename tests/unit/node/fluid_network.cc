#include "fluid_network.h"

#include <algorithm>
#include <limits>
#include <map>

namespace rostrum {

void FluidNetwork::StartFlow(Flow& flow) {
  flow.is_paused = false;
  if (std::ranges::count(flows_, &flow) == 0) flows_.push_back(&flow);
  if (tasks_.GetTaskCount() == 0) tasks_.Spawn(Run());
}

Task<> FluidNetwork::Run() {
  constexpr Duration kStepTime = std::chrono::milliseconds(5);
  while (!flows_.empty()) {
    co_await Sleep(loop_, kStepTime);
    flows_.remove_if([](const Flow* flow) { return flow->is_paused || flow->IsComplete(); });
    AdvanceFlows(ToSeconds(kStepTime));
    advanced_.NotifyAll();
  }
}

// Each round raises all flows in proportion to their weights, until a link is full or a flow ends.
void FluidNetwork::AdvanceFlows(double seconds) {
  constexpr double kMinBytes = 1e-3;
  struct Link {
    double free_bytes = 0;
    double weight = 0;
  };
  std::map<const double*, Link> links;
  for (const Flow* flow : flows_) {
    for (const double* rate : flow->link_rates) links[rate].free_bytes = *rate * seconds;
  }
  for (std::list<Flow*> open_flows = flows_; !open_flows.empty();) {
    for (auto& [rate, link] : links) link.weight = 0;
    for (const Flow* flow : open_flows) {
      for (const double* rate : flow->link_rates) links[rate].weight += flow->weight;
    }
    double share = std::numeric_limits<double>::infinity();
    for (const Flow* flow : open_flows) {
      share = std::min(share, (flow->size - flow->sent_bytes) / flow->weight);
    }
    for (const auto& [rate, link] : links) {
      if (link.weight > 0) share = std::min(share, link.free_bytes / link.weight);
    }
    for (auto& [rate, link] : links) link.free_bytes -= share * link.weight;
    open_flows.remove_if([&](Flow* flow) {
      flow->sent_bytes += share * flow->weight;
      if (flow->size - flow->sent_bytes < kMinBytes) flow->sent_bytes = flow->size;
      return flow->IsComplete() || std::ranges::any_of(flow->link_rates, [&](const double* rate) {
               return links[rate].free_bytes < kMinBytes;
             });
    });
  }
}

}  // namespace rostrum
