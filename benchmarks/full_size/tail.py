"""Explains the slowest hand-offs of a campaign: which stage took the time, and on which hosts."""

import numpy as np

from full_size.layout import PERIOD_S

TAIL_SHARE = 0.01
SLOW_HOST_STEAL_PERCENT = 40


def compute_steal_percent(host: dict, begin: float, end: float) -> float:
    """Return the share of the host's CPU time that other tenants took in that interval."""
    centiseconds, steal = (np.array(host["samples"][name]) for name in ("centiseconds", "steal"))
    times = host["first_sample_time"] - host["start_time"] + np.cumsum(centiseconds) / 100
    selected = (times > begin) & (times <= end + 0.5)
    return 100 * steal[selected].sum() / max(1, centiseconds[selected].sum() * host["core_count"])


def describe_handoff(put: dict, delivery: dict, hosts: dict[int, dict]) -> dict:
    due_time, end_time = put["step"] * PERIOD_S, delivery["received"]
    return {
        "total": end_time - due_time,
        "previous put": put["begin"] - due_time,
        "put": put["time"] - put["begin"],
        "after the put": end_time - put["time"],
        "producer steal": compute_steal_percent(hosts[put["host"]], due_time, end_time),
        "consumer steal": compute_steal_percent(hosts[delivery["host"]], due_time, end_time),
        "second transfer": f"n{delivery['node']}" not in put["replicas"],
        "producer host": put["host"],
        "consumer host": delivery["host"],
    }


def report_tail(puts: dict, deliveries: dict, hosts: dict[int, dict]) -> None:
    handoffs = sorted(
        (
            describe_handoff(put, deliveries[key], hosts)
            for key, put in puts.items()
            if key in deliveries
        ),
        key=lambda handoff: -handoff["total"],
    )
    for share in (1, 10 * TAIL_SHARE, TAIL_SHARE):
        group = handoffs[: max(1, int(len(handoffs) * share))]
        columns = {name: np.array([handoff[name] for handoff in group]) for name in group[0]}
        print(
            f"slowest {len(group)}, mean seconds:",
            *(
                f"{name} {columns[name].mean():.2f};"
                for name in ("total", "previous put", "put", "after the put")
            ),
            f"second transfers {columns['second transfer'].sum()};",
            *(
                f"{role}s on {len(set(columns[f'{role} host']))} hosts,"
                f" {(columns[f'{role} steal'] >= SLOW_HOST_STEAL_PERCENT).sum()} on a slow one;"
                for role in ("producer", "consumer")
            ),
        )
