#include "client/connection/node_connector.h"

#include <algorithm>
#include <boost/asio/ip/host_name.hpp>

#include "base/checksum.h"
#include "base/standard_descriptors.h"
#include "client/connection/pending_reply.h"
#include "client/oom_score.h"
#include "net/blocking_connect.h"

namespace rostrum::client {
namespace {

// Bounds the contact files that one attempt reads from the shared filesystem.
constexpr size_t kMaxContactCount = 8;
constexpr uint32_t kMaxTimeoutFactor = 8;

}  // namespace

uint64_t ComputeSpaceId(const SpaceToken& token) { return ComputeChecksum(token); }

NodeConnector::NodeConnector(ConnectorOptions options)
    : options_(std::move(options)), host_(boost::asio::ip::host_name()) {}

Result<std::shared_ptr<Connection>> NodeConnector::Connect(bool allows_any_node,
                                                           std::string_view failed_node) {
  ReserveStandardDescriptors();
  Status error = MakeError(ErrorCode::kUnavailable, "no node has started");
  const TimePoint start_time = Clock::now();
  std::vector<NodeContact> tried_nodes;
  const auto connect_to_first = [&](std::vector<NodeContact> nodes) -> std::shared_ptr<Connection> {
    std::ranges::stable_partition(
        nodes, [&](const NodeContact& node) { return node.name != failed_node; });
    for (const NodeContact& node : nodes) {
      if (std::ranges::count(tried_nodes, node) > 0) continue;
      tried_nodes.push_back(node);
      Result<std::shared_ptr<Connection>> connection = OpenSession(node);
      if (connection.ok()) return std::move(*connection);
      error = MakeError(connection.code(), "cannot use node {:?}: {}", node.name,
                        connection.status().message());
    }
    return nullptr;
  };

  // A failover does not wait for the shared filesystem.
  if (allows_any_node) {
    if (auto connection = connect_to_first(failover_nodes_)) return connection;
  }
  // Until a node has answered, the directory may be a killed run's, which a new space replaces.
  if (!has_joined_space_) {
    Result<SpaceDirectory> space = SpaceDirectory::Open(options_.space);
    ROSTRUM_RETURN_IF_ERROR(CheckSpaceExists(space));
    ROSTRUM_RETURN_IF_ERROR(space);
    space_ = std::move(*space);
  } else if (allows_any_node) {
    ROSTRUM_RETURN_IF_ERROR(CheckSpaceExists(SpaceDirectory::Open(options_.space)));
  }
  if (auto connection = connect_to_first(ListCandidates(allows_any_node, error))) return connection;
  if (Clock::now() - start_time >= GetAttemptTimeout()) {
    timeout_factor_ = std::min(2 * timeout_factor_, kMaxTimeoutFactor);
  }
  return error;
}

Status NodeConnector::CheckSpaceExists(const Result<SpaceDirectory>& current) const {
  const std::optional<uint64_t> space_id =
      has_joined_space_ ? ComputeSpaceId(space().token()) : options_.space_id;
  if (!space_id) return {};
  const bool is_deleted = current.ok() ? ComputeSpaceId(current->token()) != *space_id
                                       : current.code() == ErrorCode::kNotFound;
  if (!is_deleted) return {};
  return MakeError(ErrorCode::kCancelled, "the space {:?} was deleted after the client connected",
                   options_.space.string());
}

bool NodeConnector::IsPreferred(const Connection& connection) const {
  if (!options_.node.empty()) return connection.node().name == options_.node;
  return connection.arena() != nullptr || !can_share_memory_;
}

std::vector<NodeContact> NodeConnector::ListCandidates(bool allows_any_node, Status& error) {
  std::vector<NodeContact> candidates;
  if (options_.node.empty()) {
    candidates = ReadRandomContacts(host_, error);
  } else if (Result<NodeContact> contact = space().ReadContact(options_.node); contact.ok()) {
    candidates.push_back(std::move(*contact));
  } else {
    error = contact.status();
  }
  if (allows_any_node) std::ranges::copy(ReadRandomContacts({}, error), back_inserter(candidates));
  return candidates;
}

std::vector<NodeContact> NodeConnector::ReadRandomContacts(std::string_view host, Status& error) {
  Result<std::vector<std::string>> names = space().ListNodeNames(host);
  if (!names.ok()) {
    error = names.status();
    return {};
  }
  std::ranges::shuffle(*names, random_);
  names->resize(std::min(names->size(), kMaxContactCount));
  std::vector<NodeContact> contacts;
  for (const std::string& name : *names) {
    Result<NodeContact> contact = space().ReadContact(name);
    if (contact.ok()) contacts.push_back(std::move(*contact));
  }
  return contacts;
}

Duration NodeConnector::GetAttemptTimeout() const {
  return space().settings().GetSuspicionTimeout() * timeout_factor_;
}

bool NodeConnector::ShouldShareMemory(const NodeContact& node) const {
  return can_share_memory_ && node.host == host_ &&
         (options_.node.empty() || options_.node == node.name);
}

Result<std::shared_ptr<Connection>> NodeConnector::OpenConnection(const NodeContact& node,
                                                                  TimePoint deadline) {
  const SpaceSettings& settings = space().settings();
  const LivenessPolicy liveness{.silence_timeout = options_.is_admin
                                                       ? settings.failure_timeout
                                                       : settings.GetSuspicionTimeout(),
                                .requires_space_contact = !options_.is_admin};
  if (ShouldShareMemory(node)) {
    Result<LocalConnection> local = ConnectLocal(node, space().token(), deadline);
    if (local.ok()) {
      auto connection =
          Connection::Create(node, std::move(local->socket), std::move(local->arena), liveness);
      if (connection.code() != ErrorCode::kBackpressure) return connection;
      can_share_memory_ = false;
    } else if (Clock::now() >= deadline) {
      // An immediate failure may mean that the Unix socket is in another network namespace.
      return local.status();
    }
  }
  Result<FileDescriptor> socket = ConnectTcp(node, Plane::kSession, space().token(), deadline);
  ROSTRUM_RETURN_IF_ERROR(socket);
  return Connection::Create(node, std::move(*socket), {}, liveness);
}

Result<std::shared_ptr<Connection>> NodeConnector::OpenSession(const NodeContact& node) {
  CallContext call({.timeout = GetAttemptTimeout()});
  Result<std::shared_ptr<Connection>> connection = OpenConnection(node, call.deadline());
  ROSTRUM_RETURN_IF_ERROR(connection);
  auto hello = CallNode(*connection, session::HelloRequest{host_}, call);
  ROSTRUM_RETURN_IF_ERROR(hello);
  if (!options_.is_admin) {
    if (!hello->message.is_ready) {
      return Status(ErrorCode::kUnavailable, "it has not joined an initialized space");
    }
    ROSTRUM_RETURN_IF_ERROR(CallNode(*connection, session::PingRequest{}, call));
  }
  if (!options_.is_admin && node.host == host_) RaiseOomScore();
  failover_nodes_ = std::move(hello->message.failover_nodes);
  has_joined_space_ = true;
  timeout_factor_ = 1;
  return connection;
}

}  // namespace rostrum::client
