# A deposed primary acknowledged a write that was lost

**Found by** three independent testers (models).

**Symptom.** Two primaries acknowledged the same position, after MinIO 2025.01.20 had ignored `If-None-Match` because of a read error, or
the store had lost the seal. An old primary also acknowledged a write into a recreated database.

**Cause.** A segment committed on the status of its PUT alone, so the seal was the only fence.

**Fix.** After the PUT, the primary reads the root, and commits only if it still has its database, term and nonce. A successor reads the log
after its claim, so it finds every such segment. Readers take a slot as sealed if the next term has an object of the same sequence, and a
new primary writes that first segment at once. This works in every stored format.

**Rejected.** Each term's start in the root: it needs a second root update in every takeover and a new format, and has the same gap as
below.

**Cost.** A write takes one GET longer, which by the profile `s3` is a median of about 70 ms instead of 45. A segment that no checkpoint
covers takes a second, small GET to read.

**Not covered.** If the seal is replaced before the successor's first segment exists, the store equals one whose candidate died before
sealing, where the segment may be acknowledged. A reader must then apply it, and can show that unacknowledged write until it [detects the
divergence](bug-follower-diverges-after-lost-last-segment.md). If the store ignores the conditions on both the seal and the root, the old
primary sees neither fence.

So it also looks for the successor's first segment before each commit, which covers that case for as long as that segment is stored.
An independent reviewer (a model) found that an error of that GET counted as absence. It is now repeated until the store answers, so commits wait while
it fails (`tests/faults/test_log_fencing_and_repair.py`).

On log nodes that check was missing, as running the same test with them showed: the deposed primary's upload replaced the seal, and its switch away from the sealed members committed the write.
A switch now looks for the successor's segments too, from the slot of the last committed batch on. That prolongs it by one GET.

**Test.** `test_switch_of_a_deposed_primary_commits_nothing_after_the_root_and_the_seal_are_replaced`, `test_deposed_primary_that_replaces_the_seal_commits_nothing` and `test_primary_acknowledges_no_write_into_a_replaced_database` in
`tests/faults/test_log_damage.py`.
