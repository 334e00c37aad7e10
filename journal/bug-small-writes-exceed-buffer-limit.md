# Unanswered small writes exceeded the client buffer limit

**Found by** an independent tester (a model) of the server.

**Symptom.** In a store outage, puts of one byte grew the heap by 1.5 GiB, with 560 MiB charged and a limit of 1 GiB.

**Cause.** Only mutations were charged. Each write also takes about 450 bytes in the session, the sequencer and its future.

**Fix.** Each transaction is charged 512 bytes more.

**Cost.** A third as many of the smallest writes can be pending.

**Test.** `test_unanswered_small_writes_are_charged_for_their_memory`.
