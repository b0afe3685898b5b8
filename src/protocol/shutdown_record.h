// The file that a node leaves in the space directory when it has flushed and stopped.
#pragma once

#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "base/ids.h"

namespace rostrum {

struct ShutdownRecord {
  // The result of raft::Host::Stop. Empty if one restore could roll back this record with the logs.
  Bytes log_positions;
  // Identifies the process, as in its contact. Empty in the records of releases before 0.5.
  std::string socket_name;
  // The last one whose replicas are flushed. A process that has not joined has its predecessor's.
  Incarnation incarnation{};
  uint64_t space_directory_id = 0;  // A copy of the space directory has another one.

  bool operator==(const ShutdownRecord&) const = default;
};

}  // namespace rostrum
