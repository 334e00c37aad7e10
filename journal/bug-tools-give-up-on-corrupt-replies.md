# The tools gave up on replies that were damaged in transit

**Found by** a run of the test suite in a fresh clone, and by an independent tester (a model).

**Symptom.** `test_tools_retry_a_few_times_and_then_name_the_cause` sometimes failed: after four corrupt replies for `checkpoints/`,
`inspect --verify` exited with 1. `import` and `export` exited with 1 if the root was corrupt for one second.

**Cause.** `inspect` read single objects six times, but the catalog only with the three attempts of `read_object`. Usually several
manifests shared the four faults; the test failed when one got three. `DatabaseClient` counted six attempts, which take 0.3 s.

**Fix.** `inspect` reads the root, catalogs and manifests through `retry_while_corrupt`. `DatabaseClient` and the log replay limit the retries by time: a
given `--retry-timeout`, or else 10 s. The default is not 2 minutes, since a lasting checksum error usually means a damaged object.

**Cost.** A tool reports a damaged object after 10 s instead of 0.3 s.

**Tests.** `tests/faults/test_corrupt_replies.py`. The test that failed is unchanged.
