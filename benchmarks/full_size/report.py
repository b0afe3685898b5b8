"""Prints where the time went in one phase, from the files of all hosts."""

import argparse
import json
import lzma
import math
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from full_size.layout import PERIOD_S
from full_size.tail import report_tail

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("paths", nargs="+", type=Path)
parser.add_argument(
    "--exclude", type=int, nargs="*", default=[], help="failed nodes, whose puts are left out"
)
parser.add_argument("--bursts", type=int, default=0, help="the number of bursts that were due")
parser.add_argument(
    "--window", type=float, nargs=2, help="seconds over which to report the hosts' time"
)
arguments = parser.parse_args()
hosts = [json.loads(lzma.decompress(path.read_bytes())) for path in arguments.paths]
records = defaultdict(list)
for host in hosts:
    for record in host["records"]:
        if record.get("node") not in arguments.exclude or record["kind"] in ("got", "trained"):
            records[record["kind"]].append({**record, "host": host["host"]})


def format_quantiles(values: list[float]) -> str:
    values = sorted(values)
    return (
        " ".join(
            f"{values[min(len(values) - 1, int(len(values) * share))]:6.2f}"
            for share in (0.5, 0.9, 0.99, 1)
        )
        if values
        else " " * 27
    )


def find_first_times(kind: str) -> dict:
    first = {}
    for record in sorted(records[kind], key=lambda record: record["received"]):
        first.setdefault((record["source"], record["step"]), record)
    return first


def report_campaign() -> None:
    deliveries, trained = find_first_times("got"), find_first_times("trained")
    puts = {(put["rank"], put["step"]): put for put in records["put"] if "error" not in put}
    ranks = sorted({put["rank"] for put in records["put"]})
    print(f"{len(ranks)} producers; seconds from the due time, p50 p90 p99 max")
    titles = ["acknowledged", "delivered", "reduced, at training", "model read (duration)"]
    print("burst ", *(f"{title:27} |" for title in titles), "moved, most per consumer, last")
    for step in range(arguments.bursts or max(step for _, step in puts) + 1):
        due, keys = step * PERIOD_S, [(rank, step) for rank in ranks]
        columns = [
            [table[key][field] - due if key in table else math.inf for key in keys]
            for table, field in ((puts, "time"), (deliveries, "received"), (trained, "received"))
        ]
        models = [
            math.inf if "error" in model else model["time"] - model["begin"]
            for model in records["model"]
            if model["step"] == step
        ]
        consumers = {
            rank: deliveries[rank, step]["node"] for rank in ranks if (rank, step) in deliveries
        }
        moved_count = sum(
            deliveries.get((rank, step - 1), {"node": node})["node"] != node
            for rank, node in consumers.items()
        )
        last = keys[int(np.argmax(columns[1]))]
        print(
            f"{step:5} ",
            *(f"{format_quantiles(column)} |" for column in [*columns, models]),
            moved_count,
            max(Counter(consumers.values()).values(), default=0),
            f"{puts.get(last, {}).get('replicas')} to n{consumers.get(last[0])}",
        )
    second_hops = sum(
        f"n{deliveries[key]['node']}" not in put["replicas"]
        for key, put in puts.items()
        if key in deliveries
    )
    print(
        f"acknowledged {len(puts)}, delivered {sum(key in deliveries for key in puts)},",
        f"of which to a node without a replica {second_hops};",
        f"repeats {len(records['got']) - len(deliveries)}",
    )
    sent_mb = sum(sum(host["samples"]["sent_mb"]) for host in hosts)
    print(f"interface bytes per snapshot byte: {sent_mb / len(puts) / hosts[0]['size_mb']:.2f}")
    for name in next(iter(puts.values()))["timings"]:
        print(
            f"  put phase {name:12}",
            format_quantiles([put["timings"][name] for put in puts.values()]),
        )
    report_tail(puts, deliveries, {host["host"]: host for host in hosts})
    per_period = Counter(int(record["received"] // PERIOD_S) for record in deliveries.values())
    print(
        "GB/s delivered per period:",
        " ".join(
            f"{per_period[index] * hosts[0]['size_mb'] / PERIOD_S / 1000:.1f}"
            for index in range(max(per_period) + 1)
        ),
    )


def report_status() -> None:
    first, *_, last = records["status"]
    print(
        "GB:",
        *(
            f"{name} {(last[name] - first[name]) / 1e9:.1f};"
            for name in first
            if name.endswith("_bytes")
        ),
    )
    for sample in records["status"][::3]:
        print(
            f"  {sample['time']:6} s",
            sample["versions"],
            dict(Counter(sample["states"].values())),
            f"{sample['problem_count']} problems",
        )


def report_hosts(begin: float, end: float) -> None:
    rows = []
    for host in hosts:
        samples = {name: np.array(column) for name, column in host["samples"].items()}
        times = (
            host["first_sample_time"]
            - host["start_time"]
            + np.cumsum(samples["centiseconds"]) / 100
        )
        selected = {
            name: column[(times > begin) & (times <= end)] for name, column in samples.items()
        }
        if seconds := selected["centiseconds"].sum() / 100:
            ticks = seconds * 100 * host["core_count"]
            is_active = (selected["received_mb"] + selected["sent_mb"]) / np.maximum(
                1, selected["centiseconds"]
            ) * 100 > 20
            rows.append(
                [
                    selected[name].sum() / ticks * 100
                    for name in ("busy", "node_cpu", "rank_cpu", "steal")
                ]
                + [is_active.mean() * 100, selected["disk_ms"].sum() / seconds / 10]
                + [
                    selected[name].sum() / seconds
                    for name in ("received_mb", "sent_mb", "written_mb", "read_mb")
                ]
            )
    labels = [
        "CPU busy %",
        "  nodes %",
        "  ranks %",
        "steal %",
        "link active %",
        "disk busy %",
        "received MB/s",
        "sent MB/s",
        "written MB/s",
        "read MB/s",
    ]
    print(f"hosts from {begin} to {end} s: mean, then p50 p90 p99 max")
    for label, column in zip(labels, zip(*rows, strict=True), strict=True):
        print(f"  {label:14} {np.mean(column):7.1f}   {format_quantiles(column)}")


for step in sorted({record["step"] for record in records["limit"]}):
    times = [r.get("received", math.inf) for r in records["limit"] if r["step"] == step]
    print(f"limit, burst {step}: p50 p90 p99 max", format_quantiles(times))
if records["put"]:
    report_campaign()
if len(records["status"]) > 1:
    report_status()
for kind, field in (
    ("filled", "time"),
    ("retired", "time"),
    ("probed", "put_ms"),
    ("probed", "get_ms"),
    ("retained", "time"),
    ("read", "received"),
):
    if records[kind]:
        total = sum(record.get("count", 1) for record in records[kind])
        print(
            f"{kind}: {total}; {field}, p50 p90 p99 max",
            format_quantiles([record.get(field, math.inf) for record in records[kind]]),
        )
all_records = [record for group in records.values() for record in group]
verdicts = [record["intact"] for record in all_records if "intact" in record]
print(f"{len(hosts)} hosts; wrong payloads: {verdicts.count(False)} of {len(verdicts)}")
for (kind, error), count in Counter(
    (record["kind"], "".join(c for c in record["error"] if not c.isdigit())[:130])
    for record in all_records
    if "error" in record
).most_common(6):
    print(f"  {count} x {kind}: {error}")
nodes = [node for host in hosts for node in host.get("nodes", [])]
if nodes:
    print(
        "exited:",
        [node for node in nodes if node.get("exited")][:3],
        *(
            f"; {name} {format_quantiles([node[name] for node in nodes if name in node])}"
            for name in ("heap_kb", "descriptor_count", "log_line_count")
        ),
    )
if arguments.window:
    report_hosts(*arguments.window)
