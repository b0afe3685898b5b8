"""`up` keeps the previous value of --min-nodes."""

from local_space import open_local_space


def check_resume_succeeds(disk_directory, *options):
    with open_local_space(disk_directory / "job") as space:
        space.start()
        space.run("down")
        (node_directory,) = space.data_directory.glob("n3.*")
        node_directory.rename(space.data_directory / "moved")
        node_directory.touch()
        space.run("up", "--min-nodes=3")
        space.run("down")
        space.run("up", *options)


def test_up_keeps_min_nodes(disk_directory):
    check_resume_succeeds(disk_directory)
