#include "transfer/connection_pool.h"

#include <algorithm>

#include "base/notifier.h"

namespace rostrum {
namespace {

// Eight connections to each node of a peer set of 32.
constexpr size_t kMaxConnectionCount = 256;
constexpr Duration kIdleTimeout = std::chrono::seconds(60);

}  // namespace

FileDescriptor ConnectionPool::TakeConnection(const Route& route) {
  const auto entry = std::find_if(entries_.rbegin(), entries_.rend(),
                                  [&route](const Entry& entry) { return entry.route == route; });
  if (entry == entries_.rend()) return {};
  FileDescriptor socket = std::move(entry->socket);
  entries_.erase(std::next(entry).base());
  return socket;
}

void ConnectionPool::AddConnection(const Route& route, FileDescriptor socket) {
  if (entries_.size() == kMaxConnectionCount) entries_.pop_front();
  entries_.push_back({route, std::move(socket), loop_.MakeDeadline(kIdleTimeout)});
  if (expiry_task_.GetTaskCount() == 0) expiry_task_.Spawn(ExpireConnections());
}

Task<> ConnectionPool::ExpireConnections() {
  while (!entries_.empty()) {
    co_await Sleep(loop_, loop_.GetTimeUntil(entries_.front().expiry_time));
    while (!entries_.empty() && loop_.HasPassed(entries_.front().expiry_time)) entries_.pop_front();
  }
}

}  // namespace rostrum
