# Launching and packaging

Users have Slurm or ssh, no root, and compute nodes without a network.

## Finding a space's processes

`down` must also end dead, frozen and unreachable nodes, so a shutdown request is not enough.

| Option | Outcome |
| --- | --- |
| Signal the pid in the contact file | Rejected: the file outlives the process, and the pid can be reused. |
| Ask the node's Unix socket for its peer's pid | Rejected: the socket is invisible from another network namespace. |
| A lock on a file in the space directory | Rejected: locks are not dependable on every shared filesystem. |
| A record with pid, boot id and start time | Chosen. |

`down` sends SIGCONT first instead of killing a frozen node, because that node may hold replicas that
still need a flush.

## Remote starts

One attached ssh per host would leave 2,000 processes on the login host for a week. Instead ssh runs
`node --detach`, 64 at a time, and its exit code is that host's result. Under Slurm a daemon would be
killed with its step, so one `srun` stays. With `--kill-on-bad-exit=0` it does not exit when a task
fails, so `up` watches its output to fail at once instead of at the timeout. That depends on the
wording of srun's message; if the wording changes, the timeout still names the missing hosts.

The tests use real slurmd and sshd on hosts made of network, UTS, mount and PID namespaces, with
`KillOnBadExit=1` and `WaitTime=1`, the site settings that would end the space. They do not cover
Slurm's cgroup plugins.

## Metrics

A port on each node gives Prometheus 2,000 targets that change with every job, and an
unauthenticated listener on every host. One exporter over the status request has neither problem.

The first version used prometheus-cpp. On Debian that adds five shared libraries to every node
process, and its development package depends on a web server's package. The text format is 25 lines,
and Boost.Beast was already installed, so we removed it.

## The wheel

The wheel copies its libraries with CMake's runtime dependency set, not with auditwheel, so
`pip install git+URL` is self-contained too. Linking libstdc++ statically was a wrong guess: `ldd`
showed that the bundled toml++ and spdlog still load the shared one, which gave two C++ runtimes with
exceptions passing between them.

## What trials as a user found

- CLI11 reads `--step 000100` as octal 64, and `--version -1` as 2^64 - 1. Integers are now decimal.
- `up` accepted the options of a nested option group, and did not forward them to the nodes.
- The conda environment has the headers of glibc 2.28 and Linux 4.18, like many clusters. Four files
  used newer names.
- Installing Debian's openssh-server for a test would open port 22 on the developer's machine, so the
  Makefile only unpacks it.
- An unoptimized build crashed on the README's example, while the optimized one passed every test.
  Two modules defined `rostrum::Backlog`, and the linker merged their destructors wherever they were
  not inlined. The linter now rejects duplicate type names, and found a second pair at once.

## Runs with a frozen space directory

`benchmarks/frozen_space_directory.py` hands off 1 MB objects among 12 nodes, freezes the space directory's filesystem
for 60 s and kills a shard's leader. Three alternating runs of each release, on 32 cores with a load average of 90 to 130:

| Slowest hand-off of each run | Steady state | Frozen | Target |
| --- | --- | --- | --- |
| This release | 56, 34, 27 ms | 142, 143, 180 ms | Steady state + 1 s |
| 0.1.0 | 24, 18, 22 ms | 59.8, 59.8, 59.9 s | |
