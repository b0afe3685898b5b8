#include "bench/metadata/metadata_load.h"

#include <algorithm>
#include <boost/range/irange.hpp>
#include <cmath>
#include <deque>
#include <random>
#include <thread>

#include "base/errors.h"
#include "bench/payload.h"
#include "console/interrupt.h"

namespace rostrum {
namespace {

constexpr size_t kMaxPendingPutCount = 256;
constexpr Duration kCallInterval = std::chrono::milliseconds(8);

std::string GetObjectName(uint64_t name_index) { return fmt::format("live/{}", name_index); }

Status JoinThreads(std::list<std::future<Status>>& threads) {
  Status first_error;
  for (std::future<Status>& thread : threads) {
    if (Status status = thread.get(); first_error.ok()) first_error = std::move(status);
  }
  threads.clear();
  return first_error;
}

// Puts the versions of every `stride`-th name, one step at a time as a campaign does.
Status FillNames(const ConnectOptions& connection, const VersionPopulation& population,
                 uint64_t first_name_index, uint64_t stride) {
  const CallOptions call{kDefaultTimeout, IsInterrupted};
  Result<Client> client = Client::Connect(connection, call);
  ROSTRUM_RETURN_IF_ERROR(client);
  std::vector<std::pair<std::string, int64_t>> step_counts;
  for (uint64_t index = first_name_index; index < population.name_count; index += stride) {
    step_counts.emplace_back(GetObjectName(index),
                             population.GetFirstIndex(index + 1) - population.GetFirstIndex(index));
  }
  std::deque<PutFuture> pending_puts;
  Bytes payload(population.object_size);
  for (int64_t step = 1; !step_counts.empty() && !IsInterrupted(); ++step) {
    std::erase_if(step_counts, [&](const auto& entry) { return entry.second < step; });
    for (const auto& [name, step_count] : step_counts) {
      FillPayload(MakePayloadSeed(name, step), payload);
      Result<PutFuture> put = client->PutAsync(name, ByteView(payload), {.step = step}, call);
      ROSTRUM_RETURN_IF_ERROR(put);
      pending_puts.push_back(std::move(*put));
      if (pending_puts.size() < kMaxPendingPutCount) continue;
      ROSTRUM_RETURN_IF_ERROR(pending_puts.front().Wait(call));
      pending_puts.pop_front();
    }
  }
  for (const PutFuture& put : pending_puts) ROSTRUM_RETURN_IF_ERROR(put.Wait(call));
  return IsInterrupted() ? Status(ErrorCode::kCancelled, "interrupted") : Status();
}

Status PutProbeVersion(Client& client, const VersionPopulation& population, uint64_t random_value) {
  constexpr uint64_t kNameCount = 64;
  Bytes payload(population.object_size);
  FillPayload(random_value, payload);
  return client.Put(fmt::format("probe/{}", random_value % kNameCount), ByteView(payload)).status();
}

Status GetRandomVersion(Client& client, const VersionPopulation& population,
                        uint64_t random_value) {
  const uint64_t index = random_value % population.version_count;
  const auto name_indexes = boost::irange(population.name_count);
  const uint64_t name_index = *std::partition_point(
      name_indexes.begin(), name_indexes.end(),
      [&](uint64_t candidate) { return population.GetFirstIndex(candidate + 1) <= index; });
  const std::string name = GetObjectName(name_index);
  const Version version = index - population.GetFirstIndex(name_index) + 1;
  const Result<Object> object = client.Get(name, {.selector = {.version = version}});
  ROSTRUM_RETURN_IF_ERROR(object);
  const ByteView bytes = object->bytes;
  if (bytes.size() == population.object_size &&
      VerifyPayload(MakePayloadSeed(name, static_cast<int64_t>(version)), bytes)) {
    return {};
  }
  return MakeError(ErrorCode::kLost, "version {} of {:?} differs from its put", version, name);
}

}  // namespace

uint64_t VersionPopulation::GetFirstIndex(uint64_t name_index) const {
  const double position = static_cast<double>(name_index) / static_cast<double>(name_count);
  const double fraction = std::min(4 * position, 1 - 4 * (1 - position) / 7);
  return name_index + std::llround(fraction * static_cast<double>(version_count - name_count));
}

Status FillSpace(const BenchSpace& space, const std::vector<std::string>& nodes,
                 const VersionPopulation& population) {
  const size_t thread_count = 2 * nodes.size();
  std::list<std::future<Status>> threads;
  for (size_t index = 0; index < thread_count; ++index) {
    threads.push_back(std::async(std::launch::async, FillNames,
                                 ConnectOptions{space.path(), nodes[index % nodes.size()]},
                                 population, index, thread_count));
  }
  return JoinThreads(threads);
}

LatencyProbe::LatencyProbe(const BenchSpace& space, const std::vector<std::string>& nodes,
                           const VersionPopulation& population)
    : population_(population) {
  for (const std::string& node : nodes) {
    for (const bool is_put : {true, false}) {
      threads_.push_back(std::async(std::launch::async, &LatencyProbe::RunCalls, this,
                                    ConnectOptions{space.path(), node}, is_put));
    }
  }
}

Status LatencyProbe::Stop() {
  stop_time_ = Clock::now();
  return JoinThreads(threads_);
}

void LatencyProbe::CollectSamples(TimePoint start_time, TimePoint end_time,
                                  LatencySamples& samples) const {
  for (const Sample& sample : samples_) {
    if (sample.due_time < start_time || sample.due_time > end_time) continue;
    (sample.is_put ? samples.put_seconds : samples.get_seconds)
        .push_back(ToSeconds(sample.latency));
  }
}

Status LatencyProbe::RunCalls(const ConnectOptions& connection, bool is_put) {
  Result<Client> client = Client::Connect(connection);
  ROSTRUM_RETURN_IF_ERROR(client);
  ROSTRUM_RETURN_IF_ERROR(client->CreateStream("probe", {.keep_last = 1}));
  std::mt19937_64 random(std::random_device{}());
  // With a constant interval, the same threads' calls would collide throughout a measurement.
  const auto draw_interval = [&] {
    return kCallInterval * 3 / 4 + Duration(random() % (kCallInterval.count() / 2));
  };
  TimePoint due_time = Clock::now() + Duration(random() % kCallInterval.count());
  // Calls that are overdue at Stop are still made.
  for (; due_time <= stop_time_.load(); due_time += draw_interval()) {
    std::this_thread::sleep_until(due_time);
    const auto call = is_put ? PutProbeVersion : GetRandomVersion;
    ROSTRUM_RETURN_IF_ERROR(call(*client, population_, random()));
    const Sample sample{is_put, due_time, Clock::now() - due_time};
    const std::scoped_lock lock(mutex_);
    samples_.push_back(sample);
  }
  return {};
}

}  // namespace rostrum
