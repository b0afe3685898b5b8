#include "cluster/seed_source.h"

#include <algorithm>
#include <random>

#include "base/thread_pool.h"

namespace rostrum {
namespace {

class SpaceSeedSource final : public SeedSource {
 public:
  SpaceSeedSource(EventLoop& loop, SpaceDirectory space, std::vector<Endpoint> join_endpoints)
      : loop_(loop), space_(std::move(space)), join_endpoints_(std::move(join_endpoints)) {}

  Task<std::vector<Endpoint>> LoadEndpoints(size_t max_count) override {
    return worker_.Run(loop_, [this, max_count, seed = loop_.GenerateRandom()] {
      return ReadEndpoints(max_count, seed);
    });
  }

  Task<Status> MarkInitialized() override {
    return worker_.Run(loop_, [this] { return space_.MarkInitialized(); });
  }

 private:
  // Contact files are only hints, and the caller polls, so unreadable ones are skipped.
  std::vector<Endpoint> ReadEndpoints(size_t max_count, uint64_t seed) const {
    std::vector<Endpoint> endpoints = join_endpoints_;
    const Result<std::vector<std::string>> names = space_.ListNodeNames();
    if (!names.ok()) return endpoints;
    std::vector<std::string> sample;
    std::sample(names->begin(), names->end(), std::back_inserter(sample), max_count,
                std::mt19937_64(seed));
    for (const std::string& name : sample) {
      const Result<NodeContact> contact = space_.ReadContact(name);
      if (contact.ok()) endpoints.push_back(contact->endpoint);
    }
    return endpoints;
  }

  EventLoop& loop_;
  SpaceDirectory space_;
  std::vector<Endpoint> join_endpoints_;
  ThreadPool worker_{"seeds", /*max_thread_count=*/1};
};

}  // namespace

std::unique_ptr<SeedSource> CreateSeedSource(EventLoop& loop, SpaceDirectory space,
                                             std::vector<Endpoint> join_endpoints) {
  return std::make_unique<SpaceSeedSource>(loop, std::move(space), std::move(join_endpoints));
}

}  // namespace rostrum
