# Every RPC read an empty `std::optional`

Found by the C++ tests under the sanitizers, whose builds have the standard library's assertions. The release build passed. It was never released.

**Cause.** `Rpc::RunCall` had `co_await ended.Wait(timeout ? MakeDeadline(*timeout / 2) : deadline)`. g++ 12 creates the temporaries of a `co_await` operand
before it chooses a branch, so it evaluated `*timeout` also without a value.

**Fix.** The time has a name before the `co_await`.

**Test.** Any test that makes a call, such as those of `net_test`, with `PRESET=asan`.
