#!/bin/sh
# Runs the campaign on 8 local nodes through a stall and a node failure.
# Usage: demo.sh EXECUTABLE [further options of `rostrum bench campaign`]
set -eu

executable=$1
shift

core_count=$(nproc)
memory_gb=$(awk '/MemAvailable/ { print int($2 * 1024 / 1e9) }' /proc/meminfo)
disk_gb=$(df --block-size=1GB --output=avail /var/tmp | tail -n 1 | tr -d ' ')

has_resources() {
  [ "$core_count" -ge "$1" ] && [ "$memory_gb" -ge "$2" ] && [ "$disk_gb" -ge "$3" ]
}

# The stall queues five bursts, and an arena holds three.
if has_resources 16 40 40; then
  rank_count=8 ram=2GB
elif has_resources 4 14 20; then
  rank_count=4 ram=1GB
elif has_resources 1 11 10; then
  rank_count=2 ram=1GB
else
  echo "The demo needs 11 GB of available memory and 10 GB in /var/tmp;" \
    "this machine has $memory_gb GB and $disk_gb GB." >&2
  exit 1
fi

cat <<TEXT
Starting 8 nodes in 4 racks, with $ram of RAM each.
$rank_count simulation ranks each put a 300 MB snapshot every 5 s, for $rank_count analysis ranks and 1 training rank.
At 15 s, analysis stalls for 20 s, so snapshots spill to disk and are read back.
At 50 s, a node is killed mid-transfer, and its ranks resume on other nodes.

TEXT

"$executable" bench campaign --nodes 8 --racks 4 --ram "$ram" --disk 6GB \
  --simulation-ranks "$rank_count" --analysis-ranks "$rank_count" --training-ranks 1 \
  --snapshot-size 300MB --period 5s --periods 14 \
  --stall analysis --stall-period 4 --stall-duration 20s --fault kill-node --fault-period 11 "$@"

printf '\nEvery acknowledged version reached its consumer, verified byte by byte.\n'
