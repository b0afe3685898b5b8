// The log entries of runs. This is a stored format: only append to it.
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "protocol/message.h"
#include "protocol/run_record.h"

namespace rostrum {

// These two fail with kUnavailable if the stream was deleted after `call_epoch`.

// Replaces the record on the stream's home shard. Fails with kUnavailable unless that has
// `previous_revision`.
struct DecideRunRecordCommand {
  using Reply = EmptyReply;

  std::string stream;
  Epoch call_epoch{};
  Revision previous_revision = 0;
  RunRecord record;
  bool is_refusal = false;  // It ends a BeginRunRequest, and voids the copies of that request.
};

// Makes a newer record take effect on a shard, which has finished the record's rollback.
struct ApplyRunRecordCommand {
  using Reply = EmptyReply;

  std::string stream;
  Epoch call_epoch{};
  RunRecord record;
};

// Retires those of `objects` whose retention conditions allow it.
struct CheckRetentionCommand {
  using Reply = EmptyReply;

  std::vector<ObjectId> objects;
};

}  // namespace rostrum
