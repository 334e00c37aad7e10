# With log nodes, the first follower with TLS serves nothing

**Found by** an independent tester (a model) of guards. It is open in that order of restarts.

**Symptom.** A follower that is restarted with `--tls-cert`, in a cluster without TLS, answers `LOADING` until the primary or the log nodes have TLS too.

**Cause.** Its outgoing connections use TLS, so it reaches only the store, which lacks the last writes. [A proof without the primary](bug-cut-off-follower-refuses-latest.md) needs the log nodes.

| Option | Verdict |
| --- | --- |
| Fall back to plaintext | Anyone on the path could force that, and then read the password or forge a proof. Rejected. |
| Ask the primary, through the store, to commit there | One misconfigured follower would make every write wait for a PUT. Rejected. |
| Serve without a proof | A new connection could read backward. Rejected. |

**What works.** With the log nodes first, TLS is enabled one process at a time without a failed write or read. The primary moves its commits to the store, where a follower needs nobody else, and the first primary with TLS uses the log nodes again.

**Tests.** `test_tls_is_enabled_one_process_at_a_time_if_the_log_nodes_come_first`, and the expected failure `test_first_follower_with_tls_serves_the_stored_log`, in `tests/faults/test_stream_gaps.py`.
