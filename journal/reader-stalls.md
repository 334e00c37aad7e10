# Reader stalls right after an adoption

**Problem.** The 15 s runs showed nothing, but five minutes of the full workload on 23da2e1 had a read p99 of 3.7 ms, a
p99.9 of 65 ms, and a p99 of 37 ms within 25 ms of an adoption. No read missed the cache. From about second 30 on, most
seconds had a stall of 50 to 110 ms.

**Hypothesis.** The generator polls `INFO` ten times a second, and `INFO` runs on a reader thread. It took the page
cache's mutex to sum the cached bytes. Right after each commit, the adoption thread takes that mutex thousands of times
to mark replaced pages obsolete. That thread has a low priority and shares five CPUs with all other background work, so
when it is preempted while holding the mutex, the reader thread waits for it: a priority inversion.

**Change.** The byte count is an atomic, so `INFO` no longer takes that mutex. The fetch thread still takes it on a miss,
so misses remain exposed to the same inversion.
