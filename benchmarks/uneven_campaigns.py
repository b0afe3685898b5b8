#!/usr/bin/env python3
"""Runs `rostrum bench campaign` on uneven networks and past slow parts, and prints a line for each.

It needs root. A line has the last hand-off of the first burst and its second transfers, the worst
hand-off from the sixth burst on beside its limit, the network bytes per delivered byte, and the
seconds until `status` named the faulty node.
"""

import argparse
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

COMMON = "--racks 4 --period 1s --periods 16 --fault-period 7 --ram 60MB --progress-timeout 30s"
# The consumers' links are 80% busy.
LINKS = (
    "--nodes 33 --simulation-ranks 24 --analysis-ranks 6 --link-rate 12.5MB"
    " --reduced-size 10kB --model-size 10kB"
)
EVEN = f"{LINKS} --snapshot-size 2.5MB"
# The members are 84% busy.
MEMBERS = (
    "--nodes 8 --simulation-ranks 60 --analysis-ranks 20 --training-ranks 0"
    " --snapshot-size 100kB --compute-time 280ms"
)
CASES = {
    "even": EVEN,
    "uneven-links": f"{EVEN} --link-spread 0.5",
    "zones": f"{LINKS} --snapshot-size 2.8MB --zone-rate 12.5MB",
    "slow-paths": f"{EVEN} --slow-paths 0.15",
    "cut-paths": f"{EVEN} --cut-paths 0.05",
    "slow-link": f"{EVEN} --fault slow-link",
    "lossy-link": f"{EVEN} --fault lossy-link",
    "small-packets": f"{EVEN} --fault small-packets",
    "cut-from-leader": f"{EVEN} --fault cut-from-leader",
    "throttled-node": f"{EVEN} --fault throttled-node",
    "frozen-member": f"{EVEN} --fault frozen-member",
    "kill-member": f"{MEMBERS} --fault kill-member",
    "leaving-member": f"{MEMBERS} --fault leaving-member",
    "slow-member": f"{MEMBERS} --fault slow-member --slowdown 1.4",
}


def run_case(executable: str, case: str) -> str:
    command = [executable, "bench", "campaign", "--json", *f"{COMMON} {CASES[case]}".split()]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        return f"{case} failed: {result.stderr.strip()[-90:]}"
    report = json.loads(result.stdout)
    first, *_, last = bursts = report["phases"]["bursts"]
    worst = max(float(burst["delivered"]["max"]) for burst in bursts[5:])
    return (
        f"{case} first {float(first['delivered']['max']):.2f} ({first['second_transfer_count']})"
        f" worst {worst:.2f} limit {last['limit']['max']:.2f}"
        f" bytes {report['network_bytes_per_delivered_byte']:.2f}"
        f" named {float(report.get('diagnosis_seconds', 'nan')):.1f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    parser.add_argument("--executable", default="rostrum")
    parser.add_argument("--jobs", type=int, default=1, help="cases to run at once")
    arguments = parser.parse_args()
    with ThreadPoolExecutor(arguments.jobs) as pool:
        for line in pool.map(lambda case: run_case(arguments.executable, case), arguments.cases):
            print(line, flush=True)


if __name__ == "__main__":
    main()
