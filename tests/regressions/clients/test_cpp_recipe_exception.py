"""A C++ worker continues after an exception whose type is not derived from std::exception."""

import rostrum
from client_programs import compile_native_program
from harness import make_environment, spawn_process

SOURCE = """
#include <rostrum/client.h>

#include <semaphore>

struct SolverError {};

std::counting_semaphore<> started_tasks(0);

int main() {
  auto client = rostrum::Client::Connect({.node = "n1"});
  const auto run_recipe = [](const rostrum::RecipeTask&, const auto&) -> rostrum::Status {
    started_tasks.release();
    throw SolverError();
  };
  if (!client.ok() || !client->RegisterRecipe("copy", run_recipe).ok()) return 1;
  // A worker gets its second task only after it has reported the result of the first.
  started_tasks.acquire();
  started_tasks.acquire();
  client->Close();
}
"""


def test_worker_continues_after_a_nonstandard_exception(start_cluster, tmp_path):
    program = compile_native_program(tmp_path, "main.cc", SOURCE)
    cluster = start_cluster(3, rack_count=3)
    client = cluster.connect("n0")
    client.put("input", b"seed")
    worker = spawn_process([program], env=make_environment(cluster.space))

    def put_and_check_exit():
        client.put(
            "output", b"seed", lineage=rostrum.Lineage("copy", [("input", 1)], single_replica=True)
        )
        return worker.poll() is not None

    try:
        cluster.wait_until(put_and_check_exit)
    finally:
        worker.kill()
    assert worker.wait() == 0
