#include "client/fork_guard.h"

#include <pthread.h>

#include <utility>

#include "client/call_scope.h"

namespace rostrum::client {

struct ForkGuard::Registry {
  std::mutex mutex;
  std::list<ForkGuard*> guards;
};

ForkGuard::ForkGuard(std::mutex& mutex, Handlers handlers)
    : mutex_(mutex), handlers_(std::move(handlers)) {
  Registry& registry = GetRegistry();
  const std::lock_guard lock(registry.mutex);
  position_ = registry.guards.insert(registry.guards.end(), this);
}

ForkGuard::~ForkGuard() {
  if (IsExitingDuringCall()) return;
  Registry& registry = GetRegistry();
  const std::lock_guard lock(registry.mutex);
  registry.guards.erase(position_);
}

ForkGuard::Registry& ForkGuard::GetRegistry() {
  // Never destroyed, because the application's static objects may own clients.
  static Registry* const registry = [] {
    pthread_atfork(
        PrepareFork, [] { FinishFork(&Handlers::in_parent); },
        [] { FinishFork(&Handlers::in_child); });
    return new Registry;
  }();
  return *registry;
}

void ForkGuard::PrepareFork() {
  Registry& registry = GetRegistry();
  registry.mutex.lock();
  for (ForkGuard* guard : registry.guards) {
    guard->mutex_.lock();
    if (guard->handlers_.before_fork) guard->handlers_.before_fork();
  }
}

void ForkGuard::FinishFork(std::function<void()> Handlers::*handler) {
  Registry& registry = GetRegistry();
  for (ForkGuard* guard : registry.guards) {
    if (guard->handlers_.*handler) (guard->handlers_.*handler)();
    guard->mutex_.unlock();
  }
  registry.mutex.unlock();
}

}  // namespace rostrum::client
