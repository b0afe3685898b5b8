# Baseline

The tag `baseline` is commit `119d3d7f17445f32e6daecc9aeec360693763cd0`, the first that runs the campaign end to
end on a replicated space. Later speed claims are ratios against it in alternating runs.

We measured on 16 cores of a 32-core AMD EPYC VM while compilers kept its load average near 70, so
the absolute times are high. Only the ratios within a row mean anything.

## One 300 MB hand-off

```sh
rostrum bench handoff --nodes 4 --periods 12
```

The target was 1.5 times a one-stream pipeline that only copies, checksums, sends, receives and
checksums over loopback TCP. We ran that pipeline immediately before each benchmark.

| Run | Pipeline, median | Hand-off p50 | Hand-off max | p50 / pipeline |
| --- | --- | --- | --- | --- |
| 1 | 168 ms | 116 ms | 148 ms | 0.69 |
| 2 | 148 ms | 133 ms | 186 ms | 0.90 |
| 3 | 171 ms | 92 ms | 133 ms | 0.54 |

The baseline beats the pipeline because it already uses four streams. The producer's copy and the
consumer's verification each still run on one thread.

## The campaign through a silent failure

```sh
rostrum bench campaign --fault silent-node --period 2s --periods 12
```

8 nodes in 4 racks, 6 simulation ranks with 300 MB snapshots, one run:

| Figure | Result |
| --- | --- |
| Steady-state hand-off | p50 322 ms, max 472 ms |
| Worst hand-off through the failure | 802 ms, which is steady state + 0.33 s |
| Producer blocking, steady state | p50 265 ms, max 338 ms |
| Time to restore protection | 4.05 s |
| CPU-seconds per delivered GB | 0.885 |
| Network bytes per delivered byte | 1.23 |
| Lost, corrupt or undelivered versions | 0 |

## The one bug that bring-up found

With `keep_last=1` and four nodes polling for the latest version, 7 of 60 test runs hung for the
whole timeout. Both holders of a superseded version had dropped it between a local reader's lookup and
its read. Each then created an empty cache copy and fetched from the other, and a source that is
waiting for its own chunks sends keepalives, so neither gave up. Letting incomplete copies serve chunks
makes cycles possible even without a broadcast.
