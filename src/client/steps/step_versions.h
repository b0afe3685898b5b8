#pragma once

#include <map>
#include <span>
#include <vector>

#include "client/get/selection_reader.h"
#include "client/memory/object_encoding.h"
#include "protocol/step_session_messages.h"

namespace rostrum::client {

// Reads parts of the versions of one step, through changes of their holders. It serves one call.
class StepVersionReader {
 public:
  struct Part {
    size_t version_index = 0;
    BoxCopy copy;
  };

  StepVersionReader(Session& session, const session::StepReply& step)
      : session_(session), step_(step), contacts_(step.versions.contacts) {}

  // Returns for each part success, or why its version cannot be read: kLost, kRetired or kNotFound.
  // Fails with kUnavailable if some holders have not answered by the deadline of `call`.
  Result<std::vector<Status>> ReadParts(std::span<const Part> parts, CallContext& call);
  // Returns the arrays of each version, or why it cannot be read.
  Result<std::vector<Result<std::vector<StoredArray>>>> ReadHeaders(CallContext& call);

 private:
  using Entry = session::LocatedVersions::Entry;

  const Entry& GetEntry(size_t version_index) const;
  Status RelocateVersions(std::vector<size_t> version_indexes, CallContext& call);

  Session& session_;
  const session::StepReply& step_;
  std::map<size_t, Entry> relocated_entries_;
  std::vector<NodeContact> contacts_;
};

}  // namespace rostrum::client
