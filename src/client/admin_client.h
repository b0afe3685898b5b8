#pragma once

#include <cstdint>
#include <memory>

#include "base/errors.h"
#include "protocol/codec.h"
#include "protocol/message.h"
#include "rostrum/client.h"

namespace rostrum {

enum class NodeRequirement : uint8_t {
  kRunning,  // Any node that answers, whether or not the space is initialized.
  kMember,   // As for a Client: the connection fails once its node is briefly silent or cut off.
};

// Sends the requests of protocol/admin_messages.h to one node, without failover.
class AdminClient {
 public:
  // Waits for a node. `call.is_interrupted` also applies to every later call.
  static Result<std::unique_ptr<AdminClient>> Connect(
      const ConnectOptions& options, const CallOptions& call,
      NodeRequirement requirement = NodeRequirement::kRunning);
  virtual ~AdminClient() = default;

  // Waits for `request.timeout` plus a margin. Fails with kUnavailable if the node stops answering.
  template <RequestMessage Request>
  Result<typename Request::Reply> Call(const Request& request) {
    const Result<Bytes> reply = CallEncoded(Request::kType, Encode(request), request.timeout);
    ROSTRUM_RETURN_IF_ERROR(reply);
    return DecodeResult<typename Request::Reply>(*reply);
  }

  // False once the node has closed the connection or has stopped answering.
  virtual bool IsConnected() const = 0;

 private:
  virtual Result<Bytes> CallEncoded(MessageType type, Bytes payload, Duration timeout) = 0;
};

}  // namespace rostrum
