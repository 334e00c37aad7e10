# SCAN never ended if each next key was deleted and the calls alternated between nodes

**Found by** the project's own analysis of [its cursors](scan-cursors.md).

**Cause.** A node that does not remember a cursor searches for the key with that hash. It searched only the rows that exist, and started from the beginning without a match.

**Fix.** The search also examines deletions and expired rows, which stay in the overlay and the runs until a merge into the base. `test_scan_continues_on_another_node_after_its_next_key_is_deleted` shows it.

**Still open.** If that merge falls between two calls, the iteration starts again, and it never ends if that recurs before each end (`tests/known_issues/test_scan_across_nodes_never_ends.py`). The node then has
neither the key nor a trace of it, and 53 bits cannot name a position among keys of 4 KiB. Hashes of two keys would halve the bits of each, and so trade repeated keys for skipped ones. A complete fix needs
state that nodes share, and so a write or a request to another node for each call.

**Cost.** None measured.
