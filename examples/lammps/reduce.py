"""Reduces snapshots to training samples, as one member of a group. Usage: reduce.py [NODE]"""

import contextlib
import sys

import numpy as np
from features import compute_features

import rostrum

client = rostrum.connect(node=sys.argv[1] if sys.argv[1:] else None)
with client.subscribe("snapshot/*", group="analysis", copy=False, complete_steps=True) as events:
    for event in events:
        if event.kind == "lost":  # It may return, so a restart tries it again.
            raise rostrum.LostError(f"version {event.version} of {event.name} is lost")
        if snapshot := event.object:
            sample = {
                "features": compute_features(snapshot.data["x"], snapshot.attrs["box_length"]),
                "energy": np.float32([snapshot.attrs["energy"]]),
            }
            # The sequence makes the put idempotent if the snapshot is delivered again.
            with contextlib.suppress(rostrum.AlreadyExistsError):
                name = event.name.replace("snapshot", "reduced")
                client.put(name, sample, step=snapshot.step, sequence=event.sequence)
        event.ack()
