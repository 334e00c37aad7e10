# Waiting feed consumers took a follower with 512 MiB to 1.5 GiB

**Found by** an independent tester (a model) of a shop's applications.

**Symptom.** 100 slow consumers read transactions of 200,000 rows at different cursors.

**Cause.** A request got its batch first, and then waited for the memory of its reply. The batch kept its decoded segments, which nothing counted. The wait for the object `purges` did the same.
Each of the eight streams also kept a whole chunk of any size, and all could read the largest segments at once.

**Fix.** A request releases its batch before either wait, and repeats it from just before its first change. The streams' windows share 32 MiB, apart from the newest chunk, and one stream at a
time reads a segment of over 5 MiB. A resume point every 8 MiB bounds what a repetition reads again.

**Cost.** The same load peaks at 388 MiB (one run). A request that has waited may read its segment twice, and a segment of over 5 MiB takes one more GET.
36 consumers at 12 records of a million rows each now peak at 767 MiB instead of 2,362, but need 35 s instead of 10, and repeat 19 refused requests instead of 3. With records of 60 MiB it is 39 s instead of 1, since evicted streams
used to escape the rate limit. Reading ahead after a large segment doubled those times, so a stream does that only for a waiting request.

**Test.** `test_consumers_that_wait_for_memory_keep_no_segments`.
