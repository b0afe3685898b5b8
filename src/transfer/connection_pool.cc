#include "transfer/connection_pool.h"

#include <algorithm>

#include "base/notifier.h"
#include "transfer/bulk_socket.h"

namespace rostrum {
namespace {

// Eight connections to each node of a peer set of 32.
constexpr size_t kMaxConnectionCount = 256;
constexpr Duration kIdleTimeout = std::chrono::seconds(60);

}  // namespace

void ConnectionPool::Entry::EndRead() {
  if (std::exchange(has_open_read, false))
    SendBulkRequests(socket, {{{.type = BulkFrameType::kEndReads}}});
}

FileDescriptor ConnectionPool::TakeConnection(const Route& route) {
  const auto entry = std::find_if(entries_.rbegin(), entries_.rend(),
                                  [&route](const Entry& entry) { return entry.route == route; });
  if (entry == entries_.rend()) return {};
  entry->EndRead();
  FileDescriptor socket = std::move(entry->socket);
  entries_.erase(std::next(entry).base());
  return socket;
}

void ConnectionPool::AddConnection(const Route& route, FileDescriptor socket) {
  if (entries_.size() == kMaxConnectionCount) {
    entries_.front().EndRead();
    entries_.pop_front();
  }
  entries_.push_back({route, std::move(socket), loop_.MakeDeadline(kIdleTimeout)});
  if (expiry_task_.GetTaskCount() == 0) expiry_task_.Spawn(ExpireConnections());
  if (end_task_.GetTaskCount() == 0) end_task_.Spawn(EndReads());
}

// Each frame wakes a thread of the source, which would delay the reply that waits for the fetch.
Task<> ConnectionPool::EndReads() {
  co_await Sleep(loop_, Duration::zero());
  for (auto entry = entries_.rbegin(); entry != entries_.rend() && entry->has_open_read; ++entry)
    entry->EndRead();
}

Task<> ConnectionPool::ExpireConnections() {
  while (!entries_.empty()) {
    co_await Sleep(loop_, loop_.GetTimeUntil(entries_.front().expiry_time));
    while (!entries_.empty() && loop_.HasPassed(entries_.front().expiry_time)) entries_.pop_front();
  }
}

}  // namespace rostrum
