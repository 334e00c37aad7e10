# Relocation pinned the index of all runs

**Found by** an independent tester (a model) of the engine.

**Symptom.** While two clients inserted random keys of 4 KiB, a primary with `--memory-cache 512MiB` reached 3,050 MiB.

**Cause.** A pack does not name the tree of a page, so relocation searched every tree of the table for the first key of every page, dead ones too. It kept all those paths pinned until the checkpoint had ended.

**Fix.** The search runs beside the checkpoints, one key range of 8 MiB at a time, and all tables share a budget for its fetches. Only the paths to live pages stay pinned. The checkpoint then looks only in the tree that had the page,
and in the others if a merge has changed that. The same run peaks at 897 MiB.

**Cost.** The ranges of one table are fetched one after the other.

**Tests.** `TableRelocationTest.SearchPinsOnlyPathsToLivePagesAndOneKeyRange`, and `tests/integration/test_relocation_memory.py` with `--long`.
