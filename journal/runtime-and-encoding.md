# Coroutines over abstract I/O, and reflected structs as schemas

## Problem

The seeded simulator has to run the real commit, abort and repair logic, not a model of it. That logic
is sequential by nature (reserve, wait, commit, retry), and every step can time out or be abandoned
when a client disconnects.

## Control flow

| Option | Why not, or why |
| --- | --- |
| Pure state machines everywhere | Right for the Raft core and the shard state, and used there. For coordination, each wait becomes a state and each abandonment a transition. |
| Asio's `awaitable` | Ties the logic to Asio's clock and executor, so the simulator would have to imitate those, and every file would compile Asio. |
| Threads and blocking calls | Not deterministic, and 1,000 nodes on one machine cannot afford a thread per operation. |
| **Our own `Task<T>`, about 150 lines** | Time and randomness come from an `EventLoop` interface. Cancellation is destruction, so a closed session releases its reservations through the same destructors as a finished put. |

g++ 12.2, which Debian 12 ships, miscompiles two coroutine forms. We reproduced both in ten lines before
relying on coroutines:

- `co_await F(Aggregate{"abc", 1})` copies the aggregate bitwise. ASan reports a free of an address
  that was never allocated.
- `if (co_await F())` in a coroutine without local variables dies with an illegal instruction.

`src/base/task.h` forbids both, and `Rpc::Call` refuses a temporary request at compile time.

Symmetric transfer needs a tail call, which g++ does not guarantee. A task therefore starts inside
`await_ready`; a test awaits a million tasks that never suspend under ASan.

## Encoding

The starting design named FlatBuffers. We did not build that variant. Its generated types cannot carry
our distinct id types, `std::variant` or `Duration`, so each of about 60 messages would need a
second definition and two conversions. Zero-copy access would gain little, since object bytes above
64 KiB bypass the encoding. Boost.PFR, which we already depend on through Boost, lets the struct be the
schema. The codec is about 300 lines, bounds every length by the remaining input, and prefixes each
struct with its field count, so that appended fields keep stored data readable.

## Two ids for a put

The first sketch used one id for deduplication and for the stored object. A client that fails over to
the node that is receiving its replica would then upload into a copy that a frozen source is still
filling. With a `PutId` for the call and a new `ObjectId` for every attempt, attempts never share a
copy, and the losing attempt's copies are ordinary orphans.

## One transfer mechanism

Put, get, repair and overflow all have the *receiver* fetch chunks from a list of sources, which may
still be receiving themselves. Pushing would save a round trip on a put, but would be a second
data path to test, schedule and make fast.
