// Replays the same allocations through both arena allocators. Names have Zipf-distributed rates and
// their own object sizes, and each retires its versions in order. No payload memory is touched.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <deque>
#include <random>

#include "store/arena.h"
#include "store/shared_memory.h"

namespace rostrum {
namespace {

using Clock = std::chrono::steady_clock;

struct Workload {
  std::string_view label;
  uint64_t arena_bytes = 0;
  // A name's mean size is log-uniform in this range, and its versions vary by `size_spread`.
  double min_size = 0;
  double max_size = 0;
  double size_spread = 0;
};

struct Options {
  double occupancy = 0.85;
  uint64_t allocation_count = 300'000;
  uint64_t seed = 1;
};

class Replay {
 public:
  Replay(const Workload& workload, const Options& options, ArenaAllocatorFactory create_allocator)
      : workload_(workload),
        options_(options),
        arena_(std::make_shared<Arena>(workload.arena_bytes, create_allocator)),
        random_(options.seed),
        is_page_touched_(workload.arena_bytes / kHugePageBytes + 1) {}

  void Run() {
    std::vector<double> rates;
    std::uniform_real_distribution log_size(std::log(workload_.min_size),
                                            std::log(workload_.max_size));
    for (Name& name : names_) {
      name.mean_size = std::exp(log_size(random_));
      rates.push_back(1.0 / static_cast<double>(rates.size() + 1));
    }
    name_distribution_ = {rates.begin(), rates.end()};
    std::uniform_real_distribution factor(1 - workload_.size_spread, 1 + workload_.size_spread);
    for (uint64_t step = 0; step < options_.allocation_count; ++step) {
      Name& name = names_[name_distribution_(random_)];
      PutVersion(name, static_cast<uint64_t>(name.mean_size * factor(random_)));
    }
  }

  void PrintResults(std::string_view allocator) const {
    const auto divide = [](auto left, auto right) {
      return static_cast<double>(left) / std::max(static_cast<double>(right), 1.0);
    };
    fmt::print("{:10} {:9} {:8.0f} {:11.1f} {:8.1f} {:11.2f} {:9.0f}\n", workload_.label, allocator,
               divide(allocator_time_.count(), options_.allocation_count),
               100 * divide(scattered_bytes_, put_bytes_), divide(extent_count_, mapped_count_),
               100 * divide(displaced_bytes_, put_bytes_),
               100 * divide(std::ranges::count(is_page_touched_, true), is_page_touched_.size()));
  }

 private:
  struct LiveVersion {
    uint64_t size = 0;
    std::shared_ptr<ArenaBuffer> buffer;  // Null if the version did not fit.
  };

  struct Name {
    double mean_size = 0;
    std::deque<LiveVersion> versions;
  };

  // The live bytes stay within the occupancy, so only fragmentation can make an allocation fail.
  void PutVersion(Name& name, uint64_t size) {
    const double max_live_bytes = options_.occupancy * static_cast<double>(workload_.arena_bytes);
    while (live_bytes_ > 0 && static_cast<double>(live_bytes_ + size) > max_live_bytes) {
      RetireVersion(names_[name_distribution_(random_)]);
    }
    const ObjectDescriptor object{.size = size, .chunk_size = ChooseChunkSize(size)};
    const auto start_time = Clock::now();
    const std::shared_ptr<ArenaBuffer> buffer = arena_->Allocate(object);
    allocator_time_ += Clock::now() - start_time;
    name.versions.push_back({size, buffer});
    live_bytes_ += size;
    put_bytes_ += size;
    if (!buffer) displaced_bytes_ += size;
    if (buffer && !object.IsInline()) RecordMappedObject(size, buffer->GetExtents());
  }

  void RetireVersion(Name& name) {
    if (name.versions.empty()) return;
    live_bytes_ -= name.versions.front().size;
    const auto start_time = Clock::now();
    name.versions.pop_front();
    allocator_time_ += Clock::now() - start_time;
  }

  void RecordMappedObject(uint64_t size, const std::vector<Extent>& extents) {
    ++mapped_count_;
    extent_count_ += extents.size();
    if (extents.size() > 1) scattered_bytes_ += size;
    for (const Extent& extent : extents) {
      for (uint64_t page = extent.offset / kHugePageBytes; page * kHugePageBytes < extent.GetEnd();
           ++page) {
        is_page_touched_[page] = true;
      }
    }
  }

  static constexpr size_t kNameCount = 200;

  const Workload workload_;
  const Options options_;
  std::shared_ptr<Arena> arena_;
  std::mt19937_64 random_;
  std::array<Name, kNameCount> names_;
  std::discrete_distribution<size_t> name_distribution_;
  std::vector<bool> is_page_touched_;
  std::chrono::nanoseconds allocator_time_{};
  uint64_t live_bytes_ = 0;
  uint64_t put_bytes_ = 0;
  uint64_t scattered_bytes_ = 0;  // A view of these needs a new mapping.
  uint64_t displaced_bytes_ = 0;  // These would evict a copy, or go to disk.
  uint64_t mapped_count_ = 0;
  uint64_t extent_count_ = 0;
};

void CompareAllocators(const Options& options) {
  fmt::print("workload   allocator ns/cycle scattered,%  extents displaced,% touched,%\n");
  for (const Workload& workload :
       {Workload{"snapshots", 8 * kGiB, 1e8, 4e8, 0.3}, Workload{"mixed", 8 * kGiB, 100, 3e8, 0.3},
        Workload{"small-node", 192 * kMiB, 100, 8e6, 0.3},
        Workload{"inline", 64 * kMiB, 100, 5e4, 0.3}}) {
    for (const auto& [label, create_allocator] :
         {std::pair("best-fit", &CreateBestFitAllocator), {"frames", &CreateFrameAllocator}}) {
      Replay replay(workload, options, create_allocator);
      replay.Run();
      replay.PrintResults(label);
    }
  }
}

}  // namespace
}  // namespace rostrum

int main(int argc, char** argv) {
  rostrum::Options options;
  CLI::App app("Compares the arena's allocators");
  app.add_option("--occupancy", options.occupancy, "Live bytes as a fraction of the arena")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--allocations", options.allocation_count, "Allocations per workload");
  app.add_option("--seed", options.seed, "Seed of the sizes and of the order");
  CLI11_PARSE(app, argc, argv);
  rostrum::CompareAllocators(options);
}
