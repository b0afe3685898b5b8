# A stalled download in a subscription

**Problem.** A TCP subscriber downloaded events in one queue, so a silent holder delayed every name.

Median time of `poll` for 200 kB objects, in three alternating runs on a loaded machine, with the new code at `-O1`:

| Design | Before | After |
| --- | --- | --- |
| Every download on a thread of its own | 153 to 277 µs | 577 to 824 µs |
| On the polling thread if a connection is open; in the background after 50 ms without a byte | 113 to 152 µs | 147 to 170 µs |

I had guessed 50 µs for the thread. The second design is kept. Connecting cannot be interrupted, so a
holder's first download still runs in the background.
