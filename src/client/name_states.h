#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/name_state_messages.h"
#include "protocol/records.h"
#include "protocol/session_messages.h"
#include "rostrum/client.h"

namespace rostrum::client {

struct StreamSnapshot {
  // The oldest view among the shards. If it shows a closed stream, `names` has all its versions.
  Epoch epoch{};
  StreamEntry stream;
  std::vector<NameState> names;  // Each name is read atomically, at its own time.
  // See NameStatePage.
  std::map<std::string, VersionSet> pending_versions;
  std::map<std::string, VersionSet> incomplete_versions;
  std::map<std::string, VersionSet> last_skipped_versions;
};

// Directory access for the library's and the command line's own use.
struct NameStateAccess {
  static Client::Impl& GetImpl(Client& client) { return *client.impl_; }
  static Result<StreamSnapshot> ListNameStates(Client& client, std::string_view pattern,
                                               const CallOptions& call);
  static Status ChangeStream(Client& client, std::string_view stream,
                             const session::StreamChange& change, const CallOptions& call);
  // Like Client::CloseStream, but fails with kFenced unless `run` is the current run. A
  // ReopenStream that follows the start of a later run always prevails.
  static Status CloseRun(Client& client, std::string_view stream, RunId run,
                         const CallOptions& call);
  // Like Client::PutAsync, for a version from an archive or a checkpoint. It fails if the
  // stream was deleted after `call_epoch`.
  static Result<PutFuture> RestoreVersion(Client& client, std::string_view name,
                                          const Payload& payload, Version version,
                                          const VersionMetadata& metadata, Epoch call_epoch,
                                          const CallOptions& call);
};

}  // namespace rostrum::client
