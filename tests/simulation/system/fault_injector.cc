#include "simulation/system/fault_injector.h"

#include <array>
#include <type_traits>

#include "base/log.h"
#include "support/simulated_session.h"

namespace rostrum::simulation {

using std::chrono::milliseconds;

constexpr int kMaxMessageDelayMs = 8000;

void FaultInjector::BeginPhase(bool stays_within_tolerance) {
  static constexpr auto kFaults = std::to_array<Fault>({
      {"kill", &FaultInjector::KillProcess, Damage::kMemoryLost},
      {"restart", &FaultInjector::RestartProcess, Damage::kMemoryLost},
      {"terminate", &FaultInjector::TerminateProcess, Damage::kMemoryLost},
      {"drain", &FaultInjector::DrainHost, Damage::kMemoryLost},
      {"cut the power of", &FaultInjector::CutPower, Damage::kMemoryLost},
      {"pause", &FaultInjector::PauseProcess, Damage::kUnreachable},
      {"isolate", &FaultInjector::IsolateHost, Damage::kUnreachable},
      {"block some links of", &FaultInjector::BlockRandomLinks, Damage::kUnreachable},
      {"block one direction of", &FaultInjector::BlockOneDirection, Damage::kUnreachable},
      {"wipe", &FaultInjector::WipeDisks, Damage::kDiskLost},
      {"roll back", &FaultInjector::RollBackDisks, Damage::kDiskLost},
      {"corrupt a file of", &FaultInjector::CorruptObjectFile, Damage::kDiskLost},
      {"slow the disks of", &FaultInjector::SlowDownDisks, Damage::kUnreachable},
      {"fail the writes of", &FaultInjector::FailDiskWrites, Damage::kMemoryLost},
  });
  faults_.clear();
  for (uint64_t count = 1 + DrawBelow(6); count > 0; --count) {
    faults_.push_back(kFaults[DrawBelow(kFaults.size())]);
  }
  if (!stays_within_tolerance && DrawBelow(4) == 0) {
    faults_.push_back(
        {"shut down the space through", &FaultInjector::ShutDownSpace, Damage::kUnreachable});
  }
  const SimulatedSpaceOptions& options = space_.options();
  const size_t rack_count =
      stays_within_tolerance ? options.settings.tolerated_failures : options.rack_count;
  racks_.clear();
  stale_racks_.clear();
  while (racks_.size() < rack_count) racks_.insert(space_.DrawHost().contact.rack);

  if (DrawBelow(2) == 0) return;
  const double probability = std::array{0.002, 0.02, 0.1}[DrawBelow(3)];
  const Duration delay = milliseconds(std::array{20, 500, kMaxMessageDelayMs}[DrawBelow(3)]);
  Log(LogLevel::kWarning, "fault: lose, repeat and delay {} of the messages", probability);
  network_.SetConditions({.loss_probability = probability,
                          .duplication_probability = probability,
                          .reordering_probability = probability,
                          .max_reordering_delay = delay});
  space_.bulk_plane().corruption_probability = probability;
}

void FaultInjector::InjectFault() {
  SimulatedHost* target = &space_.DrawHost();
  if (DrawBelow(2) == 0) backups_[target->id] = {target->raft_disk, target->object_disk.files};
  if (DrawBelow(8) == 0) {
    const auto offset = std::chrono::seconds(DrawBelow(3600)) - std::chrono::minutes(30);
    Log(LogLevel::kWarning, "fault: move the clock of {} by {} s", target->contact.name,
        offset.count());
    network_.SetWallClockOffset(target->id, offset);
  }
  if (racks_.empty()) return;
  while (!MayFail(*target)) target = &space_.DrawHost();

  const Fault repair{"repair", &FaultInjector::RepairHost};
  const bool is_repair = DrawBelow(3) == 0;
  const Fault& fault = is_repair ? repair : faults_[DrawBelow(faults_.size())];
  const bool hits_rack = DrawBelow(4) == 0;
  const bool hits_all = DrawBelow(is_repair ? 3 : 10) == 0;
  for (SimulatedHost& host : space_.hosts()) {
    const bool is_hit = &host == target || (hits_all && MayFail(host)) ||
                        (hits_rack && host.contact.rack == target->contact.rack);
    if (!is_hit) continue;
    Log(LogLevel::kWarning, "fault: {} {}", fault.name, host.contact.name);
    if (!is_repair) checker_.RecordFault(host.contact.rack, fault.damage);
    (this->*fault.inject)(host);
  }
}

void FaultInjector::RepairNetwork() {
  Log(LogLevel::kWarning, "fault: repair the network and the disks");
  network_.HealPartitions();
  network_.SetConditions({});
  space_.bulk_plane().corruption_probability = 0;
  for (SimulatedHost& host : space_.hosts()) RepairDisks(host);
}

void FaultInjector::RepairEverything() {
  RepairNetwork();
  Log(LogLevel::kWarning, "fault: repair every node");
  for (SimulatedHost& host : space_.hosts()) RepairHost(host);
}

void FaultInjector::RestartStoppedNodes() {
  for (SimulatedHost& host : space_.hosts()) {
    const NodeEntry* entry =
        host.process ? host.process->node->view().map().FindNode(host.id) : nullptr;
    if (entry != nullptr && entry->contact == host.contact && !HasAdminRequests() &&
        (entry->state == NodeState::kDraining || entry->was_drained)) {
      KillProcess(host);
    }
    space_.StartNode(host);
  }
}

void FaultInjector::KillProcess(SimulatedHost& host) { space_.CrashNode(host); }

void FaultInjector::RestartProcess(SimulatedHost& host) {
  KillProcess(host);
  space_.StartNode(host);
}

void FaultInjector::TerminateProcess(SimulatedHost& host) { space_.TerminateNode(host); }

template <RequestMessage Request>
Task<> FaultInjector::SendAdminRequest(SimulatedHost& host, Request request) {
  SimulatedSession session(space_.loop(), host);
  request.timeout = std::chrono::seconds(10);
  const auto reply = co_await session.Call(request, request.timeout);
  Log(LogLevel::kWarning, "{}: {}", Request::kType.name,
      reply.ok() ? "done" : reply.status().message());
  // A node that a delayed request stops still belongs to this phase's faults.
  if constexpr (std::is_same_v<Request, session::ShutdownRequest>) {
    co_await Sleep(space_.loop(), milliseconds(kMaxMessageDelayMs));
  }
}

void FaultInjector::DrainHost(SimulatedHost& host) {
  admin_tasks_.Spawn(SendAdminRequest(space_.DrawHost(), session::DrainRequest{host.contact.name}));
}

// It stops every rack, but must lose nothing.
void FaultInjector::ShutDownSpace(SimulatedHost& host) {
  for (const std::string& rack : racks_) checker_.RecordFault(rack, Damage::kUnreachable);
  admin_tasks_.Spawn(SendAdminRequest(host, session::ShutdownRequest{}));
}

void FaultInjector::CutPower(SimulatedHost& host) {
  space_.CrashNode(host, SimulatedNetwork::FailureMode::kSilent);
  host.object_disk.LosePower(space_.loop());
}

void FaultInjector::PauseProcess(SimulatedHost& host) { network_.PauseNode(host.id); }

void FaultInjector::IsolateHost(SimulatedHost& host) { network_.IsolateNode(host.id); }

void FaultInjector::BlockRandomLinks(SimulatedHost& host) {
  for (const SimulatedHost& peer : space_.hosts()) {
    if (DrawBelow(4) == 0) network_.BlockLink(host.id, peer.id);
    if (DrawBelow(4) == 0) network_.BlockLink(peer.id, host.id);
  }
}

void FaultInjector::BlockOneDirection(SimulatedHost& host) {
  const bool blocks_output = DrawBelow(2) == 0;
  for (const SimulatedHost& peer : space_.hosts()) {
    network_.BlockLink(blocks_output ? host.id : peer.id, blocks_output ? peer.id : host.id);
  }
}

void FaultInjector::WipeDisks(SimulatedHost& host) { ReplaceDisks(host, {}); }

void FaultInjector::RollBackDisks(SimulatedHost& host) { ReplaceDisks(host, backups_[host.id]); }

// The restart discards the copy in RAM, so the corrupt file is read.
void FaultInjector::CorruptObjectFile(SimulatedHost& host) {
  KillProcess(host);
  host.object_disk.FlipRandomBit(space_.loop());
  space_.StartNode(host);
}

void FaultInjector::SlowDownDisks(SimulatedHost& host) {
  const Duration max_latency = milliseconds(20 << DrawBelow(7));
  host.object_disk.conditions.max_delay = max_latency;
  if (host.process) host.process->raft_storage->SetConditions({.max_latency = max_latency});
}

void FaultInjector::FailDiskWrites(SimulatedHost& host) {
  const ErrorCode error = DrawBelow(2) == 0 ? ErrorCode::kBackpressure : ErrorCode::kIoError;
  host.object_disk.conditions.fails_writes = true;
  if (host.process) host.process->raft_storage->SetConditions({.write_error = error});
}

void FaultInjector::ReplaceDisks(SimulatedHost& host, const Backup& backup) {
  CutPower(host);
  host.object_disk.files = backup.files;
  // With stale logs in more racks than it tolerates, a group may correctly never recover.
  if (stale_racks_.size() < space_.options().settings.tolerated_failures)
    stale_racks_.insert(host.contact.rack);
  if (stale_racks_.contains(host.contact.rack)) host.raft_disk = backup.raft_disk;
  if (DrawBelow(2) == 0) space_.StartNode(host);
}

void FaultInjector::RepairHost(SimulatedHost& host) {
  RepairDisks(host);
  network_.ReconnectNode(host.id);
  for (const SimulatedHost& peer : space_.hosts()) {
    network_.UnblockLink(host.id, peer.id);
    network_.UnblockLink(peer.id, host.id);
  }
  network_.ResumeNode(host.id);
  space_.StartNode(host);
}

void FaultInjector::RepairDisks(SimulatedHost& host) {
  host.object_disk.conditions = {};
  if (host.process) host.process->raft_storage->SetConditions({});
}

}  // namespace rostrum::simulation
