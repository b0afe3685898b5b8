#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "bench/campaign/staging_backend.h"
#include "bench/history.h"

namespace rostrum {

// A version with its generated payload.
struct GeneratedVersion {
  std::string name;
  int64_t step = 0;
  Bytes payload;
};

struct RecordedSubscription {
  std::shared_ptr<BackendSubscription> subscription;
  uint64_t id = 0;
  std::string group;
};

// A Client that writes every call and its result to a history. Thread-safe.
class RecordingClient {
 public:
  RecordingClient(Client client, HistoryWriter& history)
      : RecordingClient(CreateSpaceBackend(std::move(client)), history) {}
  RecordingClient(std::shared_ptr<StagingBackend> backend, HistoryWriter& history)
      : backend_(std::move(backend)), history_(history) {}

  Status CreateStream(const std::string& stream, const StreamOptions& options,
                      const CallOptions& call);
  Status CloseStream(const std::string& stream, const CallOptions& call);

  // Reuses the memory of `buffer`.
  GeneratedVersion GenerateVersion(std::string name, int64_t step, uint64_t size,
                                   Bytes buffer = {}) const;
  // Checks every byte against what GenerateVersion yields for `name` and the object's step.
  bool VerifyObject(const std::string& name, const Object& object) const;

  // The step is also the put's sequence, so a repeated put fails with kAlreadyExists.
  Result<VersionInfo> Put(const GeneratedVersion& version, WallTime due_time,
                          const CallOptions& call = {});
  Result<Object> Get(const std::string& name, const GetOptions& options,
                     const CallOptions& call = {});
  Status Ack(const std::string& name, Version version, const std::string& group);

  Result<RecordedSubscription> Subscribe(const std::vector<std::string>& patterns,
                                         const SubscribeOptions& options);
  Result<std::optional<Event>> Poll(RecordedSubscription& subscription,
                                    const CallOptions& call = {});
  Status Ack(RecordedSubscription& subscription, const Event& event);

 private:
  std::shared_ptr<StagingBackend> backend_;
  HistoryWriter& history_;
};

}  // namespace rostrum
