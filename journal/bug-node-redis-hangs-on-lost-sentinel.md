# With the manual's settings, node-redis hung while the first listed machine was down

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** No command got a reply or an error while the first sentinel dropped SYNs, or was paused with TLS, although the primary was healthy.

**Cause.** The manual set `scanInterval` to 5 s, which is also the library's default `connectTimeout`. Each scan thus lasted until the next was due, and every command waits for the scans.

**Fix.** The manual and the tested driver set `connectTimeout: 1000`.

**Test.** `test_library_continues_after_the_first_sentinel_has_lost_power` in `tests/clients/test_libraries.py`.
