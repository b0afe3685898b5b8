#include "bench/put_rate.h"

#include <fcntl.h>

#include <deque>
#include <future>
#include <random>

#include "base/clock.h"
#include "base/errors.h"
#include "base/file.h"
#include "bench/bench_space.h"
#include "bench/payload.h"
#include "bench/report.h"
#include "console/interrupt.h"

namespace rostrum {
namespace {

struct PutRateOptions {
  BenchSpaceOptions space;
  uint64_t size = kKiB;
  uint32_t client_count = 16;
  uint32_t name_count = 1024;
  uint32_t window = 128;
  Duration duration = std::chrono::seconds(5);
  bool print_json = false;
};

// One client. Name i has weight 1 / sqrt(i + 1), so the first is 32 times as busy as name 1,023.
class PutLoad {
 public:
  PutLoad(const PutRateOptions& options, Client client, const std::string& prefix)
      : options_(options), client_(std::move(client)), random_(std::random_device()()) {
    std::vector<double> weights;
    for (size_t index = 0; index < options.name_count; ++index) {
      names_.push_back({fmt::format("{}/{}", prefix, index)});
      weights.push_back(1 / std::sqrt(index + 1));
    }
    name_distribution_ = {weights.begin(), weights.end()};
  }

  // Returns the number of acknowledged puts.
  Result<uint64_t> PutUntil(TimePoint end_time) {
    Bytes payload(options_.size);
    uint64_t put_count = 0;
    for (; Clock::now() < end_time && !IsInterrupted(); ++put_count) {
      ROSTRUM_RETURN_IF_ERROR(AwaitPuts(options_.window - 1));
      Name& name = names_[name_distribution_(random_)];
      FillPayload(MakePayloadSeed(name.text, ++name.step), payload);
      Result<PutFuture> put = client_.PutAsync(name.text, ByteView(payload), {.step = name.step});
      ROSTRUM_RETURN_IF_ERROR(put);
      pending_puts_.push_back(std::move(*put));
    }
    ROSTRUM_RETURN_IF_ERROR(AwaitPuts(0));
    return put_count;
  }

  // Reads back every retained version, and returns their number.
  Result<uint64_t> VerifyLatestVersions() {
    std::erase_if(names_, [](const Name& name) { return name.step == 0; });
    for (const Name& name : names_) {
      const Result<Object> object = client_.Get(name.text);
      ROSTRUM_RETURN_IF_ERROR(object);
      if (!VerifyPayload(MakePayloadSeed(name.text, name.step), object->bytes)) {
        return MakeError(ErrorCode::kLost, "{} does not have the bytes of its last put", name.text);
      }
    }
    return names_.size();
  }

 private:
  struct Name {
    std::string text;
    int64_t step = 0;
  };

  Status AwaitPuts(size_t max_pending_count) {
    for (; pending_puts_.size() > max_pending_count; pending_puts_.pop_front()) {
      const Result<VersionInfo> info = pending_puts_.front().Wait();
      ROSTRUM_RETURN_IF_ERROR(info);
      if (info->step != static_cast<int64_t>(info->version)) {
        return MakeError(ErrorCode::kLost, "the puts of {} committed out of order", info->name);
      }
    }
    return {};
  }

  const PutRateOptions& options_;
  Client client_;
  std::mt19937_64 random_;
  std::discrete_distribution<size_t> name_distribution_;
  std::vector<Name> names_;
  std::deque<PutFuture> pending_puts_;
};

// Leaves out the sync of the directory, which favours the files.
Result<uint64_t> WriteSyncedFiles(const std::filesystem::path& directory, uint64_t size,
                                  TimePoint end_time) {
  ROSTRUM_RETURN_IF_ERROR(CreatePrivateDirectory(directory));
  Bytes payload(size);
  uint64_t file_count = 0;
  for (; Clock::now() < end_time && !IsInterrupted(); ++file_count) {
    FillPayload(file_count, payload);
    const auto file = OpenFile(directory / std::to_string(file_count), O_WRONLY | O_CREAT);
    ROSTRUM_RETURN_IF_ERROR(file);
    ROSTRUM_RETURN_IF_ERROR(WriteAt(*file, 0, payload));
    if (fsync(file->get()) != 0) return MakeSystemError("fsync");
  }
  return file_count;
}

// Runs `work(index)` on `thread_count` threads, and returns the sum of the counts per second.
Result<double> MeasureRate(uint32_t thread_count,
                           const std::function<Result<uint64_t>(uint32_t index)>& work) {
  const TimePoint start_time = Clock::now();
  std::vector<std::future<Result<uint64_t>>> threads(thread_count);
  for (uint32_t i = 0; i < thread_count; ++i) threads[i] = std::async(std::launch::async, work, i);
  uint64_t total_count = 0;
  for (auto& thread : threads) {
    const Result<uint64_t> count = thread.get();
    ROSTRUM_RETURN_IF_ERROR(count);
    total_count += *count;
  }
  return static_cast<double>(total_count) / ToSeconds(Clock::now() - start_time);
}

Result<double> MeasurePutRate(const PutRateOptions& options, const BenchSpace& space) {
  const Result<SpaceStatus> status = space.FetchStatus();
  ROSTRUM_RETURN_IF_ERROR(status);
  const std::vector<NodeContact> nodes = ListUpNodes(*status);
  Result<Client> owner = Client::Connect({space.path()});
  ROSTRUM_RETURN_IF_ERROR(owner);
  const std::string stream = fmt::format("put-rate-{:08x}", std::random_device()());
  ROSTRUM_RETURN_IF_ERROR(owner->CreateStream(stream, {.keep_last = 1}));

  std::vector<PutLoad> loads;
  for (uint32_t index = 0; index < options.client_count; ++index) {
    Result<Client> client = Client::Connect({space.path(), nodes[index % nodes.size()].name});
    ROSTRUM_RETURN_IF_ERROR(client);
    loads.emplace_back(options, std::move(*client), fmt::format("{}/{}", stream, index));
  }
  const TimePoint end_time = Clock::now() + options.duration;
  Result<double> rate = MeasureRate(
      options.client_count, [&](uint32_t index) { return loads[index].PutUntil(end_time); });
  ROSTRUM_RETURN_IF_ERROR(rate);
  ROSTRUM_RETURN_IF_ERROR(MeasureRate(
      options.client_count, [&](uint32_t index) { return loads[index].VerifyLatestVersions(); }));
  ROSTRUM_RETURN_IF_ERROR(owner->DeleteStream(stream));
  return rate;
}

Status RunPutRate(const PutRateOptions& options) {
  InstallInterruptHandler();
  const auto space = BenchSpace::Start(options.space);
  ROSTRUM_RETURN_IF_ERROR(space);
  const Result<double> put_rate = MeasurePutRate(options, **space);
  ROSTRUM_RETURN_IF_ERROR(put_rate);

  // Concurrent syncs share journal commits, so the files get concurrency too.
  constexpr uint32_t kMaxWriterCount = 256;
  const uint32_t writer_count = std::min(options.client_count * options.window, kMaxWriterCount);
  const TimePoint end_time = Clock::now() + options.duration;
  const Result<double> file_rate = MeasureRate(writer_count, [&](uint32_t index) {
    return WriteSyncedFiles((*space)->temporary_directory() / fmt::format("files-{}", index),
                            options.size, end_time);
  });
  ROSTRUM_RETURN_IF_ERROR(file_rate);
  if (IsInterrupted()) return {ErrorCode::kCancelled, "interrupted"};

  Report report("put-rate", {{"size", options.size},
                             {"clients", options.client_count},
                             {"names", options.name_count},
                             {"window", options.window}});
  report.AddCount("puts_per_second", "Puts per second", std::llround(*put_rate));
  report.AddCount("synced_files_per_second", "Synced files per second", std::llround(*file_rate));
  report.AddNumber("rate_ratio", "Ratio", *put_rate / *file_rate);
  return report.Print(options.print_json);
}

}  // namespace

void AddPutRateCommand(CLI::App& bench) {
  CLI::App& command = *bench.add_subcommand("put-rate", "Count small puts per second");
  const auto options = std::make_shared<PutRateOptions>();
  options->space.local.ram_bytes = 256 * kMiB;
  AddSizeOption(command, "--size", options->size, "Size of an object");
  command.add_option("--clients", options->client_count, "Clients, spread over the nodes")
      ->capture_default_str()
      ->check(CLI::Range(1, 4096));
  command.add_option("--names", options->name_count, "Names per client")
      ->capture_default_str()
      ->check(CLI::Range(1, 65536));
  command.add_option("--window", options->window, "Unacknowledged puts per client")
      ->capture_default_str()
      ->check(CLI::Range(1, 4096));
  AddDurationOption(command, "--duration", options->duration, "Length of each measurement");
  command.add_flag("--json", options->print_json, "Print the report as JSON");
  AddBenchSpaceOptions(command, options->space);
  SetAction(command, [options] { return RunPutRate(*options); });
}

}  // namespace rostrum
