# Checking the quorum log's protocol before building it

**Problem.** Only the store can commit a write or confirm a term, which costs applications about 100 ms. The plan is a log on three
small processes, of which two commit a write, with the root's compare-and-swap as the only election. An earlier, uncommitted model of one
generation had already broken a first draft in six ways. Opening, successive generations, trimming, deletion and liveness had only been argued.

`tests/model/quorum_log.pml` is the model, and `tests/model/test_quorum_log.py` runs it.

## Choice of checker

| Checker | For | Against |
| --- | --- | --- |
| Spin 6.5.2 (chosen) | In Debian; compiles to C; exhaustive | No symmetry reduction of its own |
| TLC | Symmetry sets; more readable | Not in Debian, and needs Java. Not tried. |
| Only the simulator | Runs the real code | Samples schedules. Some counterexamples below need three terms and a collection in one order. |

## Abstractions

- **A log is a bit mask** of write ids, so "is a prefix of" is one expression, and a segment is the log that ends with it.
- **There are no queues.** A request that was sent stays enabled for ever, which covers delay, loss and repetition. A reply is recorded in the
  step that handles the request. A late reply is the same as a node that pauses before its next step.
- **One ghost variable,** `visible_log`, is the longest log that was acknowledged or that reached any slot of the store. Followers apply a segment on
  sight, however long they were paused, so a PUT into a collected slot counts too. All such logs must be prefixes of one another. A takeover must
  recover it, the store must hold it when the root changes generations, and a proof must cover its value at the read's arrival.
- **Generations fail independently.** That includes every choice of log nodes for successive generations.
- **Disks.** Members restart any number of times, with or without their unsynced batches. In one generation, either any number of disks are empty or
  visibly damaged, or one silently lacks a suffix. An old image beside a lost disk can lose a write unnoticed, and no protocol with two copies can prevent it.
- **Liveness is a safety check.** No step can repeat for ever, so the newest node always runs out of steps. It must then serve, with all writes stored.
  It may wait only after the loss of two disks, or while one member is unreachable and too few others are intact.

Not modelled: the store's own faults (ignored conditions, lost objects), several segments in flight, the confirmation of a store commit, recovery with
accepted data loss, and a switch that does not pause writes. The first three exist without log nodes, and belong to the simulator. A virtual machine
that is restored together with its memory keeps its process id, so it is outside the model and has to be an assumption.

## Results

No violation at any of these bounds. Unless stated, there are two terms, one generation, two writes, restarts and disk faults.

| Bounds | States |
| --- | --- |
| Collection, deletion, loss of unsynced batches | 1.7 million |
| An unreachable member | 1.2 million |
| Three terms, one write | 2.4 million |
| Three terms, collection, no restarts | 0.44 million |
| Two generations, collection, deletion, no restarts | 2.6 million |
| Two generations, one write, restarts in the first | 0.22 million |
| A reader, one write | 0.76 million |
| A reader, two generations, one write, no restarts | 0.41 million |

These are too large for every test run, and `--long` selects them. They were explored again after the [overlap](generation-overlap.md) had been added, which tripled to quintupled
the states of those with several generations. The last four were added then, since no earlier bound had a reader with two writes, with faults or with a second overlap, nor an overlap with three terms.

| Bounds | States |
| --- | --- |
| Three writes, collection, an unreachable member | 14.3 million |
| Three terms, collection | 38.1 million |
| Three terms, three writes, collection, no restarts | 3.1 million |
| Two generations, one write, deletion | 24.0 million |
| Two generations, restarts in the first | 8.7 million |
| Three generations, no restarts | 5.3 million |
| A reader | 10.6 million |
| A reader, two generations, no restarts | 21.9 million |
| A reader, two generations, one write, restarts in the first | 16.2 million |
| A reader, three generations, one write, no restarts | 11.5 million |
| Three terms, two generations, collection, no restarts | 20.1 million |

The model passed, but comparing the code with it found [a stale read](bug-parallel-proof-ignores-overlap.md).

The model names 40 rules, and removing any one gives a counterexample. For five of them it is a takeover that can never finish: a create that is not
durable, a root that names a member without the generation, a deletion before the root has changed, the deletion of a later term's generation, and waiting for all members.
The other 35 are checked with the liveness assertion off, so each loses a write, forks the log or serves a stale read.

## What the model changed

- **Seals and tombstones need no disk write.** A restart seals every generation, and a create names the process, so both can stay in memory.
- **A seal never waits for the disk.** It reports the synced batches and stops acknowledging, so a sync in progress does not count. The alternative, waiting
  for that sync, would let a hung disk delay a takeover.
- **The root names only the members that confirmed the creation,** which may be two. A member that was down would otherwise answer "unknown", and use up the one
  lost disk that recovery allows for. The rule becomes: all members but one are intact, or all have replied and at most one cannot tell. So a takeover while one log node is down need not
  fall back to the store.
- **A candidate reads the root again before it uploads the tail.** Its seal may have landed in a collected slot. A paused follower follows that seal, and would apply a tail that
  a later candidate has dropped. Today's takeover has that read, but uploads nothing before it.
- **A primary deletes only generations of its own and earlier terms.** "Everything but mine" lets a deposed primary delete its successor's.
- **Only committed batches are uploaded while a generation is open,** since followers read the store. A switch uploads the rest after it has stopped its proofs.

## Mistakes

- The first version had 11.6 million states for two terms and two writes, and 15 million for two generations without any fault. A test run did not finish in 400 s.
  Sorting the three members after each step, and making deletion and unsynced batches optional, brought similar bounds to 0.3 million each.
- The first counterexample was the model's own: a candidate counted the members' acknowledgments and revealed the batch before it had sealed two members. The old
  primary then proved an older position. That is a real hazard, the same as a follower that applies before its leader, so it is now the rule `only_primary_commits`.
- Removing `upload_only_committed` first gave no counterexample, because the model's primary learned of its PUT in the same step, and advanced its replies.
- Removing `no_store_commit_during_root_update` first failed only the liveness assertion, after 15 states, which proved nothing about that rule. Hence the switch.
