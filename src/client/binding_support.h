// What the Python binding needs beyond the public client.
#pragma once

#include <cstdint>
#include <string_view>

#include "rostrum/client.h"
#include "rostrum/step.h"

namespace rostrum::client {

// Distinguishes the space that `client` has joined from a later one in the same directory.
uint64_t GetSpaceId(Client& client);

// Returns the equivalent of a client that another process connected with `options`, whose `space`
// must be an absolute path. Like a forked client, it connects at its first call.
Client RecreateClient(const ConnectOptions& options, uint64_t space_id);

// The part of Client::Close that waits until no version relies on the client's recipe workers.
Status StopWorkers(Client& client, const CallOptions& call);

// Gives `step` the result of a Client::Get that replaces Step::Get, for a later Step::Ack.
void RecordStepGet(Step& step, std::string_view name, bool is_lost);

}  // namespace rostrum::client
