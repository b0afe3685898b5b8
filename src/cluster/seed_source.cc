#include "cluster/seed_source.h"

#include <algorithm>
#include <random>

#include "base/errors.h"
#include "base/thread_pool.h"
#include "cluster/recovery_records.h"
#include "protocol/cluster_map.h"

namespace rostrum {
namespace {

constexpr Duration kReuseTimePerContact = std::chrono::milliseconds(50);
constexpr Duration kMaxPollingGap = std::chrono::seconds(30);

class SpaceSeedSource final : public SeedSource {
 public:
  SpaceSeedSource(EventLoop& loop, SpaceDirectory space, std::vector<Endpoint> join_endpoints)
      : loop_(loop), space_(std::move(space)), join_endpoints_(std::move(join_endpoints)) {}

  Status LoadGenerations(const std::filesystem::path& node_directory) {
    marker_directories_ = {node_directory / kRecoveriesDirectory,
                           space_.path() / kRecoveriesDirectory};
    for (const std::filesystem::path& directory : marker_directories_)
      ROSTRUM_RETURN_IF_ERROR(ReadGenerationMarkers(directory, space_.GetId(), generations_));
    return {};
  }

  Task<std::vector<Endpoint>> LoadEndpoints(size_t max_count) override {
    if (max_count >= kMaxNodeCount) {
      Sample all = co_await ReadInBackground(max_count);
      co_return std::move(all.endpoints);
    }
    if (!loop_.HasPassed(sample_time_ + reuse_time_)) co_return sample_.endpoints;
    // When the fabric fails, every node polls at once. The longer that lasts and the larger the
    // space is, the longer a sample is reused, which bounds the load on the shared filesystem.
    if (loop_.HasPassed(sample_time_ + reuse_time_ + kMaxPollingGap))
      polling_start_time_ = loop_.GetTime();
    sample_ = co_await ReadInBackground(max_count);
    sample_time_ = loop_.GetTime();
    reuse_time_ = std::min<Duration>(sample_time_ - polling_start_time_,
                                     sample_.contact_count * kReuseTimePerContact);
    co_return sample_.endpoints;
  }

  Task<Status> MarkInitialized() override {
    return worker_.Run(loop_, [this] { return space_.MarkInitialized(); });
  }

  RaftGroupGenerations GetRecordedGenerations() const override { return generations_; }

  Task<Status> RecordGenerations(RaftGroupGenerations generations) override {
    return marker_worker_.Run(loop_, [this, generations = std::move(generations)] {
      Status result;
      for (const std::filesystem::path& directory : marker_directories_) {
        const Status status = WriteGenerationMarkers(directory, space_.GetId(), generations);
        if (!status.ok()) result = status;
      }
      return result;
    });
  }

  Task<Status> SaveStreamTable(StreamTable table) override {
    return marker_worker_.Run(loop_, [this, table = std::move(table)] {
      if (!HasSpaceDirectory()) return Status(ErrorCode::kNotFound, "the space directory is gone");
      return WriteStreamTable(space_.path() / kRecoveriesDirectory, space_.GetId(), table);
    });
  }

  Task<Result<StreamTable>> LoadStreamTable() override {
    return worker_.Run(loop_, [this] {
      return ReadStreamTable(space_.path() / kRecoveriesDirectory, space_.GetId());
    });
  }

 private:
  // A file in a removed or replaced space directory would obstruct the next space.
  bool HasSpaceDirectory() const {
    const Result<SpaceDirectory> current = SpaceDirectory::Open(space_.path());
    return current.ok() && current->token() == space_.token();
  }

  struct Sample {
    std::vector<Endpoint> endpoints;
    int64_t contact_count = 0;  // In the space directory.
  };

  Task<Sample> ReadInBackground(size_t max_count) {
    return worker_.Run(loop_, [this, max_count, seed = loop_.GenerateRandom()] {
      return ReadSample(max_count, seed);
    });
  }

  // Contact files are only hints, and the caller polls, so unreadable ones are skipped.
  Sample ReadSample(size_t max_count, uint64_t seed) const {
    std::vector<Endpoint> endpoints = join_endpoints_;
    const Result<std::vector<std::string>> names = space_.ListNodeNames();
    if (!names.ok()) return {endpoints};
    std::vector<std::string> sample;
    std::sample(names->begin(), names->end(), std::back_inserter(sample), max_count,
                std::mt19937_64(seed));
    for (const std::string& name : sample) {
      const Result<NodeContact> contact = space_.ReadContact(name);
      if (contact.ok()) endpoints.push_back(contact->endpoint);
    }
    return {endpoints, std::ssize(*names)};
  }

  EventLoop& loop_;
  SpaceDirectory space_;
  std::vector<Endpoint> join_endpoints_;
  Sample sample_;
  TimePoint polling_start_time_ = loop_.GetTime();
  TimePoint sample_time_ = polling_start_time_;
  Duration reuse_time_{};
  std::vector<std::filesystem::path> marker_directories_;
  RaftGroupGenerations generations_;
  ThreadPool worker_{"seeds", /*max_thread_count=*/1};
  // Separate, so that a hung data directory does not stop the discovery of other nodes.
  ThreadPool marker_worker_{"markers", /*max_thread_count=*/1};
};

}  // namespace

Result<std::unique_ptr<SeedSource>> OpenSeedSource(EventLoop& loop, SpaceDirectory space,
                                                   const std::filesystem::path& node_directory,
                                                   std::vector<Endpoint> join_endpoints) {
  auto source =
      std::make_unique<SpaceSeedSource>(loop, std::move(space), std::move(join_endpoints));
  ROSTRUM_RETURN_IF_ERROR(source->LoadGenerations(node_directory));
  return std::unique_ptr<SeedSource>(std::move(source));
}

}  // namespace rostrum
