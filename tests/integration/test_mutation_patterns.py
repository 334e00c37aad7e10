"""A mutation whose pattern no longer matches the sources tests nothing."""

import importlib
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]


def test_each_mutation_pattern_occurs_once(monkeypatch):
    monkeypatch.syspath_prepend(REPOSITORY / "scripts")
    script = importlib.import_module("mutation_test")
    stale_edits = [
        (name, edit)
        for name, edits in (script.MUTATIONS | script.ROUTER_MUTATIONS).items()
        for edit in edits
        if (REPOSITORY / "src" / edit.path).read_text().count(edit.original) != 1
    ]
    assert stale_edits == []
