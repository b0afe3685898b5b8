#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "client/connection/connection.h"
#include "protocol/space_directory.h"

namespace rostrum::client {

struct ConnectorOptions {
  std::filesystem::path space;
  std::string node;  // The preferred node. If empty, any node on this host is preferred.
  bool use_shared_memory = true;
  // An administrator has no failover, and also uses a node that is not part of a working space.
  bool is_admin = false;
  // Set if another process has connected the client. No other space is then accepted.
  std::optional<uint64_t> space_id;
};

// The token cannot be derived from the result.
uint64_t ComputeSpaceId(const SpaceToken& token);

// Chooses a node of a space and connects to it. Its methods block. Not thread-safe.
class NodeConnector {
 public:
  explicit NodeConnector(ConnectorOptions options);

  // Tries each of a few candidates once: the preferred nodes, then, if `allows_any_node`, others.
  // `failed_node` is tried last. Fails with kCancelled if the space has been deleted.
  Result<std::shared_ptr<Connection>> Connect(bool allows_any_node, std::string_view failed_node);

  // True if no other connection would be better.
  bool IsPreferred(const Connection& connection) const;
  // Requires that Connect has succeeded.
  const SpaceDirectory& space() const { return space_.value(); }

 private:
  std::vector<NodeContact> ListCandidates(bool allows_any_node, Status& error);
  std::vector<NodeContact> ReadRandomContacts(std::string_view host, Status& error);
  // `current` is the result of opening the space's directory.
  Status CheckSpaceExists(const Result<SpaceDirectory>& current) const;
  Duration GetAttemptTimeout() const;
  bool ShouldShareMemory(const NodeContact& node) const;
  Result<std::shared_ptr<Connection>> OpenConnection(const NodeContact& node, TimePoint deadline);
  Result<std::shared_ptr<Connection>> OpenSession(const NodeContact& node);

  const ConnectorOptions options_;
  const std::string host_;
  std::minstd_rand random_{std::random_device()()};
  std::optional<SpaceDirectory> space_;
  bool can_share_memory_ = options_.use_shared_memory;  // Until an arena cannot be mapped.
  bool has_joined_space_ = false;
  std::vector<NodeContact> failover_nodes_;
  uint32_t timeout_factor_ = 1;  // Grows while attempts time out, as on an overloaded machine.
};

}  // namespace rostrum::client
