# The event loop and RPC

**Problem.** A 4 KiB hand-off crosses about eight hops and should take about 1 ms, of which a log sync takes 0.4 ms.
Eight nodes should commit 200,000 small puts a second, which is about 100,000 calls a second on each data plane. So a
call may cost tens of microseconds of latency and a few microseconds of CPU time.

## Asio or epoll

The protocol code already has its own `EventLoop` interface and coroutines, for the simulator. What remains for a
library is readiness, timers and posting. Every call starts a deadline timer, posts a callback and cancels the timer.
The epoll loop was written first, on the expectation that this pattern is expensive in Asio, and measured afterwards
with `benchmarks/rpc_benchmark.cc` (three alternating rounds, 16 cores of a heavily loaded 32-core AMD EPYC VM):

| | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| Start, post and cancel in Asio | 3,641 ns | 1,315 ns | 1,404 ns |
| The same in `EpollLoop` | 617 ns | 127 ns | 128 ns |
| 1 KiB echo calls a second, 1 in flight | 47,569 | 51,821 | 45,476 |
| The same, 256 in flight | 410,732 | 532,534 | 526,049 |

`EpollLoop` leaves its kernel timer armed when a timer is cancelled, and polls once per 16 rounds of callbacks. The
saving of 1.2 µs compares with 1.9 µs for a whole pipelined call. It is an upper bound: the cycle has one timer, and
Asio would spread its system calls over many. A complete RPC layer on Asio was not built. Asio still parses subnets.

## Choices that were reasoned, not measured

- **One write per connection and iteration.** Frames are appended to a buffer that is flushed when the loop has run
  out of callbacks. A lone call waits for no timer, and a burst shares its system calls.
- **A connection per sending loop and receiving plane**, with replies on the same one. No lock is on the path, and a
  heartbeat is never behind a snapshot. The price is more sockets, so idle ones close after 30 to 60 s.
- **`TCP_USER_TIMEOUT` of half the failure timeout.** TCP doubles its retransmission interval, so after a partition of
  30 s a link could stay silent for another 20 s. Replacing the connection bounds that at about 1 s, the interval
  between SYNs. Pings would do the same, but they tick on idle links, and cannot tell a paused process, whose kernel
  still acknowledges, from a lost route. Client sessions do not get the option, because closing one releases pins.
- **Requests wait outside the socket until the handshake ends.** A call that times out before then is known not to have
  been sent, so it fails as unavailable and not with an unknown outcome.
- **A failed write does not close a connection; the following read does.** A client may fork and exit at once. Its
  fork notice is then still unread when the node's next reply fails, and dropping it would free the child's memory.
- **The node proves the token first.** The client can then send its proof and its first request together, and it
  learns that the token is wrong without an unauthenticated error message.
