#pragma once

#include <functional>
#include <span>
#include <vector>

#include "client/session.h"
#include "rostrum/client.h"

namespace rostrum::client {

// It may move from the objects that `indexes` select.
using ResultConsumer =
    std::function<void(std::span<const size_t> indexes, std::span<Result<Object>> all_results)>;

// Implements Client::GetMany for valid keys. If `consume` is set, the calling thread passes it the
// indexes of some keys whose results are final, while other threads read the rest.
Result<std::vector<Result<Object>>> GetObjects(Session& session, std::span<const VersionKey> keys,
                                               const GetManyOptions& options, CallContext& call,
                                               const ResultConsumer& consume = {});

// Client::GetMany for a language binding, whose conversion of the results takes as long as reading.
Result<std::vector<Result<Object>>> GetAndConsumeMany(Client& client,
                                                      std::span<const VersionKey> keys,
                                                      const GetManyOptions& options,
                                                      const ResultConsumer& consume,
                                                      const CallOptions& call);

}  // namespace rostrum::client
