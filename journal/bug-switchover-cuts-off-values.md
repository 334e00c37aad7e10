# A planned switchover lost the `GETDEL` values of a client that kept receiving

**Found by** an independent tester (a model) of the router.

**Symptom.** After SIGTERM, a client that received 200 values of 1 MiB at 20 MB/s lost 69. After `PROMOTE` on a link of 100 Mbit/s, 135 committed writes got `INDETERMINATE` while their replies were arriving.

**Cause.** Two fixed times met transfers of any size: a stopping node's 2 s for its replies, and the 1.5 s that a router gives a former primary.

**Fix.** The node continues while a client with queued old values has received bytes in the last 5 s. The router counts its 1.5 s from the last byte of a stream that is receiving replies.

**Cost.** Such a node exits up to 25 s after the signal, which is below the 30 s of its supervisor. Values that take longer are still lost.

**Tests.** `test_stopping_primary_waits_for_a_steady_receiver_of_values` and `RepliesOfTheFormerPrimaryAreDeliveredForAsLongAsTheyArrive`.
