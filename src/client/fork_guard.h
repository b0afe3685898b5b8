#pragma once

#include <functional>
#include <list>
#include <mutex>

namespace rostrum::client {

// Locks `mutex` around every fork of the process, so that the child inherits the guarded state in
// a consistent form. Declare it as its owner's last member.
//
// While it holds such a mutex, a thread must not block, lock another one, or construct or destroy a
// ForkGuard.
class ForkGuard {
 public:
  // Each handler is optional, and runs with `mutex` held.
  struct Handlers {
    std::function<void()> before_fork;
    std::function<void()> in_parent;
    std::function<void()> in_child;
  };

  ForkGuard(std::mutex& mutex, Handlers handlers);
  ForkGuard(const ForkGuard&) = delete;
  ForkGuard& operator=(const ForkGuard&) = delete;
  ~ForkGuard();

 private:
  struct Registry;
  static Registry& GetRegistry();
  static void PrepareFork();
  static void FinishFork(std::function<void()> Handlers::*handler);

  std::mutex& mutex_;
  Handlers handlers_;
  std::list<ForkGuard*>::iterator position_;
};

// Leaks an object that a forked child, or an exit during a call, inherited. Its destructor could
// wait for a thread or a call that never continues.
template <typename Pointer>
void AbandonInherited(Pointer& pointer) {
  [[maybe_unused]] const auto* leaked = pointer.release();
}

}  // namespace rostrum::client
