// Transfers that share rate-limited links, in simulated time.
#pragma once

#include <list>
#include <vector>

#include "base/notifier.h"
#include "base/task.h"

namespace rostrum {

// Gives the flows their weighted max-min fair rates.
class FluidNetwork {
 public:
  struct Flow {
    std::vector<const double*> link_rates;  // In bytes per second. They may change at any time.
    double weight = 1;
    double size = 0;
    double sent_bytes = 0;
    bool is_paused = false;

    bool IsComplete() const { return sent_bytes >= size; }
  };

  explicit FluidNetwork(EventLoop& loop) : loop_(loop), advanced_(loop) {}

  // Sends `flow` until it is complete or paused. It must outlive the network.
  void StartFlow(Flow& flow);
  Notifier::Waiter WaitForProgress() { return advanced_.Wait(); }

 private:
  Task<> Run();
  void AdvanceFlows(double seconds);

  EventLoop& loop_;
  std::list<Flow*> flows_;
  Notifier advanced_;
  TaskGroup tasks_;
};

}  // namespace rostrum
