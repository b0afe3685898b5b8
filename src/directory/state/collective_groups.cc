#include "directory/state/collective_groups.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/errors.h"
#include "directory/steps/step_reader.h"
#include "protocol/codec.h"

namespace rostrum {
namespace {

// Beside its readers. It allows about 4,000 groups.
constexpr size_t kCollectiveGroupCost = 32;

size_t GetStepCost(const CollectiveGroups::PendingStep& step) {
  return 1 + step.read_ranks.size() / 64 + step.lost_names.size();
}

uint32_t CountReadRanks(const CollectiveGroups::PendingStep& step) {
  uint32_t rank_count = 0;
  for (const uint8_t bits : step.read_ranks) rank_count += std::popcount(bits);
  return rank_count;
}

}  // namespace

void CollectiveGroups::RestoreTable(Table table) {
  table_ = std::move(table);
  reader_count_ = step_cost_ = 0;
  for (const Group& group : table_ | std::views::values) {
    reader_count_ += group.readers.size();
    for (const auto& [key, step] : group.pending_steps) step_cost_ += GetStepCost(step);
  }
}

Result<ReportReaderRequest::Reply> CollectiveGroups::Apply(const ReportReaderRequest& request) {
  const std::string& stream = request.member.stream;
  if (map_.GetStream(stream).deletion_epoch > request.epoch) {
    return MakeError(ErrorCode::kNotFound, "stream {:?} was deleted", stream);
  }
  Group& group = table_[{stream, request.member.group}];
  const Result<Duration> start_time = AdmitReader(request, group);
  ROSTRUM_RETURN_IF_ERROR(start_time);
  group.report_time = time_;
  EraseRolledBackSteps(stream, group);
  ReportReaderRequest::Reply reply{*start_time};
  if (request.kind == ReaderReportKind::kRead) reply.lost_names = RecordRead(request, group);
  if (request.kind == ReaderReportKind::kConsumed) EraseStep(group, request.step);
  EnforceLimits();
  return reply;
}

// Any report can add its reader, which an eviction or a recovery may have removed. A recovery can
// also have set the log time back.
Result<Duration> CollectiveGroups::AdmitReader(const ReportReaderRequest& request, Group& group) {
  const Duration start_time =
      request.kind == ReaderReportKind::kStart ? time_ : std::min(time_, request.start_time);
  if (group.size == 0 || (group.size != request.size && start_time > group.latest_start_time)) {
    ClearGroup(group);
    group.size = request.size;
  }
  if (group.size == request.size) {
    const auto [entry, is_new] = group.readers.try_emplace(request.rank);
    Reader& reader = entry->second;
    if (!is_new && reader.member == request.member.id) return reader.start_time;
    if (is_new || start_time > reader.start_time) {
      reader_count_ += is_new ? 1 : 0;
      reader = {request.member.id, start_time};
      group.latest_start_time = std::max(group.latest_start_time, start_time);
      if (is_new) return start_time;
      for (auto& [key, step] : group.pending_steps) {
        step.read_ranks[request.rank / 8] &= ~(1U << request.rank % 8);
      }
      EraseSteps(group, [](const auto& entry) { return CountReadRanks(entry.second) == 0; });
      return start_time;
    }
  }
  return MakeError(ErrorCode::kFenced,
                   "a later subscription has replaced reader ({}, {}) of group {:?}, which now has "
                   "the size {}",
                   request.rank, request.size, request.member.group, group.size);
}

std::optional<LostNames> CollectiveGroups::RecordRead(const ReportReaderRequest& request,
                                                      Group& group) {
  // After a rollback of some names, the versions of the others belong to the repeated step. Earlier
  // releases, whose reports have no digest, checked that outside the log.
  const std::vector<Rollback>& rollbacks = runs_.GetStream(request.member.stream).rollbacks;
  if (request.version_digest != 0 &&
      request.step.generation < GetStepGeneration(rollbacks, request.step.step))
    return std::nullopt;
  if (group.size == 1) return request.lost_names;
  const auto [entry, is_new] = group.pending_steps.try_emplace(request.step);
  PendingStep& step = entry->second;
  if (!is_new) step_cost_ -= GetStepCost(step);
  // Readers that received different versions of the step have not consumed it together.
  if (std::exchange(step.version_digest, request.version_digest) != request.version_digest)
    step.read_ranks.clear();
  step.read_ranks.resize((group.size + 7) / 8);
  step.read_ranks[request.rank / 8] |= 1U << request.rank % 8;
  step.lost_names.insert(request.lost_names.begin(), request.lost_names.end());
  step_cost_ += GetStepCost(step);
  return CountReadRanks(step) == group.size ? std::optional(step.lost_names) : std::nullopt;
}

void CollectiveGroups::EraseRolledBackSteps(const std::string& stream, Group& group) {
  const StreamRuns& runs = runs_.GetStream(stream);
  const Revision revision = runs.record.rollback.revision;
  if (std::exchange(group.rollback_revision, revision) == revision) return;
  EraseSteps(group, [&](const auto& entry) {
    return entry.first.generation < GetStepGeneration(runs.rollbacks, entry.first.step);
  });
}

template <typename Predicate>
void CollectiveGroups::EraseSteps(Group& group, Predicate should_erase) {
  std::erase_if(group.pending_steps, [&](const auto& entry) {
    if (!should_erase(entry)) return false;
    step_cost_ -= GetStepCost(entry.second);
    return true;
  });
}

void CollectiveGroups::EraseStep(Group& group, StepKey key) {
  if (const auto entry = group.pending_steps.extract(key))
    step_cost_ -= GetStepCost(entry.mapped());
}

void CollectiveGroups::ClearGroup(Group& group) {
  EraseSteps(group, [](const auto& /*entry*/) { return true; });
  reader_count_ -= group.readers.size();
  group.readers.clear();
}

CollectiveGroups::Table::iterator CollectiveGroups::EraseGroup(Table::iterator entry) {
  ClearGroup(entry->second);
  return table_.erase(entry);
}

void CollectiveGroups::DeleteStream(const std::string& stream) {
  auto entry = table_.lower_bound({stream, ""});
  while (entry != table_.end() && entry->first.first == stream) entry = EraseGroup(entry);
}

std::map<std::string, Bytes> CollectiveGroups::ExportGroups() const {
  std::map<std::string, std::map<std::string, Group>> streams;
  for (const auto& [key, group] : table_) {
    Group copy = group;
    // The copy of the stream either omits a lost version, or has it for the readers to receive.
    std::erase_if(copy.pending_steps,
                  [](const auto& entry) { return !entry.second.lost_names.empty(); });
    if (copy.pending_steps.empty()) continue;
    // Log times mean nothing in another space, where every reader starts later.
    copy.latest_start_time = copy.report_time = {};
    for (Reader& reader : copy.readers | std::views::values) reader.start_time = {};
    streams[key.first][key.second] = std::move(copy);
  }
  std::map<std::string, Bytes> encoded_streams;
  for (const auto& [stream, groups] : streams) encoded_streams[stream] = Encode(groups);
  return encoded_streams;
}

Status CollectiveGroups::ImportGroups(const std::string& stream, ByteView encoded_groups) {
  auto groups = Decode<std::map<std::string, Group>>(encoded_groups);
  const auto is_valid = [](const Group& group) {
    return group.size > 0 && group.size <= ReportReaderRequest::kMaxSize &&
           std::ranges::all_of(group.pending_steps | std::views::values, [&](const auto& step) {
             return step.read_ranks.size() == (group.size + 7) / 8;
           });
  };
  if (!groups.ok() || !std::ranges::all_of(*groups | std::views::values, is_valid)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the collective groups of stream {:?} are malformed", stream);
  }
  for (auto& [name, group] : *groups) {
    if (table_.contains({stream, name})) continue;
    reader_count_ += group.readers.size();
    for (const auto& [key, step] : group.pending_steps) step_cost_ += GetStepCost(step);
    table_[{stream, name}] = std::move(group);
  }
  EnforceLimits();
  return {};
}

// An evicted acknowledgement leaves its step unconsumed, so a restart of the group receives it.
void CollectiveGroups::EnforceLimits() {
  while (reader_count_ + kCollectiveGroupCost * table_.size() > kMaxReaderCost) {
    EraseGroup(std::ranges::min_element(table_, {}, [this](const Table::value_type& entry) {
      const Group& group = entry.second;
      return std::tuple(group.report_time == time_, !group.pending_steps.empty(),
                        group.report_time);
    }));
  }
  // Steps that retire before every reader has them stay until this limit.
  while (step_cost_ > kMaxStepCost) {
    Group& group = std::ranges::max_element(table_, {}, [](const Table::value_type& entry) {
                     return entry.second.pending_steps.size();
                   })->second;
    EraseStep(group, group.pending_steps.begin()->first);
  }
}

}  // namespace rostrum
