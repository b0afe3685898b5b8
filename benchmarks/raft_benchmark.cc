// Measures commits of one Raft group over loopback TCP and real files, beside a bare fdatasync.
#include <fcntl.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <deque>
#include <future>

#include "base/errors.h"
#include "base/file.h"
#include "base/future.h"
#include "raft/host.h"
#include "raft/record_file.h"
#include "support/loopback_node.h"
#include "support/temporary_directory.h"

namespace rostrum::raft {
namespace {

constexpr size_t kCommandBytes = 200;
constexpr Duration kRunTime = std::chrono::seconds(1);

class EmptyStateMachine : public StateMachine, public SnapshotSource, public SnapshotSink {
 public:
  Bytes Apply(ByteView /*command*/) override { return {}; }
  std::unique_ptr<SnapshotSource> BeginSnapshot() override {
    return std::make_unique<EmptyStateMachine>();
  }
  std::optional<Bytes> ReadNextPart() override { return std::nullopt; }
  std::unique_ptr<SnapshotSink> BeginRestore() override {
    return std::make_unique<EmptyStateMachine>();
  }
  Status AddPart(ByteView /*part*/) override { return {}; }
  void InstallState() override {}
  void OnLeadershipStarted(Term /*term*/) override {}
  void OnLeadershipEnded() override {}
};

struct Voter {
  explicit Voter(size_t index) : node(fmt::format("n{}", index)) {}
  ~Voter() { node.Stop(); }

  TemporaryDirectory directory;
  LoopbackNode node;
  Rpc& rpc = node.GetRpc(Plane::kConsensus);
  std::unique_ptr<Storage> storage = *OpenFileStorage(rpc.loop(), directory.path());
  std::unique_ptr<Host> host = Host::Create(rpc, *storage, {});
  EmptyStateMachine state_machine;
  std::unique_ptr<Group> group = host->OpenGroup(RaftGroupId{0}, state_machine);
  TaskGroup tasks;
};

void PrintLatencies(std::string_view label, std::vector<Duration>& latencies) {
  std::ranges::sort(latencies);
  fmt::print("{:28} {:9.0f}/s  p50 {:7.3f} ms  p99 {:7.3f} ms\n", label,
             static_cast<double>(latencies.size()) / ToSeconds(kRunTime),
             1e3 * ToSeconds(latencies.at(latencies.size() / 2)),
             1e3 * ToSeconds(latencies.at(latencies.size() * 99 / 100)));
}

void MeasureBareSync(std::string_view label, uint64_t preallocated_bytes) {
  const TemporaryDirectory directory;
  const FileDescriptor file = *OpenFile(directory.path() / "log", O_WRONLY | O_CREAT);
  ROSTRUM_CHECK(WriteAt(file, 0, Bytes(preallocated_bytes)).ok() && SyncData(file).ok());
  const Bytes record(kCommandBytes, std::byte{1});
  std::vector<Duration> latencies;
  for (const TimePoint end = Clock::now() + kRunTime; Clock::now() < end;) {
    const TimePoint start = Clock::now();
    ROSTRUM_CHECK(WriteAt(file, latencies.size() * kCommandBytes, record).ok() &&
                  SyncData(file).ok());
    latencies.push_back(Clock::now() - start);
  }
  PrintLatencies(label, latencies);
}

Task<Status> RunClient(Voter& leader, TimePoint end, std::vector<Duration>& latencies) {
  Bytes command(kCommandBytes);
  for (std::byte& value : command)
    value = static_cast<std::byte>(leader.rpc.loop().GenerateRandom());
  for (TimePoint start = Clock::now(); start < end; start += latencies.back()) {
    ROSTRUM_CO_RETURN_IF_ERROR(co_await leader.group->Propose(command));
    latencies.push_back(Clock::now() - start);
  }
  co_return Status();
}

Task<> MeasureCommits(Voter& leader, size_t voter_count, std::promise<void>& finished) {
  EventLoop& loop = leader.rpc.loop();
  while (!leader.group->IsLeader() || leader.group->GetStatus().voters.size() < voter_count) {
    co_await Sleep(loop, std::chrono::milliseconds(1));
  }
  for (size_t client_count = 1; client_count <= 4096; client_count *= 64) {
    std::vector<Duration> latencies;
    std::vector<Task<Status>> clients;
    const TimePoint end = Clock::now() + kRunTime;
    while (clients.size() < client_count) clients.push_back(RunClient(leader, end, latencies));
    const std::vector<Status> results = co_await RunAll(loop, std::move(clients));
    ROSTRUM_CHECK(std::ranges::all_of(results, &Status::ok));
    PrintLatencies(fmt::format("commit, {} clients", client_count), latencies);
  }
  finished.set_value();
}

void MeasureGroup(size_t voter_count) {
  std::promise<void> finished;
  std::deque<Voter> voters;
  Placement placement;
  while (voters.size() < voter_count) {
    placement.voters.push_back(voters.emplace_back(voters.size()).node.GetId());
  }
  for (Voter& voter : voters) {
    for (const Voter& peer : voters) {
      voter.rpc.SetEndpoint(peer.node.GetId(), peer.node.network().GetEndpoint());
    }
    voter.group->SetPlacement(placement);
  }
  voters.front().group->Bootstrap();
  voters.front().tasks.Spawn(MeasureCommits(voters.front(), voter_count, finished));
  for (Voter& voter : voters) ROSTRUM_CHECK(voter.node.network().Start({}).ok());
  finished.get_future().wait();
}

}  // namespace
}  // namespace rostrum::raft

int main(int argc, char** argv) {
  size_t voter_count = 5;
  CLI::App app("Measures Raft commits. The logs are in TMPDIR");
  app.add_option("--voters", voter_count)->check(CLI::Range(1, 9));
  CLI11_PARSE(app, argc, argv);
  rostrum::raft::MeasureBareSync("fdatasync, growing file", 0);
  rostrum::raft::MeasureBareSync("fdatasync, zeroed file", 4 * rostrum::kMiB);
  rostrum::raft::MeasureGroup(voter_count);
}
