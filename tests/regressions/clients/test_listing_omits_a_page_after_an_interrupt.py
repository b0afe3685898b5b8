"""`list` and `list_versions` continue at the same version after a signal handler's exception."""

import pytest

from client_programs import run_script

VERSION_COUNT = 3000

SCRIPT = """
    import json, signal, sys
    import rostrum

    arguments = json.loads(sys.argv[1])
    client = rostrum.connect(node="n0")
    for index in range(arguments["version_count"]):
        client.put_async(f"{arguments['stream']}/{index}", b"", attrs={"index": index})
    client.flush()

    def interrupt_library(_, frame):
        if frame.f_globals is not globals():
            raise KeyboardInterrupt

    signal.signal(signal.SIGALRM, interrupt_library)
    listing = getattr(client, arguments["call"])(arguments["stream"] + "/*")
    infos = []
    for attempt in range(100):
        signal.setitimer(signal.ITIMER_REAL, 0.0002 * (attempt + 1) if attempt < 99 else 0)
        try:
            infos.extend(listing)
        except KeyboardInterrupt:
            pass
    print(json.dumps(sorted(info.attrs["index"] for info in infos)))
"""


@pytest.mark.parametrize("call", ["list", "list_versions"])
def test_listing_continues_at_the_same_version(shared_cluster, stream, call):
    indexes = run_script(
        shared_cluster, SCRIPT, stream=stream, version_count=VERSION_COUNT, call=call
    )
    assert indexes == list(range(VERSION_COUNT))
