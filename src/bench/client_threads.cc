#include "bench/client_threads.h"

#include "base/errors.h"
#include "console/interrupt.h"

namespace rostrum {

void ClientThreads::Start(uint32_t node_index, Function function) {
  std::promise<void> connected;
  const std::future<void> connection = connected.get_future();
  auto run_client = [this, node_index, function = std::move(function)](std::promise<void> signal) {
    const CallOptions call{std::chrono::minutes(30),
                           [this] { return is_stopping_ || IsInterrupted(); }};
    const Status entered = network_ != nullptr ? network_->EnterHost(node_index) : Status();
    Result<Client> client =
        entered.ok() ? Client::Connect({space_.path(), GetNodeName(node_index)}) : entered;
    signal.set_value();
    ROSTRUM_RETURN_IF_ERROR(client);
    Status status = function(*client, call);
    return is_stopping_ ? Status() : status;
  };
  outcomes_.push_back(std::async(std::launch::async, std::move(run_client), std::move(connected)));
  connection.wait();
}

Status ClientThreads::Join() {
  Status first_error;
  for (std::future<Status>& outcome : std::exchange(outcomes_, {})) {
    Status status = outcome.get();
    if (first_error.ok()) first_error = std::move(status);
  }
  return first_error;
}

Status ClientThreads::Stop() {
  is_stopping_ = true;
  return Join();
}

}  // namespace rostrum
