# A fast import delays the writes after it on a standby

**Found by** the project's own [measurement of a larger database](standby.md#a-larger-database). It is open.

**Symptom.** An import that uploads faster than the link to the standby raises the lag, and so the possible loss, above the target of 5 s: to 15 s for 400 MiB at 36 MiB/s.

**Cause.** A standby holds a prefix of the log. The record that commits an import needs all its packs, so every later write waits for them. The copier already copies them during the upload.

**Attempts.** An import had 386 MiB of packs, beside 20 writes a second. The standby's store took 72 MiB/s in both directions together, and each pack is read back, so the link needs 10.7 s.
Each row is one run on a busy machine.

| Variant | Commit after | Highest lag | Result |
| --- | --- | --- | --- |
| Unchanged | 3.1 s | 10.2 s | The standby is current after 13.1 s. A faster copier could gain at most 2.4 s. |
| A patched copier sends the log without waiting for the packs | 5.4 s | 0.5 s | After a switch, the standby had 44 of 66 packs. A read of the imported table got `UNAVAILABLE`, and `fstore inspect --verify` reported damage. With `--replace`, the old table would be gone too. |
| `--stage`, and a commit once `fstore_standby_pending_import_packs` is 0 | 13.2 s | 0.5 s | It meets the target, but only the operator can do it. |

So the commit has to wait. To do that by default, the source would have to know its standbys, and to decide how long a stopped copier may block imports and restores.
A copier needs only read access, and leaves no record in the source. That is a new protocol, which was not built.

**Test.** The expected failure is `tests/known_issues/test_import_delays_standby.py`.
