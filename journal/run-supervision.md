# `rostrum run` and its standby

## The problem

The example script restarted a stage when `srun` returned, which after a silent crash took Slurm about
eight minutes. It now takes 4.5 to 6.7 s in 40 runs on a loaded machine: about 4.4 s to declare the node
dead, and 1 s to end the command.

## The standby

| Option | Verdict |
| --- | --- |
| Watch the node of the first process's host | Misses a killed or paused process, and a login host without a node. |
| A heartbeat object in the space | Backpressure would stop it, and exports would carry it. |
| A heartbeat in the memory of the controller's leader | Chosen. It only times the takeover; the compare-and-swap of `begin_run` elects the owner. |

Only the last was built.

## Which deaths matter

Most hosts run no rank, and versions do not record their producer. Each node remembers the names that
local clients have put in the current run. After a death, the supervisor asks the live nodes once. If
they do not cover every name, it restarts the stage. Missing knowledge thus causes a restart and never
a hang.

## What failed

- Killing the command's process group left the local ranks of `mpirun`, which have groups of their own.
  The command now has a session.
- Options inserted into an `srun` command missed the `srun` that `mpirun` calls, whose step outlived
  the batch host. A wrapper in `$PATH` covers both, and scripts.
- The standby inherited the variables of its one-task step, and `mpirun` found no free slot. The
  example restores those of the job.
- Open MPI 4.1 does not expand `-x 'ROSTRUM_*'`.

## Runs of a stage's restart

The time from the silent crash of a host to the first acknowledged put of the next run, including the
start of the Python ranks. Slurm 22.05 has its default timeouts, and runs `campaign.sbatch` on four
hosts that are namespaces of one 32-core machine. The build used `-O1`, and other work kept the load
average above 60. Each cell is the range of 10 runs.

| Launcher | A rank's host crashes | The batch host crashes, and the standby takes over |
| --- | --- | --- |
| `srun` | 5.5 to 6.3 s | 4.5 to 6.0 s |
| `mpirun` | 6.0 to 6.7 s | 4.9 to 6.0 s |

```sh
.venv/bin/pytest --repeat=10 -s tests/cluster/test_run_under_slurm.py -k silent_crash
```
