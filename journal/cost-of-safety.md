# What the safety work of 0.2 costs

Three alternating runs of `bench handoff` and `bench put-rate` on a 32-core virtual machine. Its host was busy in the first
two rounds, and more so during the runs of 0.2; the third round was quiet for both.

| | 0.1 | 0.2 |
| --- | --- | --- |
| 4 KiB hand-off, p50 in ms | 1.38, 2.07, 1.53 | 2.12, 1.69, 1.55 |
| 1 MB | 2.82, 3.07, 2.62 | 3.58, 3.05, 2.65 |
| 300 MB | 24.4, 28.4, 27.2 | 30.0, 29.4, 24.7 |
| 1 KiB puts per second | 98,109; 94,914; 83,913 | 68,936; 71,417; 83,270 |

The quiet round is level, but every put rate of 0.2 is below every one of 0.1, so a loss of up to a quarter is possible. It has
not been profiled. The candidates are the size prefixes, the timer of each request's peer watch, step counts and name reclamation.
