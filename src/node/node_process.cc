#include "node/node_process.h"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <ctime>
#include <future>
#include <memory>
#include <set>
#include <thread>

#include "base/errors.h"
#include "base/file.h"
#include "base/host.h"
#include "base/log.h"
#include "base/start_thread.h"
#include "base/thread_pool.h"
#include "base/tuning.h"
#include "cluster/mtu_monitor.h"
#include "net/descriptor_budget.h"
#include "node/admin/archive_task_runner.h"
#include "node/code_locking.h"
#include "node/feature_level_marker.h"
#include "node/link/link_monitor.h"
#include "node/memory_reserve.h"
#include "node/node.h"
#include "node/node_log.h"
#include "node/record_keeper.h"
#include "node/saved_logs.h"
#include "node/space_watcher.h"
#include "node/stop_requests.h"
#include "node/stop_signals.h"
#include "store/address_space.h"
#include "store/filesystem_check.h"
#include "store/log_reserve.h"
#include "store/memory_budget.h"
#include "store/shared_directory.h"
#include "transfer/tcp_transfer.h"

namespace rostrum {
namespace {

using Cause = StopRequest::Cause;

// After I/O errors, the last flush is repeated for this many failure timeouts.
constexpr int kFlushRetryFactor = 30;

Duration GetProcessCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// Moves the value of `result` to `destination`, or returns its error.
template <typename T>
Status Assign(T& destination, Result<T> result) {
  if (result.ok()) destination = std::move(*result);
  return result.status();
}

std::filesystem::path GetSharedDirectory(const SpaceDirectory& space, const NodeOptions& options) {
  if (options.spill_directory.empty()) return {};
  return space.GetNodeDirectory(options.spill_directory, options.name);
}

// True if no tolerated failure can roll back the node's logs together with its space directory.
bool HasIndependentSpaceDirectory(const ClusterMap& map, NodeId node) {
  const NodeEntry* local_entry = map.FindNode(node);
  if (local_entry == nullptr) return false;
  std::set<DomainId> domains;
  for (const auto& [id, entry] : map.nodes) {
    if (entry.space_directory_id == local_entry->space_directory_id) domains.insert(entry.domain);
  }
  return domains.size() > std::max(map.tolerated_failures, 1U);
}

// A Node with its sockets, threads and files. Members are destroyed before what they use.
class NodeProcess {
 public:
  NodeProcess(const SpaceDirectory& space, const NodeOptions& options, FileDescriptor signals)
      : space_(space), options_(options), stop_requests_(std::move(signals)) {}
  ~NodeProcess() {
    if (network_) network_->Stop();
    if (node_ && options_.report_final_map) options_.report_final_map(node_->view().map());
  }

  Status Start(NodeContact contact, const std::filesystem::path& directory);
  // Returns the request that ended the process.
  StopRequest RunUntilStopped();

 private:
  Status CheckFilesystems(const std::filesystem::path& directory);
  Status OpenResources(const std::filesystem::path& directory);
  Status OpenConsensus(const std::filesystem::path& directory,
                       const std::shared_ptr<LogReserve>& log_reserve);
  // Runs `step` on the loop of `plane`, and waits until it ends or the space is discarded.
  StopRequest RunShutdownStep(Plane plane, TaskGroup& tasks, Task<> (NodeProcess::*step)());
  Task<> SyncReplicas();
  Task<> StopConsensus();
  void StartEarlySave();
  Task<> SaveLogsDuringFlush();
  Task<Status> SaveLogs();

  const SpaceDirectory& space_;
  const NodeOptions& options_;
  StopRequests stop_requests_;
  const std::function<void(Status)> on_failure_ = [this](Status status) {
    stop_requests_.PushRequest({Cause::kFailure, std::move(status)});
  };
  MemoryBudget memory_budget_;
  // The node's directory in --spill-dir, or empty.
  const std::filesystem::path shared_directory_ = GetSharedDirectory(space_, options_);
  std::shared_ptr<SpillParent> spill_parent_;  // `shared_directory_`, or else the node's directory.
  bool has_logs_in_ram_ = false;
  std::optional<SavedLogs> saved_logs_;
  std::atomic<TimePoint> flush_retry_deadline_;
  std::unique_ptr<NodeNetwork> network_;
  std::unique_ptr<SeedSource> seeds_;
  std::unique_ptr<raft::Storage> raft_storage_;
  std::unique_ptr<raft::Host> raft_host_;
  std::unique_ptr<Store> store_;
  std::unique_ptr<TcpTransfer> transfer_;
  std::optional<Node> node_;
  std::optional<MtuMonitor> mtu_monitor_;
  std::optional<LinkMonitor> link_monitor_;
  std::optional<ArchiveTaskRunner> archive_tasks_;
  std::optional<RecordKeeper> record_keeper_;
  ShutdownRecord shutdown_record_;  // The predecessor's, until the steps of the shutdown update it.
  // These two are set at the end of the last flush.
  bool has_map_ = false;
  bool has_independent_record_ = false;
  bool has_written_log_ = false;  // Belongs to the consensus plane.
  ThreadPool file_worker_{"data-directory", /*max_thread_count=*/1};
  TaskGroup early_save_;
  TaskGroup data_tasks_;
  TaskGroup consensus_tasks_;
  std::jthread space_watcher_;
};

Status NodeProcess::CheckFilesystems(const std::filesystem::path& directory) {
  ROSTRUM_RETURN_IF_ERROR(CheckSpillModeIsUnchanged(directory, !shared_directory_.empty()));
  if (!shared_directory_.empty()) {
    ROSTRUM_RETURN_IF_ERROR(Assign(has_logs_in_ram_, IsInRam(directory)));
    const Result<bool> spills_to_ram = IsInRam(shared_directory_);
    ROSTRUM_RETURN_IF_ERROR(spills_to_ram);
    if (*spills_to_ram && !options_.allows_any_filesystem) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "--spill-dir {:?} is in RAM; pass --allow-any-filesystem to use it anyway",
                       options_.spill_directory);
    }
  }
  return options_.allows_any_filesystem || has_logs_in_ram_ ? Status()
                                                            : CheckIsOnLocalDisk(directory);
}

Status NodeProcess::OpenResources(const std::filesystem::path& directory) {
  const SpaceSettings& settings = space_.settings();
  const bool is_shared = !shared_directory_.empty();
  const std::filesystem::path& spill_parent = is_shared ? shared_directory_ : directory;
  ROSTRUM_RETURN_IF_ERROR(Assign(spill_parent_, SpillParent::Open(spill_parent)));
  ROSTRUM_RETURN_IF_ERROR(RaiseFeatureLevelMarker(directory));
  if (is_shared) ROSTRUM_RETURN_IF_ERROR(RaiseFeatureLevelMarker(shared_directory_));
  const NetworkOptions network_options{.local_node = MakeNodeId(options_.name),
                                       .token = space_.token(),
                                       .listen = options_.listen,
                                       .port = options_.port,
                                       .acknowledgement_timeout = settings.failure_timeout / 2};
  ROSTRUM_RETURN_IF_ERROR(Assign(network_, NodeNetwork::Listen(network_options)));
  ROSTRUM_RETURN_IF_ERROR(
      Assign(seeds_, OpenSeedSource(network_->GetRpc(Plane::kControl).loop(), space_, directory,
                                    options_.join_endpoints)));

  ROSTRUM_RETURN_IF_ERROR(CheckFilesystems(directory));
  ROSTRUM_RETURN_IF_ERROR(Assign(
      memory_budget_, ComputeMemoryBudget(FindMemoryLimit(), options_.ram_bytes,
                                          options_.max_copy_count, options_.nodes_per_host)));
  const auto log_reserve = std::make_shared<LogReserve>(
      spill_parent_, options_.disk_bytes, is_shared ? directory / kRaftDirectory : "");
  const StoreOptions store_options{
      .ram_bytes = options_.ram_bytes,
      .disk_bytes = options_.disk_bytes,
      .max_copy_count = memory_budget_.max_copy_count,
      .directory = spill_parent / kSpillFileDirectory,
      .log_reserve = log_reserve,
      .is_shared = is_shared,
      .on_unsupported_format = on_failure_,
      .use_huge_pages = options_.use_huge_pages,
      .use_frame_allocator = GetTuningValue("ROSTRUM_FRAME_ALLOCATOR", 0) != 0,
      .use_partitioned_arena = GetTuningValue("ROSTRUM_PARTITIONED_ARENA", 0) != 0,
      .use_lru_eviction = options_.use_lru_eviction,
      .use_local_spill_only = options_.use_local_spill_only,
      .use_unpaced_spill = options_.use_unpaced_spill};
  ROSTRUM_RETURN_IF_ERROR(
      Assign(store_, Store::Open(network_->GetRpc(Plane::kData).loop(), store_options)));
  // The node shares its cores with the application.
  const uint32_t default_thread_count = std::clamp(GetUsableCoreCount() / 2, 1U, 16U);
  ROSTRUM_RETURN_IF_ERROR(TransferTunables().Validate());
  transfer_ = TcpTransfer::Create(
      *network_, *store_,
      {.max_thread_count = options_.thread_count > 0 ? options_.thread_count : default_thread_count,
       .silence_timeout = settings.GetSuspicionTimeout()});
  return OpenConsensus(directory, log_reserve);
}

Status NodeProcess::OpenConsensus(const std::filesystem::path& directory,
                                  const std::shared_ptr<LogReserve>& log_reserve) {
  const SpaceSettings& settings = space_.settings();
  Rpc& consensus_rpc = network_->GetRpc(Plane::kConsensus);
  const auto defer_spill = [this, &loop = consensus_rpc.loop()] {
    store_->DeferSpill(loop.GetTime());
  };
  const auto release_reserve_file = [log_reserve] { return log_reserve->ReleaseReserveFile(); };
  // This comes last, so that a start that fails on an option leaves the saved logs unconsumed.
  if (!shared_directory_.empty()) {
    saved_logs_.emplace(directory, shared_directory_, release_reserve_file);
    ROSTRUM_RETURN_IF_ERROR(saved_logs_->Restore());
    spill_parent_->SetStartMarker(std::string(kStartPrefix),
                                  fmt::format("{}{}", kStartPrefix, saved_logs_->start_id()));
  }
  // With saved logs the reserve files are on the shared filesystem, for which no log write may
  // wait.
  EventLoop& loop = consensus_rpc.loop();
  const std::filesystem::path path = directory / kRaftDirectory;
  ROSTRUM_RETURN_IF_ERROR(Assign(
      raft_storage_, saved_logs_
                         ? raft::OpenFileStorage(loop, path, [this] { has_written_log_ = true; })
                         : raft::OpenFileStorage(loop, path, defer_spill, release_reserve_file)));
  raft::HostOptions host_options{.tolerated_failures = settings.tolerated_failures,
                                 .election_timeout = settings.GetSuspicionTimeout(),
                                 .on_failure = on_failure_,
                                 .min_generations = seeds_->GetRecordedGenerations()};
  if (GetTuningValue("ROSTRUM_DEFERRED_APPENDS", 1) == 0) host_options.deferral_time = {};
  ROSTRUM_RETURN_IF_ERROR(Assign(shutdown_record_, space_.TakeShutdownRecord(options_.name)));
  host_options.shutdown_record = shutdown_record_.log_positions;
  raft_host_ = raft::Host::Create(consensus_rpc, *raft_storage_, host_options);
  return {};
}

Status NodeProcess::Start(NodeContact contact, const std::filesystem::path& directory) {
  const Result<uint64_t> space_directory_id = space_.GetDirectoryId();
  ROSTRUM_RETURN_IF_ERROR(space_directory_id);
  ROSTRUM_RETURN_IF_ERROR(OpenResources(directory));
  contact.endpoint = network_->GetEndpoint();
  contact.socket_name = network_->GetSocketName();
  const auto on_shutdown = [this](bool discard) {
    stop_requests_.PushRequest({discard ? Cause::kDiscard : Cause::kShutdown});
  };
  node_.emplace(NodeEnvironment{.contact = contact,
                                .settings = space_.settings(),
                                .control_rpc = network_->GetRpc(Plane::kControl),
                                .consensus_rpc = network_->GetRpc(Plane::kConsensus),
                                .data_rpc = network_->GetRpc(Plane::kData),
                                .seeds = *seeds_,
                                .raft_host = *raft_host_,
                                .store = *store_,
                                .transfer = *transfer_,
                                .get_cpu_time = GetProcessCpuTime,
                                .on_shutdown = on_shutdown,
                                .on_failure = on_failure_,
                                .use_idle_peer_placement = options_.use_idle_peer_placement,
                                .directory_memory_bytes = memory_budget_.directory_bytes,
                                .space_directory_id = *space_directory_id,
                                .has_logs_in_ram = has_logs_in_ram_,
                                .on_flush = [this] { StartEarlySave(); }});
  shutdown_record_.socket_name = contact.socket_name;
  record_keeper_.emplace(network_->GetRpc(Plane::kData).loop(), node_->view(), space_, contact,
                         options_.write_process_record);
  mtu_monitor_.emplace(*network_, node_->view());
  link_monitor_.emplace(network_->GetRpc(Plane::kData), network_->GetProbeRpc(), node_->view(),
                        transfer_->resources(), [this] { mtu_monitor_->StartQuarantine(); });
  archive_tasks_.emplace(network_->GetRpc(Plane::kData),
                         std::vector<std::string>{"rostrum", kArchiveWorkerCommand,
                                                  space_.path().string(), options_.name},
                         kCutLifetime / 2);
  ROSTRUM_RETURN_IF_ERROR(network_->Start(
      {.arena_descriptor = store_->GetArenaDescriptor(),
       .on_session = std::bind_front(&Node::AcceptSession, &*node_),
       .on_bulk_connection = std::bind_front(&TcpTransfer::AcceptConnection, transfer_.get())}));
  space_watcher_ = WatchSpaceDirectory(space_, [this, directory] {
    Log(LogLevel::kWarning, "the space directory {:?} was removed; the node's data stays in {:?}",
        space_.path().string(), directory.string());
    on_failure_(Status());
  });
  Log(LogLevel::kInfo, "listening on {}:{}", contact.endpoint.address, contact.endpoint.port);
  // The node may have joined and accepted replicas during the write, so it flushes after an error.
  if (const Status status = space_.WriteContact(contact); !status.ok()) on_failure_(status);
  network_->GetRpc(Plane::kData).loop().Post([this] { record_keeper_->Start(); });
  return {};
}

StopRequest NodeProcess::RunUntilStopped() {
  StopRequest request = stop_requests_.WaitForRequest();
  if (request.cause == Cause::kDiscard) return request;
  Log(LogLevel::kInfo, "syncing replicas to disk before exit; only SIGKILL skips this");
  StopRequest flush = RunShutdownStep(Plane::kData, data_tasks_, &NodeProcess::SyncReplicas);
  if (flush.cause == Cause::kDiscard) return flush;
  // Another process may have this node's name, and with it the right to the shutdown record.
  const bool is_clean = request.cause != Cause::kFailure && flush.status.ok();
  if (request.cause != Cause::kFailure || request.status.ok()) request = flush;
  if (!is_clean && !saved_logs_) return request;
  StopRequest stop =
      RunShutdownStep(Plane::kConsensus, consensus_tasks_, &NodeProcess::StopConsensus);
  if (stop.cause == Cause::kDiscard) return stop;
  if (!request.status.ok()) return request;
  if (!is_clean || !stop.status.ok()) return stop;
  return {Cause::kShutdown, space_.WriteShutdownRecord(options_.name, shutdown_record_)};
}

StopRequest NodeProcess::RunShutdownStep(Plane plane, TaskGroup& tasks,
                                         Task<> (NodeProcess::*step)()) {
  network_->GetRpc(plane).loop().Post([this, &tasks, step] { tasks.Spawn((this->*step)()); });
  while (true) {
    StopRequest request = stop_requests_.WaitForRequest();
    if (request.cause == Cause::kStepFinished || request.cause == Cause::kDiscard) return request;
  }
}

Task<> NodeProcess::SyncReplicas() {
  node_->BeginExit();
  EventLoop& loop = network_->GetRpc(Plane::kData).loop();
  const SpaceSettings& settings = space_.settings();
  const auto is_directory_deleted = [this] { return spill_parent_->IsAbandoned(); };
  StartEarlySave();
  Status status = co_await node_->SyncAllReplicas();
  const TimePoint deadline = loop.MakeDeadline(kFlushRetryFactor * settings.failure_timeout);
  flush_retry_deadline_ = deadline;
  // A stalled disk is awaited without a limit, and a full one is not awaited.
  while (status.code() == ErrorCode::kUnavailable ||
         (!status.ok() && status.code() != ErrorCode::kBackpressure && !loop.HasPassed(deadline))) {
    const bool is_deleted = co_await file_worker_.Run(loop, is_directory_deleted);
    if (is_deleted) break;
    Log(LogLevel::kWarning, "repeating the flush after: {}", status.message());
    co_await Sleep(loop, settings.GetSuspicionTimeout());
    status = co_await node_->SyncAllReplicas();
  }
  early_save_.CancelAll();
  const ClusterView& view = node_->view();
  has_map_ = view.map().epoch != Epoch{};
  has_independent_record_ = has_map_ ? HasIndependentSpaceDirectory(view.map(), view.local_node())
                                     : !shutdown_record_.log_positions.empty();
  shutdown_record_.incarnation = std::max(
      {shutdown_record_.incarnation, record_keeper_->last_incarnation(), view.local_incarnation()});
  stop_requests_.PushRequest({Cause::kStepFinished, status});
}

Task<> NodeProcess::StopConsensus() {
  shutdown_record_.log_positions = co_await raft_host_->Stop();
  if (!has_independent_record_) shutdown_record_.log_positions.clear();
  Status status;
  if (saved_logs_) status = co_await SaveLogs();
  stop_requests_.PushRequest({Cause::kStepFinished, status});
}

// A scheduler's SIGKILL may end a long flush, and what that has written is of no use without logs.
// The save outlasts this node's flush, because `rostrum down` stops no node before all have
// flushed.
void NodeProcess::StartEarlySave() {
  if (saved_logs_ && early_save_.GetTaskCount() == 0) early_save_.Spawn(SaveLogsDuringFlush());
}

Task<> NodeProcess::SaveLogsDuringFlush() {
  EventLoop& loop = network_->GetRpc(Plane::kData).loop();
  const SpaceSettings& settings = space_.settings();
  // Before the exit, the space may keep running, and the last save may need the reserved space.
  const TimePoint deadline = loop.MakeDeadline(kFlushRetryFactor * settings.failure_timeout);
  while (true) {
    co_await Sleep(loop, settings.GetSuspicionTimeout());
    const bool is_exiting = node_->view().is_exiting();
    const auto save = [this, is_exiting] { return saved_logs_->SaveAsConsumed(is_exiting); };
    const Status status = co_await file_worker_.Run(loop, save);
    if (status.ok()) break;
    const bool may_retry = status.code() != ErrorCode::kBackpressure && !loop.HasPassed(deadline);
    if (!may_retry && !node_->view().is_exiting()) break;
  }
}

Task<Status> NodeProcess::SaveLogs() {
  EventLoop& loop = network_->GetRpc(Plane::kConsensus).loop();
  // Such a start has acknowledged nothing, and had the wrong host or --data-dir.
  const bool is_void = saved_logs_->HasMissedLogs() && !has_map_ && !has_written_log_;
  const auto save = [this, is_void] {
    return is_void ? saved_logs_->RevokeStart() : saved_logs_->Save();
  };
  while (true) {
    const Status status = co_await file_worker_.Run(loop, save);
    if (status.ok()) co_return status;
    Log(LogLevel::kError, "cannot save the logs: {}", status.message());
    if (status.code() == ErrorCode::kNotFound || status.code() == ErrorCode::kBackpressure ||
        loop.HasPassed(flush_retry_deadline_)) {
      co_return MakeError(ErrorCode::kIoError, "cannot save the logs in {:?}: {}",
                          shared_directory_.string(), status.message());
    }
    co_await Sleep(loop, space_.settings().GetSuspicionTimeout());
  }
}

// The destructor joins the disk threads, which a hung disk never releases.
void DestroyWithTimeout(std::unique_ptr<NodeProcess> process) {
  constexpr Duration kTimeout = std::chrono::seconds(10);
  const auto destruction = std::make_shared<std::packaged_task<void()>>(
      [process = std::move(process)]() mutable { process.reset(); });
  const std::future<void> completion = destruction->get_future();
  Result<std::thread> thread = StartThread([destruction] { (*destruction)(); });
  if (!thread.ok()) {
    (*destruction)();
  } else if (completion.wait_for(kTimeout) == std::future_status::ready) {
    thread->join();
  } else {
    Log(LogLevel::kError, "exiting although a disk operation has not finished");
    thread->detach();
  }
}

}  // namespace

Status RunNode(const SpaceDirectory& space, const NodeOptions& options) {
  const NodeContact contact{.name = options.name,
                            .host = GetHostName(),
                            .rack = options.rack,
                            .pid = static_cast<uint32_t>(getpid())};
  ROSTRUM_RETURN_IF_ERROR(ValidateContact(contact));
  ROSTRUM_RETURN_IF_ERROR(space.CheckFixedSettings());
  Result<FileDescriptor> signals = InterceptSignals();
  ROSTRUM_RETURN_IF_ERROR(signals);
  ROSTRUM_RETURN_IF_ERROR(InitializeDescriptorBudget());
  LimitThreadAddressSpace();
  LockCodeInMemory();
  InstallMemoryReserve();
  const NodeLog log(options.name);

  const std::filesystem::path directory =
      space.GetNodeDirectory(options.data_directory, options.name);
  auto process = std::make_unique<NodeProcess>(space, options, std::move(*signals));
  ROSTRUM_RETURN_IF_ERROR(process->Start(contact, directory));
  const StopRequest request = process->RunUntilStopped();
  DestroyWithTimeout(std::move(process));

  if (request.cause == Cause::kDiscard) {
    ROSTRUM_RETURN_IF_ERROR(RemoveRecursively(directory));
    if (!options.spill_directory.empty())
      ROSTRUM_RETURN_IF_ERROR(RemoveSharedDirectory(GetSharedDirectory(space, options)));
    // Nodes that share the space directory race to remove it.
    std::ignore = space.Remove();
  }
  if (request.status.ok() && IsOutOfMemory()) {
    return {ErrorCode::kUnavailable,
            "the node has flushed and stopped because it could not allocate memory; check "
            "vm.overcommit_memory and ulimit, or lower --ram"};
  }
  return request.status;
}

}  // namespace rostrum
