#pragma once

#include <memory>

#include "client/connection/bulk_client.h"
#include "client/connection/connection_manager.h"
#include "client/put/put_sequencer.h"
#include "client/read_versions.h"
#include "client/version_checksums.h"
#include "client/worker_pool.h"

namespace rostrum::client {

// The services that a client's operations share within one process.
struct Session {
  Session(const ConnectorOptions& options, bool waits_for_named_node)
      : connections(std::make_shared<ConnectionManager>(options, waits_for_named_node)),
        bulk_client(*connections, *workers) {}

  const std::shared_ptr<ConnectionManager> connections;
  const std::shared_ptr<WorkerPool> workers = std::make_shared<WorkerPool>();
  BulkClient bulk_client;
  PutSequencer put_sequencer;
  // A regeneration creates no version, so it must not wait for the puts of its name.
  PutSequencer regeneration_sequencer;
  VersionChecksums version_checksums;
  ReadVersions read_versions;
};

}  // namespace rostrum::client
