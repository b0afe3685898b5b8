#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <memory>
#include <mutex>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "base/event_loop.h"
#include "base/file_descriptor.h"
#include "net/timer_queue.h"
#include "rostrum/status.h"

namespace rostrum {

class DescriptorWatch;

// The kinds of output, in the order in which an iteration flushes them.
enum class FlushStage : uint8_t {
  kReplies,     // A reply ends a wait.
  kRequests,    // Beside a reply, they are mostly cleanup, or the next long poll.
  kOtherLoops,  // The flush may run another loop's iteration, for which no socket should wait.
};

// An EventLoop on its own thread and the real clock. One iteration handles the ready descriptors,
// the expired timers, the posted callbacks and then the flush callbacks. Before Start and after
// Stop, the thread that owns the loop may call every method.
class EpollLoop : public EventLoop, public std::enable_shared_from_this<EpollLoop> {
 public:
  static Result<std::shared_ptr<EpollLoop>> Create();
  ~EpollLoop() override { Stop(); }

  TimePoint GetTime() const override { return Clock::now(); }
  Duration GetWallTime() const override;
  uint64_t GenerateRandom() override { return random_(); }
  void Post(Callback callback) override;
  void PostOrRun(Callback callback) override;
  TimerId StartTimer(TimePoint deadline, Callback callback) override;
  void CancelTimer(TimerId timer) override;

  // Runs `callback` at the end of this iteration, so that one write carries all of its output.
  void ScheduleFlush(FlushStage stage, Callback callback);

  // Fails with kUnavailable if the thread cannot start.
  Status Start(std::string thread_name);
  // Joins the thread. Discards the callbacks that were posted, or will be.
  void Stop();
  // True inside the callbacks of this loop.
  bool IsCurrentThread() const;

 private:
  friend class DescriptorWatch;

  EpollLoop();

  void Run();
  // Returns whether the loop has nothing to do until a descriptor is ready.
  bool PrepareToSleep();
  // Returns false once Stop has been called.
  bool TakeRemoteCallbacks();
  void DeliverEvents(uint64_t watch_id, uint32_t events);
  void FinishIteration();
  void RunCallbacks(std::vector<Callback>& callbacks);

  FileDescriptor epoll_;
  FileDescriptor wakeup_event_;
  FileDescriptor wakeup_timer_;
  TimePoint wakeup_time_ = kNoDeadline;
  std::mt19937_64 random_;

  // Held by the thread that runs callbacks. The loop's own thread releases it only to sleep.
  std::mutex run_mutex_;
  uint64_t id_count_ = 0;
  boost::unordered_flat_map<uint64_t, DescriptorWatch*> watches_;
  TimerQueue timers_;
  std::vector<Callback> posted_callbacks_;
  std::array<std::vector<Callback>, 3> flush_callbacks_;  // By FlushStage.
  std::vector<Callback> running_callbacks_;

  std::mutex mutex_;  // Guards the next three members.
  std::vector<Callback> remote_callbacks_;
  bool is_sleeping_ = false;
  bool is_stopped_ = false;

  std::string name_;
  std::thread thread_;
};

// Reports a descriptor's epoll events to a callback. Destroy it before the descriptor is closed.
// A socket that the kernel refuses to watch is shut down, and reports an error.
class DescriptorWatch {
 public:
  // It may destroy the watch.
  using EventCallback = std::function<void(uint32_t events)>;

  DescriptorWatch(EpollLoop& loop, int descriptor, uint32_t events, EventCallback on_events);
  DescriptorWatch(const DescriptorWatch&) = delete;
  DescriptorWatch& operator=(const DescriptorWatch&) = delete;
  ~DescriptorWatch();

  void SetEvents(uint32_t events);

 private:
  friend class EpollLoop;

  void UpdateRegistration(int operation);

  EpollLoop& loop_;
  int descriptor_;
  uint32_t events_;
  uint64_t id_;
  EventCallback on_events_;
  bool is_refused_ = false;
};

}  // namespace rostrum
