"""Builds minimal histories of the stream "s"."""

from history_checker import CheckOptions, Record, check_history


class History:
    """Builds calls that take 5 ns each and begin 10 ns apart, unless their fields say otherwise."""

    def __init__(self, put_count=0, **policy):
        self.records = []
        self.add("create_stream", name="s", details=policy)
        for version in range(1, put_count + 1):
            self.put(version)

    def add(self, operation, **fields):
        index = len(self.records) + 1
        defaults = {"process": operation, "id": index, "result": "ok", "name": "s/a"}
        times = {"call_ns": 10 * index, "return_ns": 10 * index + 5}
        self.records.append(Record(operation, **defaults | times | fields))
        return self.records[-1]

    def add_version(self, operation, version, **fields):
        content = {"version": version, "step": version, "size": 8, "checksum": 100 + version}
        return self.add(operation, **content | fields)

    def put(self, version, **fields):
        return self.add_version("put", version, **fields)

    def get(self, version, **fields):
        return self.add_version("get", version, **fields)

    def fail_get(self, result, **details):
        return self.add("get", result=result, details=details)

    def ack(self, version, group="g"):
        return self.add("ack", version=version, group=group)

    def subscribe(self, group="", start="earliest"):
        details = {"patterns": ["s/*"], "start": start}
        return self.add("subscribe", process="poll", name="", group=group, details=details)

    def poll(self, call, version, kind="data", **fields):
        fields |= {"subscription": call.id, "group": call.group, "kind": kind}
        return self.add_version("poll", version, **fields)

    def end(self, call):
        return self.add("poll", name="", subscription=call.id, kind="end")

    def change_stream(self, verb, result="ok", **settings):
        return self.add(f"{verb}_stream", name="s", result=result, details=settings)

    def fail_domains(self, *domains, erases="memory"):
        return self.add("fault", name="", details={"domains": domains, "erases": erases})

    def check(self, **options):
        violations = check_history(self.records, CheckOptions(**options))
        return {violation.rule for violation in violations}
