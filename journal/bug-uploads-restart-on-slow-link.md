# Uploads that shared a slow link never finished

**Found by** independent testers (models) of failover, the core and the tools.

**Symptom.** After an outage, no write committed again on a link of 2 MiB/s. Large checkpoints, copies and imports failed in the same way.

**Cause.** Each PUT had the time for 1 MiB/s on its own. Up to 32 shared the link, timed out together and restarted from their first byte
with the same timeout.

**Fix.** At first, the time that an upload gets for its size doubled with each round of timeouts, across calls, until no upload had needed it for 5 s.

That alone fixed the log, but a round of packs lasts 38 s, so copies and checkpoints still failed. A transfer that progresses at over 4 KiB/s
now has no deadline, in either direction.

Those timeouts also grew during an outage without replies, and an independent reviewer (a model) saw no write for 56 s after one of 30 s. So an
attempt now gets at most the request timeout, and beyond that the concurrency of large uploads halves.

**Test.** `S3ClientFaultTest.RepeatedUploadsThatShareASlowLinkComplete`, `UploadsWithoutReplyKeepTheirTimeout` and `SlowDownloadThatProgressesIsNotAbandoned`.
