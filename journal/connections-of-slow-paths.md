# Connections and bytes in flight on slow paths

## Question

[At full size](time-at-full-size.md), the last producers sent 55 to 100 MB/s while their machines received 200 to 250, some with under 20% of their CPU time stolen. Is that the machine's limit, or do their
transfers lose against the others? A slow path has two connections and a fast one eight, and a connection requests only 100 ms of its own rate. One machine has neither the tunnels nor their queues.
Alternate the connection count and the batch time on 50 machines, and sample the sockets.
