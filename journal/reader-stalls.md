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

**On a quieter host the stalls did not reproduce.** Three alternating runs of 55 s gave a read p99 / p99.9 of
0.76 / 2.9, 0.30 / 3.1 and 3.0 / 10.4 ms before the change, and 1.6 / 5.1, 0.64 / 2.2 and 0.27 / 2.4 ms after it. Those
differences follow the host's load. Single locked steps of 4 and 12 ms in these runs show that the adoption thread does
get preempted inside a critical section; that lock delays only log application.

**On the original machine it helped, but stalls remain.** One more run of five minutes, on f151f0a, had a p99 of 1.3 ms
(before: 3.7), a p99.9 of 23 ms (65) and a p99 near adoptions of 2.7 ms (37). The generator's own delay also fell, from a
p99 of 1.3 to 0.4 ms, so part of that is the host. The p99.9 near adoptions is still 77 ms, so a reader thread still waits
for something that adoption holds. Candidates: the statistics mutex, which `INFO` takes and the adoption thread holds after
each commit; the publication signal's and the reclaimer's mutexes; the allocator. Next: trace the reader threads' off-CPU
time, and run adoption at normal priority as a control.
