"""Puts that find out whether a space is full. A timeout alone does not show that."""

import collections
import itertools
import os
import tempfile
import time

import rostrum
from harness import TEST_DIRECTORY

# How a stall ends a put that has a short timeout.
UNDECIDED_ERRORS = rostrum.OutcomeUnknownError, rostrum.UnavailableError
MAX_UNDECIDED_SECONDS = 120

_sequences_by_name = collections.defaultdict(lambda: itertools.count(1))


def wait_for_disk():
    """Return once the filesystem of the tests has completed a write."""
    with tempfile.TemporaryFile(dir=TEST_DIRECTORY) as file:
        os.fsync(file.fileno())


def put_unless_full(client, name, data, timeout=2, **options):
    """Return the committed version, or raise BackpressureError. Only one thread may put `name`.

    An attempt that a stall has left undecided is repeated with the same `sequence`. Stalled spill
    also causes backpressure, so it counts only if it persists after the disk has responded.
    A put whose success is a test's verdict must not use this function, which tolerates a refusal.
    """
    sequence = next(_sequences_by_name[name])
    deadline = time.monotonic() + MAX_UNDECIDED_SECONDS
    had_backpressure = may_have_committed = False
    while True:
        try:
            return client.put(name, data, sequence=sequence, timeout=timeout, **options)
        except rostrum.AlreadyExistsError:
            if not may_have_committed:
                raise
            return client.stat(name)
        except rostrum.BackpressureError:
            if had_backpressure:
                raise
            had_backpressure = True
        except UNDECIDED_ERRORS as error:
            if time.monotonic() > deadline:
                raise
            had_backpressure = False
            may_have_committed |= isinstance(error, rostrum.OutcomeUnknownError)
        wait_for_disk()
