# A thousand clients starved their nodes on two cores

`test_a_thousand_clients_share_nodes_with_a_soft_limit_of_1024_files` usually takes 10 s on two cores. It reached its 300 s timeout once, when other
processes shared those cores. The nodes' logs showed elections for five minutes, up to term 73. It reproduces on one core.

A client that waits in a call wakes every 50 ms and pings every 100 ms, so a thousand use most of a core. Once they are all runnable, each thread of a
node gets a thousandth of the CPU time: `perf` showed 72% in the clients' calls, 23% in their reconnecting threads, and 3% in the three nodes. The nodes then
miss their timeouts, the clients fail over, and that keeps the cores busy.

Each row is on one core, shared with other work:

| Change | Result |
| --- | --- |
| None | Not finished after 70 s |
| The client finds its node's session thread in `/proc` once per connection, and not at each check | Not finished after 50 s. The scans had been about a third of the profile, but each reconnection repeats one, and the wake-ups remain. Reverted. |
| The clients and their parent have a niceness of 19 | 58 s, and not finished after 60 s; 40 and 55 s together with the previous row |
| Only the clients have a niceness of 19 | 22, 24 and 26 s |

The test is about file descriptors, so it now lowers the priority of the clients, with the same counts, timeouts and assertions. The product is unchanged:
hundreds of waiting clients per core can still starve a node on their host, which [the limits](../../docs/limits.md) state. A fix would need a waiting call that does not wake periodically, and it
does so to check for signals and for a silent node.
