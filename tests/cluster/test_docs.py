"""Runs the manual's snippets, except those that follow the comment <!-- not run -->."""

import re

import pytest

from harness import SOURCE_DIRECTORY, make_environment, run_cli, run_program

CODE_BLOCK = re.compile(
    r"(?<!<!-- not run -->\n)^```(sh|python)\n(.*?)^```", re.MULTILINE | re.DOTALL
)
ALL_PAGES = [
    SOURCE_DIRECTORY / "README.md",
    *SOURCE_DIRECTORY.glob("docs/**/*.md"),
    *SOURCE_DIRECTORY.glob("examples/**/*.md"),
]


def run_snippets(page, directory):
    """Run the blocks in order. Consecutive Python blocks form one program.

    A block that starts with "# File: NAME" is written to that file instead.
    """
    blocks = CODE_BLOCK.findall((SOURCE_DIRECTORY / page).read_text())
    assert blocks
    start, end = "python - <<'END_OF_PROGRAM'\n", "END_OF_PROGRAM\n"
    script = ""
    for language, code in blocks:
        if file_comment := re.match(r"# File: (.+)", code):
            (directory / file_comment[1]).write_text(code)
        else:
            script += code if language == "sh" else start + code + end
    environment = make_environment(directory / "space")
    run_program(
        "bash",
        "-euo",
        "pipefail",
        "-c",
        script.replace(end + start, ""),
        cwd=directory,
        env=environment,
    )


@pytest.mark.parametrize("page", ["README", "docs/tutorial"])
def test_page_that_starts_a_space(disk_directory, page):
    try:
        run_snippets(f"{page}.md", disk_directory)
    finally:
        run_cli("down", "--discard", "--space", disk_directory / "space")


@pytest.mark.parametrize(
    "page",
    [
        "cli",
        "epochs",
        "migration",
        "monitoring",
        "python",
        "runs",
        "sizing",
        "slow-parts",
        "steps-and-arrays",
        "task-queues",
        "whole-step-analysis",
    ],
)
def test_page(start_cluster, page):
    run_snippets(f"docs/{page}.md", start_cluster().directory)


def test_links_have_targets():
    links = [
        (page, link)
        for page in ALL_PAGES
        for link in re.findall(r"]\(([^):#]+)[#)]", page.read_text())
    ]
    assert [(page.name, link) for page, link in links if not (page.parent / link).exists()] == []


def test_every_subcommand_is_documented():
    subcommands = re.findall(
        r"^  ([a-z-]+) ", run_cli("--help").stdout.split("Subcommands:")[1], re.MULTILINE
    )
    page = (SOURCE_DIRECTORY / "docs/cli.md").read_text()
    assert [name for name in subcommands if f"`{name}" not in page] == []
