#include "bench/campaign/staging_backend.h"

#include "base/errors.h"

namespace rostrum {
namespace {

class SpaceSubscription : public BackendSubscription {
 public:
  explicit SpaceSubscription(Subscription subscription) : subscription_(std::move(subscription)) {}

  Result<std::optional<Event>> Poll(const CallOptions& call) override {
    return subscription_.Poll(call);
  }
  bool HasEnded() const override { return subscription_.HasEnded(); }
  Status Ack(const Event& event) override { return subscription_.Ack(event); }

 private:
  Subscription subscription_;
};

class SpaceBackend : public StagingBackend {
 public:
  explicit SpaceBackend(Client client) : client_(std::move(client)) {}

  Status CreateStream(const std::string& stream, const StreamOptions& options,
                      const CallOptions& call) override {
    return client_.CreateStream(stream, options, call);
  }
  Status CloseStream(const std::string& stream, const CallOptions& call) override {
    return client_.CloseStream(stream, call);
  }
  Result<VersionInfo> Put(const std::string& name, ByteView data, const PutOptions& options,
                          const CallOptions& call) override {
    return client_.Put(name, data, options, call);
  }
  Result<Object> Get(const std::string& name, const GetOptions& options,
                     const CallOptions& call) override {
    return client_.Get(name, options, call);
  }
  Status Ack(const std::string& name, Version version, const std::string& group) override {
    return client_.Ack(name, version, group);
  }
  Result<std::shared_ptr<BackendSubscription>> Subscribe(const std::vector<std::string>& patterns,
                                                         const SubscribeOptions& options) override {
    Result<Subscription> subscription = client_.Subscribe(patterns, options);
    ROSTRUM_RETURN_IF_ERROR(subscription);
    return {std::make_shared<SpaceSubscription>(std::move(*subscription))};
  }

 private:
  Client client_;
};

}  // namespace

std::shared_ptr<StagingBackend> CreateSpaceBackend(Client client) {
  return std::make_shared<SpaceBackend>(std::move(client));
}

}  // namespace rostrum
