# A primary that lost its log nodes misjudged whether the store works

**Found by** an independent tester (a model) of the log nodes.

**Symptom.** While the store failed only PUTs, a pause of two log nodes for 1.5 s stopped all writes until the outage ended. While GETs took 1.1 s, writes never moved from lost log nodes to the store.

**Cause.** A switch to the store pauses writes and cannot be undone, so the primary first tests the store. The test was one GET with a fixed timeout of 1 s.

**Fix.** The test also writes a small object. The timeout of the GET, there and in proofs of the term, grows with the duration of the last poll of the root.

**Cost.** One PUT before each switch, in parallel with the GET.

**Tests.** `tests/faults/test_switch_to_store.py`.
