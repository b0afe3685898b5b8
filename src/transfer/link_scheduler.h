#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <tuple>
#include <vector>

#include "base/event_loop.h"
#include "base/ids.h"
#include "net/rate_estimator.h"
#include "net/traffic_class.h"
#include "transfer/transfer_tunables.h"

namespace rostrum {

// Decides which connections use one direction of a node's link, and measures it. Thread-safe.
//
// It needs no link rate. Connections that share a full link get about equal rates, so a background
// connection that is clearly faster than the foreground's takes nothing from them: they are limited
// elsewhere. The background gets another connection each time that holds, and loses one each time
// it does not. With none left, it gets a fixed share of the foreground's bytes.
class LinkScheduler : public std::enable_shared_from_this<LinkScheduler> {
  struct Entry;

 public:
  struct Request {
    TrafficClass traffic_class = TrafficClass::kForeground;
    uint64_t byte_count = 0;       // What a background connection moves before it asks again.
    uint64_t remaining_bytes = 0;  // Of the transfer. Within a class, less goes first.
    // A foreground request waits only if this is set, and only for other reads.
    std::optional<NodeId> holder;
    bool is_continuation = false;  // The last connection of a read that has begun never waits.
    bool holds_share = true;  // If false, the background does not yield to this foreground request.
  };

  // Waits for the link, and then uses it until it is destroyed.
  class Grant {
   public:
    Grant(std::shared_ptr<LinkScheduler> scheduler, std::list<Entry>::iterator entry)
        : scheduler_(std::move(scheduler)), entry_(entry) {}
    Grant(const Grant&) = delete;
    Grant& operator=(const Grant&) = delete;
    ~Grant();

    bool IsActive() const;
    void RecordProgress(uint64_t byte_count);  // Requires IsActive.

   private:
    const std::shared_ptr<LinkScheduler> scheduler_;
    const std::list<Entry>::iterator entry_;
  };

  struct Load {
    uint32_t connection_count = 0;
    uint32_t foreground_count = 0;     // Those of them that hold a share.
    double bytes_per_second = 0;       // Over the latest busy time.
    double peak_bytes_per_second = 0;  // The most that the link has lately been seen to carry.
    // The same over a longer time, which bursts and late wakeups inflate less.
    double sustained_bytes_per_second = 0;
    uint64_t total_bytes = 0;
  };

  // Only the thread-safe `GetTime` of `clock` is used. Create it with std::make_shared.
  LinkScheduler(const EventLoop& clock, const TransferTunables& tunables);

  // If the grant is not active at once, `on_active` runs later on any thread, with no lock held.
  std::unique_ptr<Grant> RequestGrant(const Request& request, std::function<void()> on_active = {});
  // The scheduler has no timer, so waiters call this periodically to get past stalled connections.
  void CheckForStall();

  Load GetLoad() const;
  // True if the foreground has used the link in the last few seconds.
  bool HasRecentForeground() const;

 private:
  // The rank of the class, the remaining bytes and the order of arrival.
  using Priority = std::tuple<int, uint64_t, uint64_t>;
  using Callbacks = std::vector<std::function<void()>>;

  struct Entry {
    Request request;
    Priority priority;
    std::function<void()> on_active;
    std::optional<TimePoint> start_time;  // Set once it is active.
    uint64_t moved_bytes = 0;
  };

  // These require `mutex_`.
  TimePoint AdvanceTime();
  void RecordProgress(Entry& entry, uint64_t byte_count);
  void RemoveEntry(std::list<Entry>::iterator entry);
  void AdjustBackgroundLimit(const Entry& entry, TimePoint now);
  bool CanStartRead(const Request& request) const;
  bool CanStartBackground(const Request& request, TimePoint now) const;
  void ActivateEntry(std::list<Entry>::iterator entry, TimePoint now);
  Callbacks ActivateWaiters(int first_rank = 0);

  const EventLoop& clock_;
  const TransferTunables tunables_;
  mutable std::mutex mutex_;
  std::list<Entry> active_entries_;
  std::list<Entry> waiting_entries_;
  std::map<Priority, std::list<Entry>::iterator> waiters_;
  uint64_t request_count_ = 0;
  uint32_t foreground_count_ = 0;
  uint32_t background_count_ = 0;  // Includes overdue repair.

  uint32_t idle_background_limit_;       // Connections while there is no foreground.
  uint32_t spare_background_limit_ = 1;  // Connections beside the foreground.
  double background_credit_bytes_ = 0;
  double overdue_credit_bytes_ = 0;

  TimePoint update_time_;
  TimePoint last_foreground_time_;
  TimePoint last_background_time_;
  uint64_t recent_foreground_bytes_ = 0;
  // The higher one counts: the first spans slow chunks, and the second follows a faster transfer.
  RateEstimator foreground_connection_rate_;
  RateEstimator recent_foreground_connection_rate_;
  RateEstimator link_rate_;
  RateEstimator long_link_rate_;
  double link_weight_ = 1;  // Of the samples of `link_rate_`.
  Duration busy_time_{};
  double peak_bytes_per_second_ = 0;
  double sustained_bytes_per_second_ = 0;
  uint64_t total_bytes_ = 0;
};

}  // namespace rostrum
