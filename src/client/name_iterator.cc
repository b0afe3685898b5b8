#include <deque>
#include <mutex>

#include "client/client_impl.h"
#include "client/pattern_check.h"
#include "protocol/names.h"

namespace rostrum {

class NameIterator::Impl {
 public:
  Impl(std::shared_ptr<Client::Impl> client, std::string_view pattern)
      : client_(std::move(client)), pattern_(pattern) {}

  Result<std::optional<VersionInfo>> GetNext(const CallOptions& call) {
    std::unique_lock lock(mutex_);
    while (page_.empty() && !has_ended_) {
      const session::ListRequest request{pattern_, last_listed_name_};
      lock.unlock();
      client::CallContext context(call);
      if (request.start_after.empty() && pattern_ != "*") {
        ROSTRUM_RETURN_IF_ERROR(client::CheckPattern(*client_, pattern_, context));
      }
      Result<std::vector<VersionInfo>> page = client_->Call(request, context);
      ROSTRUM_RETURN_IF_ERROR(page);
      lock.lock();
      if (request.start_after != last_listed_name_) continue;  // Another thread added this page.
      has_ended_ = page->empty();
      if (!has_ended_) last_listed_name_ = page->back().name;
      std::ranges::move(*page, std::back_inserter(page_));
    }
    if (page_.empty()) return std::optional<VersionInfo>();
    std::optional<VersionInfo> info = std::move(page_.front());
    page_.pop_front();
    return info;
  }

 private:
  const std::shared_ptr<Client::Impl> client_;
  const std::string pattern_;
  std::mutex mutex_;
  std::deque<VersionInfo> page_;
  std::string last_listed_name_;
  bool has_ended_ = false;
  client::ForkGuard fork_guard_{mutex_, {}};
};

Result<std::optional<VersionInfo>> NameIterator::GetNext(const CallOptions& call) {
  return impl_->GetNext(call);
}

Result<NameIterator> Client::List(std::string_view pattern) {
  if (pattern != "*") ROSTRUM_RETURN_IF_ERROR(ValidatePattern(pattern));
  return NameIterator(std::make_shared<NameIterator::Impl>(impl_, pattern));
}

}  // namespace rostrum
