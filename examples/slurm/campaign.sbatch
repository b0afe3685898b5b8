#!/bin/bash
# Runs a stage on a Rostrum space, and restarts it from the last complete step after a failure.
# Usage: sbatch --nodes=N campaign.sbatch RANK_COUNT PROGRAM [ARGUMENT...]
# Leave a spare host, so that RANK_COUNT tasks still fit after a host has failed.
#SBATCH --no-kill
#SBATCH --exclusive
set -euo pipefail
rank_count=$1
shift

export ROSTRUM_SPACE=$PWD/space-$SLURM_JOB_ID
# shellcheck disable=SC2086
rostrum up --slurm ${UP_OPTIONS:-}
trap 'rostrum down' EXIT
rostrum stream create snapshot --keep-last 3

for attempt in 1 2 3 4 5; do
  # Exit code 3 means that no step is complete. Any other error ends the job.
  step=$(rostrum find-complete-step 'snapshot/*' --name-count "$rank_count") ||
    { (($? == 3)) || exit 1; step=0; }
  rostrum retire 'snapshot/*' --after-step "$step"
  echo "Attempt $attempt starts after step $step."

  # Slurm's variables still count the hosts that have failed.
  host_count=$(rostrum up --slurm --list-hosts | wc -l)
  if START_STEP=$step srun --nodes="$host_count" --ntasks="$rank_count" --kill-on-bad-exit "$@"; then
    exit 0
  fi
done
exit 1
