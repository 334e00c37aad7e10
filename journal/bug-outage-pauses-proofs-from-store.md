# Reads got `STALE` if the primary failed soon after a store outage

**Found by** a fault run, and reproduced with two proxies.

**Symptom.** After an outage of 2.5 s, only the primary lost the store again. A follower that could read the store refused `MAXSTALE 1000` for over 3 s.

**Cause.** The proof that had spanned the outage counted as a sign of a slow store, so the follower waited for its stream for up to 5 s.

**Fix.** The first slow proof is repeated at once, and only a second one starts the pause.

**Cost.** One more read of the log by each follower after an outage, or when the store becomes slow.

**Test.** `test_follower_stays_fresh_if_the_primary_loses_the_store_after_an_outage` in `tests/faults/test_delayed_takeovers.py`.
