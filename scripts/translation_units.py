"""Reads the compile commands of a build, and expands the batches of cmake/unity.cmake."""

import dataclasses
import json
import os
import re
import shlex
from pathlib import Path


@dataclasses.dataclass(frozen=True)
class TranslationUnit:
    source: str  # Relative to the working directory.
    options: list[str]
    batch_name: str  # Equal for the sources that can be compiled together.


def read_translation_units(build_directory: Path) -> dict[str, TranslationUnit]:
    """Return the unit of each source. Of several targets that compile it, the first counts."""
    units: dict[str, TranslationUnit] = {}
    for entry in json.loads((build_directory / "compile_commands.json").read_text()):
        arguments = shlex.split(entry["command"])
        options = arguments[1 : arguments.index("-o")]
        path = Path(entry["file"])
        sources, batch_name = [path], str(path)
        if path.parent.name == "unity":
            directory = path.parents[1].relative_to(build_directory.resolve())
            sources = [directory / name for name in re.findall(r'"(.*)"', path.read_text())]
            batch_name = str(sources[0].parent)
        for source in map(os.path.relpath, sources):
            units.setdefault(source, TranslationUnit(source, options, batch_name))
    return units


def select_units(units: dict[str, TranslationUnit], files: list[str]) -> list[TranslationUnit]:
    """Return the units of the sources among `files`, and one that includes each header."""
    texts = {source: Path(source).read_text() for source in sorted(units) if Path(source).exists()}
    selected = texts.keys() & files
    for header in (Path(file) for file in files if file.endswith(".h")):
        users = [path for path in texts if f'{header.parent.name}/{header.name}"' in texts[path]]
        if users and selected.isdisjoint(users):
            selected.add(users[0])
    return [units[source] for source in sorted(selected)]


def group_by_batch(units: list[TranslationUnit]) -> list[list[TranslationUnit]]:
    """Group `units` by their batch name, the batch with the most source text first."""
    batches: dict[str, list[TranslationUnit]] = {}
    for unit in units:
        batches.setdefault(unit.batch_name, []).append(unit)
    return sorted(
        batches.values(), key=lambda batch: -sum(os.path.getsize(unit.source) for unit in batch)
    )
