"""A client process that a test stops during a call. Usage: SPACE NODE HISTORY_DIRECTORY MODE STEP

The mode "put" puts STEP once. The other modes read the latest version until they are killed.
"""

import sys
from pathlib import Path

import rostrum
from recording_client import LARGE_NAME, LARGE_SIZE, HistoryWriter, RecordingClient

READ_MODES = ["copy", "view", "out", "tcp", "subscription"]


def main(space, node, history_directory, mode, step):
    history = HistoryWriter(Path(history_directory), f"{mode}-{step}")
    client = RecordingClient(
        rostrum.connect(space, node, shared_memory=mode != "tcp"), history, 120
    )
    if mode == "put":
        client.put(LARGE_NAME, int(step))
        return
    while mode == "subscription":
        subscription = client.subscribe([LARGE_NAME], copy=False)
        with subscription["handle"]:
            while client.poll(subscription, timeout=120)["kind"] != "data":
                pass
    out = bytearray(LARGE_SIZE) if mode == "out" else None
    while True:
        client.get(LARGE_NAME, copy=mode != "view", out=out)


if __name__ == "__main__":
    main(*sys.argv[1:])
