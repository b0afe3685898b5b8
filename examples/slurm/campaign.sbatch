#!/bin/bash
# Runs a stage on a Rostrum space, and restarts it from the last complete step after a failure.
# Usage: sbatch --nodes=N campaign.sbatch RANK_COUNT PROGRAM [ARGUMENT...]
# Leave a spare host, so that RANK_COUNT tasks still fit after a host has failed.
#SBATCH --no-kill
#SBATCH --exclusive
set -euo pipefail
stage=(rostrum run --stream snapshot --name-count "$1" --
  srun --ntasks="$1" --kill-on-bad-exit "${@:2}")

export ROSTRUM_SPACE=$PWD/space-$SLURM_JOB_ID
# shellcheck disable=SC2086
rostrum up --slurm ${UP_OPTIONS:-}
trap 'rostrum down' EXIT
rostrum stream create snapshot --keep-steps 2

# The standby takes over if this host dies. It needs the job's variables, not those of its step.
run_standby() {
  unset "${!SLURM_@}"
  eval "$JOB_VARIABLES"
  trap : USR1 USR2
  "$@" && sleep 15m && scancel "$SLURM_JOB_ID"  # Ends a job that has lost this script.
}
export -f run_standby
JOB_VARIABLES=$(declare -p "${!SLURM_@}") srun --overlap --nodes=1 --ntasks=1 \
  --exclude="$SLURMD_NODENAME" --output=standby-%j-%t.out bash -c 'run_standby "$@"' - "${stage[@]}" &
"${stage[@]}"
