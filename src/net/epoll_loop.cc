#include "net/epoll_loop.h"

#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "base/errors.h"
#include "base/loop_step.h"
#include "base/start_thread.h"
#include "base/tuning.h"
#include "net/descriptor_budget.h"

namespace rostrum {
namespace {

constexpr int kMaxEventsPerIteration = 256;
// Callbacks that keep posting others must not starve the sockets and timers.
constexpr int kMaxCallbackRoundsPerIteration = 16;
#ifdef NDEBUG
constexpr LoopStep::Checks kStepChecks = LoopStep::Checks::kLenient;
#else
constexpr LoopStep::Checks kStepChecks = LoopStep::Checks::kStrict;
#endif

thread_local const EpollLoop* current_loop = nullptr;
thread_local bool is_running_borrowed_loop = false;  // Inside PostOrRun, which must not nest.

uint64_t GenerateSeed() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

// sendfile has no MSG_NOSIGNAL.
void BlockSigpipe() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

EpollLoop::EpollLoop()
    : epoll_(epoll_create1(EPOLL_CLOEXEC)),
      wakeup_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      wakeup_timer_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK)),
      random_(GenerateSeed()) {}

Result<std::shared_ptr<EpollLoop>> EpollLoop::Create() {
  std::shared_ptr<EpollLoop> loop(new EpollLoop());
  for (FileDescriptor* descriptor : {&loop->epoll_, &loop->wakeup_event_, &loop->wakeup_timer_})
    ROSTRUM_RETURN_IF_ERROR(ChargeDescriptor(*descriptor, DescriptorUse::kOutgoingConnection));
  for (const int descriptor : {loop->wakeup_event_.get(), loop->wakeup_timer_.get()}) {
    // Edge-triggered, so neither has to be read. No watch has the id 0.
    epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.u64 = 0}};
    if (epoll_ctl(loop->epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
      return MakeSystemError("create the descriptors of an event loop");
    }
  }
  return loop;
}

Duration EpollLoop::GetWallTime() const {
  return std::chrono::system_clock::now().time_since_epoch();
}

void EpollLoop::Post(Callback callback) {
  if (IsCurrentThread()) {
    posted_callbacks_.push_back(std::move(callback));
    return;
  }
  {
    const std::lock_guard lock(mutex_);
    if (is_stopped_) return;
    remote_callbacks_.push_back(std::move(callback));
    if (!std::exchange(is_sleeping_, false)) return;
  }
  eventfd_write(wakeup_event_.get(), 1);
}

void EpollLoop::PostOrRun(Callback callback) {
  // With 0, each loop runs only on its own thread. That costs a wakeup per call, but a profile then
  // attributes CPU time to the right plane (journal/small-object-latency.md).
  static const bool kIsEnabled = GetTuningValue("ROSTRUM_INLINE_COMPLETIONS", 1) != 0;
  std::unique_lock run_lock(run_mutex_, std::defer_lock);
  if (kIsEnabled && !is_running_borrowed_loop && !IsCurrentThread()) {
    // While `is_sleeping_` is true, no earlier callback is waiting.
    const std::lock_guard lock(mutex_);
    if (is_sleeping_ && !is_stopped_) std::ignore = run_lock.try_lock();
  }
  if (!run_lock) return Post(std::move(callback));
  const EpollLoop* const calling_loop = std::exchange(current_loop, this);
  is_running_borrowed_loop = true;
  posted_callbacks_.push_back(std::move(callback));
  FinishIteration();
  is_running_borrowed_loop = false;
  current_loop = calling_loop;
  if (!PrepareToSleep()) eventfd_write(wakeup_event_.get(), 1);
}

TimerId EpollLoop::StartTimer(TimePoint deadline, Callback callback) {
  return timers_.AddTimer(deadline, std::move(callback));
}

void EpollLoop::CancelTimer(TimerId timer) { timers_.RemoveTimer(timer); }

void EpollLoop::ScheduleFlush(FlushStage stage, Callback callback) {
  flush_callbacks_.at(static_cast<size_t>(stage)).push_back(std::move(callback));
}

Status EpollLoop::Start(std::string thread_name) {
  name_ = std::move(thread_name);
  Result<std::thread> thread = StartThread([this] {
    pthread_setname_np(pthread_self(), name_.c_str());
    BlockSigpipe();
    current_loop = this;
    Run();
  });
  if (thread.ok()) thread_ = std::move(*thread);
  return thread.status();
}

void EpollLoop::Stop() {
  std::vector<Callback> discarded_callbacks;
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
    discarded_callbacks.swap(remote_callbacks_);
  }
  if (thread_.joinable()) {
    eventfd_write(wakeup_event_.get(), 1);
    thread_.join();
  }
  posted_callbacks_.clear();
}

bool EpollLoop::IsCurrentThread() const { return current_loop == this; }

void EpollLoop::Run() {
  std::array<epoll_event, kMaxEventsPerIteration> events{};
  // Polling after an event saves the wakeup for a prompt reply. It gains about 15% of a small
  // hand-off, and is off because it takes 2.4 times the CPU. Turn it on if cores are reserved for
  // the node (journal/small-object-latency.md).
  const std::chrono::microseconds poll_time(GetTuningValue("ROSTRUM_BUSY_POLL_MICROSECONDS", 0));
  TimePoint poll_deadline;
  std::unique_lock run_lock(run_mutex_);
  while (true) {
    const bool is_polling = poll_time.count() > 0 && GetTime() < poll_deadline;
    const bool should_sleep = !is_polling && PrepareToSleep();
    if (is_polling) std::this_thread::yield();  // A thread that this one woke may share its core.
    if (should_sleep) run_lock.unlock();
    const int event_count =
        epoll_wait(epoll_.get(), events.data(), events.size(), should_sleep ? -1 : 0);
    if (should_sleep) run_lock.lock();
    if (poll_time.count() > 0 && event_count > 0) poll_deadline = GetTime() + poll_time;
    if (!TakeRemoteCallbacks()) return;
    for (int i = 0; i < event_count; ++i) DeliverEvents(events[i].data.u64, events[i].events);
    {
      const LoopStep step(name_, kStepChecks);
      timers_.RunExpiredTimers(GetTime());
    }
    FinishIteration();
  }
}

void EpollLoop::DeliverEvents(uint64_t watch_id, uint32_t events) {
  const auto entry = watches_.find(watch_id);
  if (entry == watches_.end()) return;
  const LoopStep step(name_, kStepChecks);
  const DescriptorWatch::EventCallback on_events = entry->second->on_events_;
  on_events(events);
}

void EpollLoop::FinishIteration() {
  for (int i = 0; i < kMaxCallbackRoundsPerIteration && !posted_callbacks_.empty(); ++i) {
    RunCallbacks(posted_callbacks_);
  }
  for (std::vector<Callback>& callbacks : flush_callbacks_) RunCallbacks(callbacks);
}

bool EpollLoop::PrepareToSleep() {
  if (!posted_callbacks_.empty() || !std::ranges::all_of(flush_callbacks_, std::ranges::empty)) {
    return false;
  }
  if (const TimePoint deadline = timers_.GetNextDeadline(); deadline != kNoDeadline) {
    const TimePoint now = GetTime();
    if (deadline <= now) return false;
    // Most timers are cancelled. An early wakeup is cheaper than a system call for each of them.
    if (wakeup_time_ <= now || deadline < wakeup_time_) {
      const auto [seconds, nanoseconds] =
          std::div(Duration(deadline.time_since_epoch()).count(), std::nano::den);
      const itimerspec expiry{.it_value = {.tv_sec = seconds, .tv_nsec = nanoseconds}};
      timerfd_settime(wakeup_timer_.get(), TFD_TIMER_ABSTIME, &expiry, nullptr);
      wakeup_time_ = deadline;
    }
  }
  const std::lock_guard lock(mutex_);
  is_sleeping_ = remote_callbacks_.empty();
  return is_sleeping_;
}

bool EpollLoop::TakeRemoteCallbacks() {
  const std::lock_guard lock(mutex_);
  is_sleeping_ = false;
  std::move(remote_callbacks_.begin(), remote_callbacks_.end(),
            std::back_inserter(posted_callbacks_));
  remote_callbacks_.clear();
  return !is_stopped_;
}

void EpollLoop::RunCallbacks(std::vector<Callback>& callbacks) {
  running_callbacks_.swap(callbacks);
  for (Callback& callback : running_callbacks_) {
    const LoopStep step(name_, kStepChecks);
    std::exchange(callback, nullptr)();
  }
  running_callbacks_.clear();
}

DescriptorWatch::DescriptorWatch(EpollLoop& loop, int descriptor, uint32_t events,
                                 EventCallback on_events)
    : loop_(loop),
      descriptor_(descriptor),
      events_(events),
      id_(++loop.id_count_),
      on_events_(std::move(on_events)) {
  loop_.watches_.emplace(id_, this);
  UpdateRegistration(EPOLL_CTL_ADD);
}

DescriptorWatch::~DescriptorWatch() {
  UpdateRegistration(EPOLL_CTL_DEL);
  loop_.watches_.erase(id_);
}

void DescriptorWatch::SetEvents(uint32_t events) {
  if (std::exchange(events_, events) != events) UpdateRegistration(EPOLL_CTL_MOD);
}

void DescriptorWatch::UpdateRegistration(int operation) {
  epoll_event event{.events = events_, .data = {.u64 = id_}};
  if (is_refused_ || epoll_ctl(loop_.epoll_.get(), operation, descriptor_, &event) == 0) return;
  ROSTRUM_CHECK(operation == EPOLL_CTL_ADD && (errno == ENOMEM || errno == ENOSPC));
  is_refused_ = true;
  RecordShortage(Resource::kEpollWatches,
                 "drops connections for lack of kernel memory or fs.epoll.max_user_watches");
  if (shutdown(descriptor_, SHUT_RDWR) != 0 && errno == ENOTSOCK) return;
  loop_.Post([&loop = loop_, id = id_] { loop.DeliverEvents(id, EPOLLERR | EPOLLHUP); });
}

}  // namespace rostrum
