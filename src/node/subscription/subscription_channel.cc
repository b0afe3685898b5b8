#include "node/subscription/subscription_channel.h"

#include <algorithm>

#include "protocol/names.h"

namespace rostrum {
namespace {

// About 1,800 queued events with short names and no attributes.
constexpr uint64_t kWindowBytes = 512 * kKiB;

// A saturated name receives no more events, and counts only in part, so that 128 slow names
// still leave credit for the others.
constexpr uint64_t kMaxSaturatedCredit = kWindowBytes / 256;

// The shard's own records bound the events of stalled names, so their credit only bounds the list
// of saturated names in each request: about 11,000 short ones.
uint64_t GetStalledCredit(const std::string& name) { return 32 + name.size() / 8; }

}  // namespace

SubscriptionChannel::SubscriptionChannel(const ChannelContext& context, RaftGroupId shard)
    : context_(context), shard_(shard), changed_(context.rpc.loop()) {}

SubscriptionChannel::~SubscriptionChannel() {
  UnregisterSubscriberNotice notice{shard_, context_.spec.id, context_.spec.attempt};
  for (const NameChange& change : changes_) {
    notice.failures.insert(notice.failures.end(), change.failures.begin(), change.failures.end());
  }
  for (FailedDelivery& failure : context_.delivery_table.ListFailuresAtEnd()) {
    if (context_.view.map().GetShard(failure.name) != shard_) continue;
    notice.failures.push_back(std::move(failure));
  }
  // The leader may be a voter whose announcement has not arrived.
  std::vector<NodeId> nodes = context_.view.map().GetPlacement(shard_).voters;
  if (const auto leader = context_.view.FindLeader(shard_)) std::erase(nodes, *leader);
  context_.leaders.SendNotice(shard_, notice);
  for (const NodeId node : nodes) context_.rpc.Send(node, notice);
}

void SubscriptionChannel::SetInitialPosition(const std::string& name, Version position,
                                             Version skipped_position) {
  if (context_.spec.group.empty()) return received_positions_.SetPosition(name, position);
  names_.emplace_hint(names_.end(), name, NameState{position, position, skipped_position});
}

void SubscriptionChannel::Start() { tasks_.Spawn(Run()); }

Status SubscriptionChannel::status() const {
  const bool is_outdated =
      status_.code() == ErrorCode::kLost && !IsRaftGroupLost(context_.view, shard_);
  return is_outdated ? Status() : status_;
}

std::optional<TimePoint> SubscriptionChannel::FindRecoveryStartTime() {
  if (status_.code() != ErrorCode::kLost || IsRaftGroupLost(context_.view, shard_)) {
    recovery_start_time_.reset();
  } else if (!recovery_start_time_) {
    recovery_start_time_ = context_.rpc.loop().GetTime();
  }
  return recovery_start_time_;
}

void SubscriptionChannel::ResetPositions() {
  for (auto& [name, state] : names_) {
    if (state.received_position != state.delivered_position) DiscardEvents(name, state);
  }
  summary_.progress = ShardProgress::kOpen;
  summary_.rollbacks.clear();
  is_registration_outdated_ = true;
  changed_.NotifyAll();
}

bool SubscriptionChannel::IsDeletedForGroup(const std::string& name) const {
  return !context_.deleted_streams.empty() && !context_.spec.group.empty() &&
         context_.deleted_streams.contains(GetStreamName(name));
}

void SubscriptionChannel::ForgetDeletedStreams() {
  for (auto& [name, state] : names_) {
    if (!IsDeletedForGroup(name)) continue;
    DiscardEvents(name, state);
    context_.delivery_table.FinishName(name);
  }
  RenewOutdatedRequest();
}

void SubscriptionChannel::DiscardEvents(const std::string& name, NameState& state) {
  context_.queue.DiscardEvents(name);
  SetQueuedCost(name, state, 0);
  SetReceivedPosition(name, state, state.delivered_position);
}

Task<> SubscriptionChannel::Run() {
  while (true) {
    while (!context_.view.IsReady()) co_await context_.view.WaitForChange();
    is_registration_outdated_ = false;
    const Result<SubscriberToken> token = co_await SendRegistration();
    if (token.code() == ErrorCode::kNotFound) continue;
    status_ = token.status();
    recovery_start_time_.reset();
    if (token.ok()) {
      token_ = *token;
      VerifyHeldEvents();
      context_.on_update();
      co_await FetchBatches();
      token_.reset();
    } else {
      context_.on_update();
      // The client has moved to another node. After its close, this registration would succeed.
      if (token.code() == ErrorCode::kCancelled) co_return;
      co_await Sleep(context_.rpc.loop(), context_.view.settings().GetSuspicionTimeout());
    }
  }
}

Task<Result<SubscriberToken>> SubscriptionChannel::SendRegistration() {
  RegisterSubscriberRequest page{.shard = shard_,
                                 .spec = context_.spec,
                                 .sequence = ++sequence_,
                                 .node = context_.view.local_node(),
                                 .incarnation = context_.view.local_incarnation()};
  // Only a batch adds a name or changes what the pages say, and none is fetched meanwhile.
  for (;; ++page.page_index) {
    FillNextPage(page);
    Result<SubscriberToken> token = co_await context_.leaders.Call(shard_, page, kNoDeadline);
    if (!token.ok() || page.positions.size() < kMaxNamesPerRegistrationPage) co_return token;
  }
}

void SubscriptionChannel::FillNextPage(RegisterSubscriberRequest& page) const {
  const std::string last_name = page.positions.empty() ? "" : page.positions.rbegin()->first;
  if (context_.spec.group.empty()) {
    page.positions = received_positions_.ReadPage(last_name, kMaxNamesPerRegistrationPage);
    return;
  }
  page.positions.clear();
  page.claims.clear();
  page.held_names.clear();
  page.skipped_positions.clear();
  page.finished_ranges.clear();
  for (auto entry = names_.upper_bound(last_name);
       entry != names_.end() && page.positions.size() < kMaxNamesPerRegistrationPage; ++entry) {
    const auto& [name, state] = *entry;
    page.positions.emplace_hint(page.positions.end(), name, state.received_position);
    if (context_.delivery_table.HasDeliveries(name)) page.held_names.push_back(name);
    if (generation_ != RecoveryGeneration{}) {
      page.finished_ranges[name] = context_.delivery_table.ListGaps(
          name, {state.skipped_position + 1, state.delivered_position}, generation_);
    }
    if (state.skipped_position != 0) page.skipped_positions.emplace(name, state.skipped_position);
    if (state.claimed_rate != 0) {
      page.claims.emplace_hint(page.claims.end(), name, state.claimed_rate);
    }
  }
}

// The notices of acknowledgements end with a registration.
void SubscriptionChannel::VerifyHeldEvents() {
  if (context_.spec.group.empty()) return;
  for (auto& [name, state] : names_) {
    state.registered_position = state.received_position;
    context_.delivery_table.MarkUnverified(name);
  }
}

Task<> SubscriptionChannel::FetchBatches() {
  summary_.number = 0;
  released_positions_.clear();
  released_held_names_.clear();
  context_.delivery_table.ForgetWithheldNames(
      [this](const std::string& name) { return context_.view.map().GetShard(name) == shard_; });
  while (!is_registration_outdated_) {
    std::optional<Result<EventBatch>> reply;
    TaskGroup call;
    call.Spawn(SendRequest(reply));
    while (!reply && !IsRequestOutdated()) co_await changed_.Wait();
    if (!reply || is_registration_outdated_) continue;
    if (!reply->ok()) co_return;
    if (AcceptGeneration((*reply)->shard_generation)) ApplyBatch(std::move(**reply));
  }
}

Task<> SubscriptionChannel::SendRequest(std::optional<Result<EventBatch>>& reply) {
  request_ = {.shard = shard_,
              .subscription = context_.spec.id,
              .token = *token_,
              .sequence = ++sequence_,
              .received_batch = summary_.number,
              .released_positions = released_positions_,
              .credit_bytes = GetCredit(),
              .saturated_names = {saturated_names_.begin(), saturated_names_.end()},
              .weight = weight_,
              .is_awaiting_end = is_awaiting_end_,
              .wait_time = context_.view.settings().failure_timeout,
              .changes = changes_,
              .has_ended = has_ended_,
              .held_names = released_held_names_};
  sent_change_count_ = change_count_;
  Result<EventBatch> batch = co_await context_.leaders.Call(shard_, request_, kNoDeadline);
  reply = std::move(batch);
  changed_.NotifyAll();
}

// Credit is granted in large steps, so that a lagging subscriber fetches large batches.
uint64_t SubscriptionChannel::GetCredit() const {
  if (has_ended_) return 0;
  return used_credit_ <= kWindowBytes * 3 / 4 ? kWindowBytes - used_credit_ : 0;
}

bool SubscriptionChannel::IsRequestOutdated() const {
  return is_registration_outdated_ || (request_.credit_bytes == 0 && GetCredit() > 0) ||
         !std::ranges::includes(saturated_names_, request_.saturated_names) ||
         request_.is_awaiting_end != is_awaiting_end_ || request_.has_ended != has_ended_ ||
         request_.weight != weight_ || sent_change_count_ != change_count_;
}

void SubscriptionChannel::RenewOutdatedRequest() {
  if (IsRequestOutdated()) changed_.NotifyAll();
}

SubscriptionChannel::NameState& SubscriptionChannel::GetState(const std::string& name) {
  const auto [entry, is_new] = names_.try_emplace(name);
  if (is_new) {
    const Version position = received_positions_.GetPosition(name);
    entry->second = {position, position};
  }
  return entry->second;
}

void SubscriptionChannel::SetReceivedPosition(const std::string& name, NameState& state,
                                              Version position) {
  state.received_position = position;
  if (context_.spec.group.empty()) received_positions_.SetPosition(name, position);
}

// A recovery can lose acknowledgements below a group member's positions, also of events that
// its client still lists.
bool SubscriptionChannel::AcceptGeneration(RecoveryGeneration generation) {
  if (std::exchange(generation_, generation) == generation || context_.spec.group.empty() ||
      names_.empty()) {
    return true;
  }
  ResetPositions();
  return false;
}

void SubscriptionChannel::ApplyBatch(EventBatch batch) {
  DeliveryTable& delivery_table = context_.delivery_table;
  confirmed_change_count_ = std::max(confirmed_change_count_, batch.change_count);
  std::erase_if(changes_,
                [&](const NameChange& change) { return change.number <= confirmed_change_count_; });
  for (const auto& [name, version] : std::exchange(batch.unfinished_versions, {})) {
    RewindName(name, version);
  }
  if (!changes_.empty()) batch.progress = ShardProgress::kOpen;
  for (const AckNotice& notice : batch.acknowledgements) {
    context_.queue.MarkAcknowledged(notice.name, {0, notice.floor});
    if (notice.last_version <= notice.floor) continue;
    context_.queue.MarkAcknowledged(notice.name, {notice.first_version, notice.last_version});
  }
  delivery_table.RecordAcknowledgements(std::exchange(batch.acknowledgements, {}));
  for (const auto& [name, rate] : std::exchange(batch.restored_claims, {})) {
    GetState(name).claimed_rate = rate;
    delivery_table.AttachName(name);
  }
  for (ShardEvent& event : std::exchange(batch.events, {})) {
    NameState& state = GetState(event.name);
    state.claimed_rate = event.rate;
    if (state.return_number > confirmed_change_count_ || IsDeletedForGroup(event.name)) continue;
    SetReceivedPosition(event.name, state, event.last_version);
    state.producer = event.producer;
    state.is_leaving = false;
    SetQueuedCost(event.name, state, state.queued_cost + event.GetCost());
    context_.queue.PushEvent(std::move(event));
  }
  ApplyReleases(std::exchange(batch.releases, {}));
  for (const auto& [name, is_withheld] : std::exchange(batch.withheld_names, {})) {
    delivery_table.SetWithheld(name, is_withheld);
  }
  for (VersionRecord& record : std::exchange(batch.upcoming_versions, {})) {
    context_.queue.PrefetchUpcomingVersion(std::move(record));
  }
  for (const auto& [name, position] : std::exchange(batch.finished_positions, {})) {
    const auto entry = names_.find(name);
    if (entry == names_.end() || entry->second.queued_cost > 0) continue;
    delivery_table.FinishName(name);
    names_.erase(entry);
    finished_positions_[name] = position;
  }
  has_new_plan_ |= batch.has_new_plan;
  summary_ = std::move(batch);
  context_.on_update();
}

void SubscriptionChannel::ApplyReleases(const std::map<std::string, Version>& releases) {
  released_positions_.clear();
  released_held_names_.clear();
  for (const auto& [name, max_position] : releases) {
    NameState& state = names_[name];
    if (state.delivered_position > max_position) continue;
    DiscardEvents(name, state);
    state.claimed_rate = 0;
    context_.delivery_table.DetachName(name);
    if (context_.delivery_table.HasDeliveries(name)) released_held_names_.push_back(name);
    released_positions_[name] = state.delivered_position;
  }
}

void SubscriptionChannel::AddChange(NameChange change) {
  change.number = ++change_count_;
  changes_.push_back(std::move(change));
  summary_.progress = ShardProgress::kOpen;
  changed_.NotifyAll();
}

void SubscriptionChannel::RetargetName(const std::string& name, SubscriptionId member) {
  const auto entry = names_.find(name);
  if (entry == names_.end()) return;
  entry->second.is_leaving = true;
  AddChange({NameChangeKind::kRetarget, name, member});
}

void SubscriptionChannel::ReturnName(const std::string& name, std::optional<SubscriptionId> member,
                                     std::vector<FailedDelivery> failures) {
  const auto entry = names_.find(name);
  if (entry == names_.end()) return;
  NameState& state = entry->second;
  DiscardEvents(name, state);
  AddChange({NameChangeKind::kReturn, name, member, state.delivered_position, std::move(failures)});
  state.return_number = change_count_;
  state.is_leaving = true;
}

void SubscriptionChannel::RewindName(const std::string& name, Version version) {
  NameState& state = GetState(name);
  state.delivered_position = std::min(state.delivered_position, version - 1);
  std::vector<FailedDelivery> failures = context_.delivery_table.TakeBackDeliveries(name, version);
  if (failures.empty()) return ReturnName(name, context_.spec.id);
  context_.delivery_table.DiscardBusyTime();
  ReturnName(name, std::nullopt, std::move(failures));
}

void SubscriptionChannel::ReplanVersion(const std::string& name, ObjectId object,
                                        SubscriptionId member) {
  AddChange({.kind = NameChangeKind::kReplan, .name = name, .member = member, .object = object});
}

void SubscriptionChannel::KeepName(const std::string& name) {
  AddChange({.kind = NameChangeKind::kKeep,
             .name = name,
             .keep_time = context_.delivery_table.GetKeepTime()});
}

void SubscriptionChannel::ListNameOffers(size_t max_count, std::vector<NameOffer>& offers) {
  constexpr size_t kMaxInspectedNameCount = 1024;
  const size_t end_count = offers.size() + max_count;
  auto entry = names_.lower_bound(next_offered_name_);
  for (size_t count = std::min(names_.size(), kMaxInspectedNameCount);
       count > 0 && offers.size() < end_count; --count, ++entry) {
    if (entry == names_.end()) entry = names_.begin();
    const auto& [name, state] = *entry;
    if (state.claimed_rate == 0 || state.is_leaving) continue;
    offers.push_back({name, state.claimed_rate, state.producer});
  }
  next_offered_name_ = entry == names_.end() ? "" : entry->first;
}

void SubscriptionChannel::SetQueuedCost(const std::string& name, NameState& state, uint64_t cost) {
  state.is_stalled &= cost >= state.queued_cost;
  const bool is_saturated = cost >= kNameWindowBytes || state.is_stalled;
  used_credit_ -= state.used_credit;
  state.used_credit = is_saturated ? std::min(cost, kMaxSaturatedCredit) : cost;
  if (state.is_stalled) state.used_credit = GetStalledCredit(name);
  used_credit_ += state.used_credit;
  state.queued_cost = cost;
  if (is_saturated) {
    saturated_names_.insert(name);
  } else {
    saturated_names_.erase(name);
  }
}

bool SubscriptionChannel::OnDelivered(const ShardEvent& event) {
  NameState& state = names_[event.name];
  state.delivered_position = event.last_version;
  const bool is_verified = event.version > state.registered_position;
  SetQueuedCost(event.name, state, state.queued_cost - event.GetCost());
  if (context_.spec.group.empty() && state.queued_cost == 0) names_.erase(event.name);
  RenewOutdatedRequest();
  return is_verified;
}

void SubscriptionChannel::MarkStalled(const std::string& name) {
  NameState& state = names_[name];
  if (std::exchange(state.is_stalled, true)) return;
  SetQueuedCost(name, state, state.queued_cost);
  RenewOutdatedRequest();
}

void SubscriptionChannel::SetWeight(uint32_t weight) {
  weight_ = weight;
  RenewOutdatedRequest();
}

void SubscriptionChannel::SetAwaitingEnd(bool is_awaiting_end) {
  is_awaiting_end_ = is_awaiting_end;
  RenewOutdatedRequest();
}

void SubscriptionChannel::MarkEnded() {
  has_ended_ = true;
  RenewOutdatedRequest();
}

}  // namespace rostrum
