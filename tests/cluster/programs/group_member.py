"""A member of the group "label" that prints each task that it receives as one line of JSON.

Arguments: the options of `subscribe` as JSON. A task's payload says what to do with it.
"""

import ctypes
import json
import os
import signal
import sys

import rostrum

subscription = rostrum.connect().subscribe("task/*", group="label", **json.loads(sys.argv[1]))
print("null", flush=True)
for event in subscription:
    print(json.dumps([event.name, event.delivery_count]), flush=True)
    action = bytes(event.object.data)
    if action == b"crash":
        os.kill(os.getpid(), signal.SIGKILL)
    elif action == b"hang":
        signal.pause()
    elif action == b"hold the GIL":
        ctypes.PyDLL(None).read(0, ctypes.create_string_buffer(1), 1)  # Until its input ends.
    event.ack()
