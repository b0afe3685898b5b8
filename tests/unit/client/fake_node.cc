#include "unit/client/fake_node.h"

#include <sys/mman.h>

#include <boost/asio/ip/host_name.hpp>

#include "base/errors.h"
#include "protocol/stream_messages.h"

namespace rostrum {
namespace {

constexpr uint64_t kArenaBytes = 64 * kMiB;

session::ObjectReply DescribeObject(const session::PutHeader& header) {
  return {.info = {.name = header.name, .step = header.metadata.step, .size = header.size},
          .kind = header.metadata.kind,
          .object = {.name = header.name, .size = header.size}};
}

}  // namespace

class FakeNode::Session {
 public:
  Session(FakeNode& node, std::unique_ptr<SessionChannel> channel)
      : node_(node), channel_(std::move(channel)) {
    handlers_.Register<session::HelloRequest>(
        [](session::HelloRequest) { return session::HelloReply{.is_ready = true}; });
    handlers_.Register<session::PingRequest>([](session::PingRequest) { return EmptyReply{}; });
    handlers_.Register<session::AbortPutNotice>([&](auto) { ++node.state_.abort_count; });
    handlers_.Register(this, &Session::ReleasePins);
    handlers_.Register(this, &Session::RetainPins);
    handlers_.Register(this, &Session::PutInline);
    handlers_.Register(this, &Session::BeginPut);
    handlers_.Register(this, &Session::CommitPut);
    handlers_.Register(this, &Session::GetObject);
    handlers_.Register(this, &Session::ReportCorruption);
    handlers_.Register(this, &Session::Subscribe);
    handlers_.Register<session::CheckPatternRequest>(
        [](const session::CheckPatternRequest& /*request*/) { return EmptyReply{}; });
    handlers_.Register(this, &Session::Poll);
    handlers_.Register(this, &Session::AwaitArrival);
    handlers_.Register(this, &Session::OpenArrival);
    channel_->Start(dispatcher_, [this] { pins_.clear(); });
  }

 private:
  void ReleasePins(const session::ReleasePinsNotice& notice) {
    for (const PinId pin : notice.pins) pins_.erase(pin);
  }

  void RetainPins(session::ForkNotice /*notice*/) {
    channel_->RetainUntilPipeCloses(std::make_shared<decltype(pins_)>(pins_));
  }

  Task<Result<session::PutReply>> PutInline(session::PutInlineRequest request) {
    node_.state_.inline_put_timeouts.push_back(request.timeout);
    session::ObjectReply object = DescribeObject(request.header);
    object.info.checksum = request.checksum;
    object.location = std::move(request.data);
    return node_.Commit(request.header.id, request.header.predecessor_timestamp, std::move(object));
  }

  Result<session::BeginPutReply> BeginPut(const session::BeginPutRequest& request) {
    session::ObjectReply& object = open_puts_[request.header.id] = DescribeObject(request.header);
    object.location = session::SharedLocation{.extents = node_.AllocateExtents(object.object)};
    return session::BeginPutReply{object.object, PinLocation(object.location)};
  }

  Task<Result<session::PutReply>> CommitPut(session::CommitPutRequest request) {
    session::ObjectReply object = open_puts_.at(request.put);
    object.info.checksum = request.checksum;
    return node_.Commit(request.final_id, request.predecessor_timestamp, std::move(object));
  }

  Task<Result<session::ObjectReply>> GetObject(session::GetRequest request) {
    const auto& versions = node_.state_.versions;
    while (versions.size() < request.selector.version.value_or(1)) {
      co_await node_.state_changed_.Wait(kNoDeadline);
    }
    co_return ExportVersion(request.selector.version.value_or(versions.size()));
  }

  Result<EmptyReply> ReportCorruption(session::ReportCorruptionRequest /*request*/) {
    ++node_.state_.corruption_report_count;
    return EmptyReply{};
  }

  Result<session::SubscribeReply> Subscribe(const session::SubscribeRequest& request) {
    node_.state_.subscribe_requests.push_back(request);
    position_ = request.positions.empty() ? 0 : request.positions.begin()->second;
    return session::SubscribeReply{};
  }

  Task<Result<session::PollReply>> Poll(session::PollRequest request) {
    const auto& versions = node_.state_.versions;
    if (position_ >= versions.size()) {
      co_await node_.state_changed_.Wait(AddTimeout(Clock::now(), request.timeout));
    }
    session::PollReply reply;
    while (position_ < versions.size()) {
      const session::ObjectReply object = ExportVersion(++position_);
      reply.events.push_back({EventKind::kData, object.info.name, position_, position_, object});
    }
    co_return reply;
  }

  Task<Result<std::optional<ObjectId>>> AwaitArrival(session::AwaitArrivalRequest /*request*/) {
    while (!node_.state_.arrival) co_await node_.state_changed_.Wait(kNoDeadline);
    co_return std::optional(ObjectId{});
  }

  Result<session::OpenArrivalReply> OpenArrival(session::OpenArrivalRequest /*request*/) {
    session::OpenArrivalReply reply = std::exchange(node_.state_.arrival, std::nullopt).value();
    reply.location = PinLocation(reply.location);
    return reply;
  }

  session::DataLocation PinLocation(session::DataLocation location) {
    if (auto* shared = std::get_if<session::SharedLocation>(&location)) {
      shared->pin = last_pin_ = GetSuccessor(last_pin_);
      pins_[shared->pin] = node_.pin_counter_;
    }
    return location;
  }

  session::ObjectReply ExportVersion(Version version) {
    session::ObjectReply object = node_.state_.versions.at(version - 1);
    object.location = PinLocation(object.location);
    if (node_.state_.corrupt_reply_count > 0) {
      --node_.state_.corrupt_reply_count;
      object.info.checksum ^= 1;
    }
    return object;
  }

  FakeNode& node_;
  std::map<PinId, std::shared_ptr<void>> pins_;
  PinId last_pin_{};
  std::map<PutId, session::ObjectReply> open_puts_;
  Version position_ = 0;
  Dispatcher dispatcher_;
  std::unique_ptr<SessionChannel> channel_;
  RpcHandlers handlers_{dispatcher_};
};

FakeNode::FakeNode(const SpaceDirectory& space, const std::string& name)
    : node_(name, space.token()),
      arena_(memfd_create("fake-arena", MFD_CLOEXEC)),
      state_changed_(node_.GetRpc().loop()) {
  ROSTRUM_CHECK(ftruncate(arena_.get(), kArenaBytes) == 0);
  const Status status =
      node_.network().Start({.arena_descriptor = arena_.get(), .on_session = [this](auto channel) {
                               sessions_.emplace_back(*this, std::move(channel));
                             }});
  ROSTRUM_CHECK(status.ok());
  NodeContact contact = node_.GetContact();
  contact.host = boost::asio::ip::host_name();
  ROSTRUM_CHECK(space.WriteContact(contact).ok());
}

FakeNode::~FakeNode() {
  Resume();
  node_.Stop();
}

void FakeNode::Pause() {
  const std::shared_future<void> resumed = pause_.emplace().get_future();
  const auto paused = std::make_shared<std::promise<void>>();
  const std::future<void> is_paused = paused->get_future();
  node_.GetRpc().loop().Post([paused, resumed] {
    paused->set_value();
    resumed.wait();
  });
  is_paused.wait();
}

Task<Result<session::PutReply>> FakeNode::Commit(PutId id,
                                                 std::optional<uint64_t> predecessor_timestamp,
                                                 session::ObjectReply object) {
  state_.commit_requests.push_back(id);
  while (state_.holds_commits) co_await state_changed_.Wait(kNoDeadline);
  ROSTRUM_CO_RETURN_IF_ERROR(state_.commit_error);
  if (state_.unavailable_commit_count > 0) {
    --state_.unavailable_commit_count;
    co_return Status(ErrorCode::kUnavailable, "the first copy failed");
  }
  session::PutReply reply{.min_timestamp = state_.min_timestamp, .refusal = state_.refusal};
  if (id.timestamp < state_.min_timestamp || !reply.refusal.ok()) co_return reply;
  if (predecessor_timestamp && !committed_timestamps_.contains(*predecessor_timestamp)) {
    co_return Status(ErrorCode::kUnavailable, "the preceding put has not committed");
  }
  committed_timestamps_.insert(id.timestamp);
  state_.min_timestamp = id.timestamp + 1;
  object.info.version = state_.versions.size() + 1;
  reply.info = object.info;
  state_.versions.push_back(std::move(object));
  state_changed_.NotifyAll();
  co_return reply;
}

std::vector<Extent> FakeNode::AllocateExtents(const ObjectDescriptor& object) {
  const uint64_t size = AlignUp(object.size, object.chunk_size);
  const uint64_t offset = std::exchange(allocated_bytes_, allocated_bytes_ + size);
  const uint64_t tail_size = size - object.chunk_size;
  return {{offset + tail_size, object.chunk_size}, {offset, tail_size}};
}

}  // namespace rostrum
