#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "client/client_impl.h"
#include "client/steps/step_layout.h"
#include "protocol/step_session_messages.h"
#include "rostrum/step.h"

namespace rostrum {

class Step::Impl {
 public:
  using Acknowledger =
      std::function<Status(const session::StepReply&, const LostNames&, client::CallContext&)>;

  // It reads the headers at once if that is possible, so that they outlast the step's retirement.
  // `acknowledge` is null without a group.
  static Step CreateStep(std::shared_ptr<Client::Impl> client, std::string_view stream,
                         session::StepReply reply, Acknowledger acknowledge,
                         client::CallContext& call);

  Impl(std::shared_ptr<Client::Impl> client, std::string_view stream, session::StepReply reply,
       Acknowledger acknowledge);

  static Impl& GetImpl(Step& step) { return *step.impl_; }
  // `code` is the result of a read of the step's version of `name`.
  void RecordReadResult(std::string_view name, ErrorCode code);

 private:
  friend class Step;

  // The result is valid while this object exists.
  Result<const client::StepLayout*> LoadLayout(client::CallContext& call);
  Result<const client::ArrayLayout*> FindArray(const client::StepLayout& layout,
                                               std::string_view array) const;
  Result<client::ArrayLayout> FindBlock(const client::StepLayout& layout, std::string_view array,
                                        uint64_t block_index) const;
  Result<std::vector<Object>> ReadArrays(std::span<const ArrayRead> reads,
                                         client::CallContext& call);

  const std::shared_ptr<Client::Impl> client_;
  const std::string stream_;
  const session::StepReply reply_;  // Its entries are in the natural order of their names.
  const Acknowledger acknowledge_;
  std::vector<VersionInfo> versions_;
  std::mutex mutex_;
  LostNames lost_names_;  // An ack must not retire their versions, also if those have returned.
  std::unique_ptr<const client::StepLayout> layout_;  // It is set once.
  client::ForkGuard fork_guard_{mutex_, {}};
};

namespace client {

// Fails with kInvalidArgument. Returns 0 for no `name_count`.
Result<uint64_t> ValidateStepSource(std::string_view stream, std::optional<uint64_t> name_count);

}  // namespace client
}  // namespace rostrum
