# A late update of the root hid a generation

**Found by** an independent tester (a model) of the assumptions about stores.

**Symptom.** The store ignored `If-Match` once, on an update by `fstore history` or a delayed checkpoint, just after the primary had opened a generation.
The next primary started without the writes on the log nodes, and erased them.

**Cause.** Only the root named the generation. Its backup was stored in the background, and a tool's update had the same version, so the tool overwrote that backup.

**Fix.** There are now two more kinds of evidence.

- After it has sealed the store's log, a candidate asks the listed log nodes for generations after the root's, and seals them. If one continues the stored log, it names
  that one in the root and recovers it. A closed generation keeps the term and the last nonce of its primary, which says what "after" means.
- An update that opens a generation raises the version by 2, so its backup is newer by name than any update from the root before it. A tool checks for a newer backup after its update too.

**Options.**

| Option | Result |
| --- | --- |
| Store the backup before the first commit | Writes would stop whenever PUTs fail just after a switch, and a tool still overwrote it. A [later attempt](open-losses.md) confirmed the outage. |
| Recover any later generation | An ordinary crash during an overlap leaves one whose members no root lists. Guessing them can block a takeover that the old generation allows. |
| While the root's generation can be recovered, take a later one only if a batch shows that a root has named it | Chosen. The simulation refuted the first version, which always required that: the old generation is erased at once, with the overlap's batches. Batches carry that mark in their unused `in_flight_count`. The unmarked batches of an overlap commit on the old generation too, or are stored. |
| Wait for all log nodes | Writes commit in the store when two are down, and no node could then take over. The candidate waits for all but one, for at most 1 s. |

**Cost.** A takeover takes one more round trip to the log nodes, or 1 s while two of them are silent. A tool's update takes two more listings.

**Limits.** Writes are still lost if the backup was never stored and both log nodes that have them are unreachable during the takeover. The new primary then erases that generation.
If the outdated root names an erased generation and has no newer backup, no node takes over before `fstore log --recover`, which then keeps every write.

**Test.** `test_late_tool_update_does_not_hide_a_new_generation` and `test_late_root_update_does_not_hide_the_first_generation` in `tests/faults/test_ignored_conditions.py`,
and the simulation's fault `hide_generation`.
