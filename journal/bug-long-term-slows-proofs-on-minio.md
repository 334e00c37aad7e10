# On MinIO, a long term slows the proofs from the store

**Found by** the project's own measurement of [the listing of the log](bug-false-not-found-ends-log.md). It is open.

**Symptom.** With a million segments in the term, a follower without its stream needed 1.1 s for `LATEST`, and refused 23% of the reads with `MAXSTALE 1000 WAIT 0`. In the test below it refused 6 of 100.

**Cause.** Each proof lists the end of the log, and MinIO reads the term's whole directory for that.

**Attempts.** These are the times of a listing of the last five segments, as medians of seven on ext4 and a busy machine. Hard links stood for the older segments.

| Listing | 100,000 segments | 1,000,000 |
| --- | --- | --- |
| Unchanged: the prefix `log/`, and `start-after` | 67 ms | 567 ms |
| The term's prefix, with a delimiter | 63 ms | 547 ms |
| A prefix that matches only the last 1,000 names | 59 ms | 539 ms |
| Both | 61 ms | 571 ms |
| Unchanged, but with a subdirectory for each 1,000 segments | 5 ms | 6 ms |

No form of the request helps. Only other object names do, and they need a new stored format: nodes of 0.5.0 would neither find those segments nor seal their slots.
The next format should have these subdirectories. Proofs without a listing would bring back the stale reads and incomplete copies that the listing prevents.

**Test.** The expected failure is `tests/known_issues/test_long_term_slows_proofs_on_minio.py`.
