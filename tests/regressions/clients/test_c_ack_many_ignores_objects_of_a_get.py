"""`rostrum_ack_many` refuses an object of a get, which it cannot acknowledge."""

from client_programs import compile_native_program
from harness import make_environment, run_program

PROGRAM = r"""
#include <rostrum/c.h>
#include <stdio.h>
#include <string.h>

int main(int argc, char** argv) {
  const char* name = argv[1];
  rostrum_client* client;
  rostrum_subscription* subscription;
  rostrum_object *event, *object;
  rostrum_subscribe_options options = ROSTRUM_SUBSCRIBE_OPTIONS_INIT;
  options.group = "analysis";
  if (rostrum_connect(NULL, NULL, 60, &client) ||
      rostrum_subscribe(client, &name, 1, &options, 60, &subscription) ||
      rostrum_poll_event(subscription, 60, &event) || rostrum_get(client, name, NULL, 60, &object))
    return 1;
  rostrum_object* copy;
  if (rostrum_share_object(strcmp(argv[2], "event") == 0 ? event : object, &copy)) return 1;
  const rostrum_object* batch[] = {copy};
  puts(rostrum_ack_many(client, batch, 1, 60) == ROSTRUM_OK ? "ok" : "refused");
  return 0;
}
"""


def test_only_an_event_is_acknowledged(shared_cluster, stream, tmp_path):
    program = compile_native_program(tmp_path, "main.c", PROGRAM)
    client, name = shared_cluster.connect(), f"{stream}/0"
    client.create_stream(stream, until_consumed=["analysis"])
    client.put(name, b"data")
    for source, expected_output, expected_count in [("get", "refused", 1), ("event", "ok", 0)]:
        result = run_program(program, name, source, env=make_environment(shared_cluster.space))
        assert result.stdout.strip() == expected_output
        assert len(client.list_unacknowledged(name, "analysis").ranges) == expected_count
