"""Prints what the stages have left in the space, as JSON."""

import json
import zlib

import rostrum

client = rostrum.connect()


def read_latest_states(stream):
    names = sorted(info.name for info in client.list(f"{stream}/*"))
    return [{key: array.tolist() for key, array in client.get(name).data.items()} for name in names]


def read_versions(stream, group=None):
    with client.subscribe(f"{stream}/*", group=group) as events:
        for event in events:
            assert event.kind == "data", event
            yield event.object


results = {stream: read_latest_states(stream) for stream in ("field", "reference", "model")}
results["reference_checksums"] = [
    [version.step, int(version.name.removeprefix("reference/")), zlib.crc32(version.data["cells"])]
    for version in read_versions("reference")
]
for key, group in [("labels", None), ("unacknowledged_labels", "training")]:
    results[key] = [version.data["label"].tolist() for version in read_versions("sample", group)]
print(json.dumps(results))
