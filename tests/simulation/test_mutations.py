"""Detects a stale entry of mutations.toml without the builds that run_mutations.py needs."""

import pytest
from run_mutations import REPOSITORY, load_mutations


@pytest.mark.parametrize("mutation", load_mutations().values(), ids=lambda mutation: mutation.name)
def test_mutation_changes_its_file(mutation):
    text = (REPOSITORY / mutation.file).read_text()
    assert mutation.mutate_text(text) != text
