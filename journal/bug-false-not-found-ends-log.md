# One false "not found" ended the log

**Found by** the project's own review, and reproduced by independent testers (models).

**Symptom.** After one false `NoSuchKey`, a follower without a stream served stale `LATEST` and `MAXSTALE` reads, and `fstore copy` omitted
an acknowledged write. On MinIO, a drive that was absent for milliseconds did the same through `NoSuchBucket`.

**Cause.** One GET proved the end of the log.

**First fix.** The tailer read the slot twice, and a replay ended at the third empty reply. Independent testers (models) then made `fstore copy` omit
acknowledged writes with three false replies, and a follower serve stale reads under persistent ones. `NoSuchBucket` is [an error](bug-missing-bucket-taken-for-absence.md).

**Fix.** After an empty slot, every reader lists `log/` from there (`LogListing`), and reads on while the listing has the slot or an object that was written only
after it. A slot that is listed and denied is an outage. One that is unlisted, proven written and denied again is [lost](bug-lost-segment-taken-for-log-end.md).
This replaces the repeated reads and both searches. The first listing limits the reader, so it ends while a primary writes, even if listings are no snapshots.

**Cost.** One LIST instead of seven or more GETs for each proof from the store; S3 bills it like 12 GETs. Without listings there is no takeover. MinIO needs about 0.6 s
for each million objects of the term, so a listing may take 60 s, and a stalled attempt is not abandoned. Measured on MinIO with 50 writes/s on four
shared CPUs, one run each, with hard links in place of the old segments:

| Objects | `LATEST` without a stream, before and after | `MAXSTALE 1000 WAIT 0` served | Failover |
| --- | --- | --- | --- |
| Few | 6 ms, 3 ms | 100%, 100% | 1.6 s, 1.7 s |
| 100,000 | 4 ms, 74 ms | 100%, 100% | 1.8 s, 1.7 s |
| 1,000,000 | 7 ms, 1.1 s | 100%, 77% | 1.8 s, 2.5 s |

**Regressions.** An independent reviewer (a model) found three.

- With listings of 0.9 s or more, a primary without the store was never replaced, since the failure detector required proofs younger than its timeout. The tailer now
  goes on polling during a listing, the detector accepts those polls unless the last listing failed, and a slow listing causes no pause. The claim still waits for a listing.
- Before stored format 4, a late segment of a replaced database could prove a loss, and block every start. Such a proof is now read, and its database compared
  (`test_late_segment_of_a_replaced_database_proves_no_loss`).
- If over 1,000 segments were written during each listing, [no reader found the end](bug-log-outgrows-listings.md).

**Not detectable.** A last segment that the store denies in both GETs and listings.

**Test.** `test_copy_has_all_acknowledged_writes_after_false_not_found_replies`, `test_copy_fails_while_the_store_denies_a_listed_segment`,
and `test_persistent_false_not_found_proves_no_freshness` in `tests/faults/test_log_damage.py`, and `tests/faults/test_slow_listings.py`.
