# After a backward clock step, a time selected a later state

**Found by** an independent tester (a model) of the operator's tools. After the primary's clock went back by 10 minutes, `restore --at` and `export --at`
exited with 0 and included later writes, and `history --since` omitted a drop.

**Cause.** A replay started at the last kept checkpoint that was dated before the target, and the check for repeated times began there. A checkpoint that was kept after
the step is dated early, but includes the later writes. With log nodes, only the last time of a joined segment was compared.

| Option | Verdict |
| --- | --- |
| Refuse if the kept times decrease | They need not: an import keeps a checkpoint after a step of 30 s, and thinning removes the evidence. |
| Store the maximum log time in each kept checkpoint | Needs a new stored format, and does not cover existing histories. |
| Always replay from one checkpoint earlier | Doubles every replay, depends on more objects, and misses a step before two kept checkpoints. |
| Bound the times of each interval with the monotonic ages in the root | Chosen. |

**Fix.** `list_history_intervals()` adds the monotonic length of an interval to the time at its start, or the distance of kept checkpoints if that is more, since a forward step may precede the backward one. A replay first searches the earlier intervals whose bound exceeds the target,
and refuses the time if one has a later batch. `--since` uses the same bounds. A kept checkpoint that is dated before the oldest one is no start. All times of a joined segment count.

**Cost.** A target within 1 s after a kept checkpoint reads the interval before it too. After an idle period, an import or a takeover, that margin is up to 5 minutes. This was not measured.
As before, an unreadable segment ends the search, so that damage prevents no recovery.

**Test.** `tests/integration/test_history_backward_clock.py`.
