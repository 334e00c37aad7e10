# A process that started while all wall clocks were ahead expired the history

**Found by** an independent tester (a model).

**Symptom.** The wall clocks of the store and the nodes were two windows ahead. A primary, a candidate on a full store or `fstore history --keep` that started in that time
deleted all history before the newest kept checkpoint.

**Cause.** A new process took the ages of the checkpoints from the store's clock. In the store, a step of that clock looks exactly like downtime.

**Fix.** Time that nothing has measured does not count. From stored format 4 on, each root has a lower bound for the age of every kept checkpoint and of the newest one.
A process adds the monotonic time since it first saw those ages, so a failover to a running follower loses none. The root also has the reading of the primary's
`CLOCK_BOOTTIME` and its boot id, so a process on that machine loses none either, even after downtime. An idle primary stores them ten times per interval between
kept checkpoints, while more than one is kept. Expiry still needs the wall clock to agree.

A full store refuses the ages by which a collector deletes history. A later process therefore also drops the oldest checkpoints that are outside the window by its
wall clock and whose first segments both a GET and a listing miss.

**First attempt.** The ages were stored once per interval. An independent tester (a model) showed that each switchover to a new machine then postponed the expiry by up to 5 minutes.

**Cost.**

- A primary that has just started on another machine, or after a reboot, keeps the history longer by the time since the last root: its downtime, plus up to 30 s if the database was idle. That also postpones
  the erasure of purged rows. No rule can both erase on time after downtime and keep the history during a step.
- On such a machine, `fstore history --keep` counts back from the last root if no primary runs or the store refuses the root.
- The root grows by about 25 bytes, and up to 8 per kept checkpoint. An idle primary sends one PUT per 30 s, for one window.
- A primary sends one GET per second while a checkpoint is outside the window only by the wall clock.

**Open.** Before stored format 4, the root has no field for the ages. Counting only the lifetime of the process there would never expire the history of a database that
restarts daily, and `--keep` could not free a full store. A separate object would not be maintained by a primary of 0.3.0.

**Tests.** The cases `restart`, `restart_on_full_store` and `keep` of `test_history_survives_a_forward_clock_step`. `HistoryTest.IdleHistoryExpiresAlthoughNoProcessRunsForAWindow` checks
that history still expires. `ResponseTimeInThePastDoesNotKeepTheStoreFull` shows that one wrong `Date` header no longer stops the expiry.
