# Peers could not follow a member with a million packs

**Found by** an independent tester (a model) that read the code.

**Symptom.** The peers of such a member counted none of its packs as coverage. On real processes this showed with a cache directory
that was padded with 200,000 records of random pack ids: a follower without a disk reported 0% beside a member that held everything.

**Cause.** The first holdings update lists all packs in one message, at a byte or more each. A peer's channel fails on a message of over 1 MiB, and so did every reconnection.

**Fix.** The sender halves an update until each part fits, and the receiver joins the parts before it applies them. Version 0.3.0 ignores the new field and
applies each part as an update of its own. With the padded directory, receivers of both versions then reported 100%. A sender of version 0.3.0 still has the bug.

**Cost.** None below 1 MiB. A larger update is encoded once more for each halving.

**Test.** `HoldingsMessagesTest`.
