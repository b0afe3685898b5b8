// The entry points that get, acknowledge, list and retire many versions.
#include <algorithm>
#include <deque>
#include <mutex>

#include "c_api/calls.h"

namespace rostrum::c_api {

// Returns the pages of a VersionIterator one version at a time. Thread-safe.
class VersionCursor {
 public:
  explicit VersionCursor(VersionIterator pages) : pages_(std::move(pages)) {}

  std::optional<VersionInfo> GetNext(const CallOptions& call) {
    std::unique_lock lock(mutex_);
    if (versions_.empty()) {
      lock.unlock();
      std::vector<VersionInfo> page = Unwrap(pages_.GetNextPage(call));
      lock.lock();
      std::ranges::move(page, std::back_inserter(versions_));
    }
    if (versions_.empty()) return std::nullopt;
    VersionInfo info = std::move(versions_.front());
    versions_.pop_front();
    return info;
  }

 private:
  VersionIterator pages_;
  std::mutex mutex_;
  std::deque<VersionInfo> versions_;
  client::ForkGuard fork_guard_{mutex_, {}};
};

}  // namespace rostrum::c_api

struct rostrum_version_iterator
    : rostrum::c_api::OpaqueHandle<std::unique_ptr<rostrum::c_api::VersionCursor>> {};

namespace rostrum::c_api {
extern "C" {
#pragma GCC visibility push(default)

rostrum_status rostrum_get_many(rostrum_client* client, const rostrum_key* keys, uint64_t key_count,
                                const rostrum_get_options* options, double timeout,
                                rostrum_object** objects, rostrum_status* statuses) {
  return RunCall([&] {
    if (key_count > 0) REQUIRE(objects);
    std::vector<VersionKey> version_keys;
    for (const rostrum_key& key : ToSpan("keys", keys, key_count)) {
      version_keys.push_back({RequirePointer("a name in keys", key.name),
                              {.version = ToOptional<Version>("a version in keys", key.version)}});
    }
    const std::vector<Result<Object>> results = Unwrap(REQUIRE(client)->GetMany(
        version_keys, {.copy = ToGetOptions(options).copy}, ToCallOptions(timeout)));
    const auto failure = std::ranges::find(results, false, &Result<Object>::ok);
    if (failure != results.end()) {
      if (statuses == nullptr) Unwrap(failure->status());
      rostrum_set_error_message(failure->status().message().c_str());
    }
    for (size_t index = 0; index < results.size(); ++index) {
      objects[index] = results[index].ok() ? CreateObject(*results[index]) : nullptr;
      if (statuses != nullptr) statuses[index] = static_cast<rostrum_status>(results[index].code());
    }
  });
}

rostrum_status rostrum_ack_many(rostrum_client* client, const rostrum_object* const* events,
                                uint64_t event_count, double timeout) {
  return RunCall([&] {
    std::vector<Event> owned_events;
    for (const rostrum_object* event : ToSpan("events", events, event_count)) {
      const auto* owned = static_cast<const OwnedObject*>(REQUIRE(event));
      if (!owned->is_from_subscription()) {
        throw CallError(
            MakeError(ErrorCode::kInvalidArgument,
                      "events has version {} of {:?}, which is no subscription's event; "
                      "acknowledge it with ack and a group",
                      owned->version, owned->event().name));
      }
      owned_events.push_back(owned->event());
    }
    Unwrap(REQUIRE(client)->AckMany(owned_events, ToCallOptions(timeout)));
  });
}

rostrum_status rostrum_list_versions(rostrum_client* client, const char* pattern,
                                     rostrum_version_iterator** iterator) {
  return RunCall([&] {
    REQUIRE(iterator);
    *iterator = CreateHandle<rostrum_version_iterator>(
        std::make_unique<VersionCursor>(Unwrap(REQUIRE(client)->ListVersions(REQUIRE(pattern)))));
  });
}

rostrum_status rostrum_get_next_version(rostrum_version_iterator* iterator, double timeout,
                                        rostrum_object** object) {
  return RunCall([&] {
    REQUIRE(object);
    const std::optional<VersionInfo> info = (*REQUIRE(iterator))->GetNext(ToCallOptions(timeout));
    *object = info ? CreateObject(Object{*info}) : nullptr;
  });
}

void rostrum_free_version_iterator(rostrum_version_iterator* iterator) { RemoveHandle(iterator); }

rostrum_status rostrum_retire_all(rostrum_client* client, const char* pattern, double timeout,
                                  int64_t* retired_count) {
  return RunCall([&] {
    const uint64_t count =
        Unwrap(REQUIRE(client)->RetireAll(REQUIRE(pattern), ToCallOptions(timeout)));
    if (retired_count != nullptr) *retired_count = static_cast<int64_t>(count);
  });
}

#pragma GCC visibility pop
}  // extern "C"
}  // namespace rostrum::c_api
