"""Derives a sample from each version of the simulation, as one member of a group."""

import contextlib
import zlib

import numpy as np

import rostrum

client = rostrum.connect()
with client.subscribe("field/*", group="analysis", complete_steps=True) as events:
    for event in events:
        assert event.kind in ("data", "rollback", "retired"), event
        if event.kind == "data":
            rank = int(event.name.removeprefix("field/"))
            cells, runs = event.object.data["cells"], event.object.data["runs"]
            sample = {
                "label": np.array([event.step, rank, runs[-1], zlib.crc32(cells)]),
                "cells": np.float32(cells[:3]),
            }
            with contextlib.suppress(rostrum.AlreadyExistsError):
                client.put(f"sample/{rank}", sample, step=event.step, sequence=event.sequence)
        event.ack()
