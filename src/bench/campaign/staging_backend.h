// What the campaign's ranks exchange objects through: a space, or the shared directory that a space
// replaces. The methods have the meaning of those in rostrum/client.h, and are thread-safe.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "rostrum/client.h"

namespace rostrum {

class BackendSubscription {
 public:
  virtual ~BackendSubscription() = default;

  virtual Result<std::optional<Event>> Poll(const CallOptions& call) = 0;
  virtual bool HasEnded() const = 0;
  virtual Status Ack(const Event& event) = 0;
};

class StagingBackend {
 public:
  virtual ~StagingBackend() = default;

  virtual Status CreateStream(const std::string& stream, const StreamOptions& options,
                              const CallOptions& call) = 0;
  virtual Status CloseStream(const std::string& stream, const CallOptions& call) = 0;
  virtual Result<VersionInfo> Put(const std::string& name, ByteView data, const PutOptions& options,
                                  const CallOptions& call) = 0;
  virtual Result<Object> Get(const std::string& name, const GetOptions& options,
                             const CallOptions& call) = 0;
  virtual Status Ack(const std::string& name, Version version, const std::string& group) = 0;
  virtual Result<std::shared_ptr<BackendSubscription>> Subscribe(
      const std::vector<std::string>& patterns, const SubscribeOptions& options) = 0;
};

std::shared_ptr<StagingBackend> CreateSpaceBackend(Client client);

}  // namespace rostrum
