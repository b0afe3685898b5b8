"""Nodes flush also after the directory above their space and data was renamed."""

import contextlib

import rostrum
from harness import find_processes, run_cli, wait_until
from local_space import kill_nodes_on_exit
from payloads import MIB, check_payload, put_payload


def check_versions_survive_rename(directory, has_data_in_project):
    project, renamed_project = directory / "project", directory / "project-2"

    def start_space(project_directory):
        data_directory = (project_directory if has_data_in_project else directory) / "data"
        options = [f"--space={project_directory}/space", f"--data-dir={data_directory}"]
        run_cli("up", "--nodes=3", "--ram=32MB", "--disk=64MB", "--failure-timeout=2s", *options)
        return rostrum.connect(project_directory / "space")

    with kill_nodes_on_exit(project / "space"), kill_nodes_on_exit(renamed_project / "space"):
        with start_space(project) as client:
            infos = [put_payload(client, f"data/{index}", 1, MIB) for index in range(6)]
        project.rename(renamed_project)
        with contextlib.suppress(AssertionError):  # The nodes may also keep running.
            wait_until(lambda: not find_processes(f"--space={project}/space"), timeout=40)
        with start_space(renamed_project) as client:
            for info in infos:
                check_payload(client, info)


def test_renaming_the_space_and_data_directories_loses_nothing(disk_directory):
    check_versions_survive_rename(disk_directory, has_data_in_project=True)
