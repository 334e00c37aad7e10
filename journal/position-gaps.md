# Position gaps between terms

## Problem

A store that was rolled back in place, or duplicated under the same bucket and prefix, continued from the same positions. A session token of a lost write
was accepted as soon as the new history reached it. No object can show a rollback, so every term has to assume one.

## Options

| Option | Result |
| --- | --- |
| A random gap per term, with the ranges in the root | Not built. 2^53 positions allow only about a million gaps of 2^33. If the lost history had a later term, its tokens lie above the new position at least half of the time, and get `BEHIND` for ever. The root, which every commit reads, would have to forget old gaps. The claim also precedes the seal, so it cannot state where the gap starts. |
| An empty segment that skips at the takeover, as for duplicates | Not built. It adds a sequential PUT to a failover, or changes `applied_position` at an arbitrary time after it. |
| The first record's segment carries the gap, which ends at the time in microseconds; the catalog keeps all gaps | Chosen. No further request, no root field, and nothing for a term without writes. |

A node learns a gap by applying the log, and compares a token with it only once its position has passed the token. A follower that lags therefore says `BEHIND`,
never a wrong `DIVERGED`. The segment states the gap's length, so the check that each segment continues its predecessor stays exact.

## What remains

- Until the first write after a rollback, a lost token gets `BEHIND`. The node cannot tell it from a client that waits for the next write.
- With correct clocks and below a million writes a second, no position of a rolled-back history is used again. Otherwise a token is accepted only if the two terms'
  ranges overlap. A term with W writes covers W microseconds. If the clock is not ahead of the log, the gap is random, and the probability is about W / 2^32.
- A duplicate with the same name, whose original keeps running, is safe until the original's term has had as many writes as it was microseconds old at the duplicate's start,
  or the original begins a term within W microseconds of that start.

## An independent test

A model that had not written the gaps tried every command that takes a position, a router that runs through a rollback, and rollbacks with log nodes.

- `LOG.WAIT` ignored the gaps, and reported the position of a lost write as stored. It now gets `DIVERGED`.
- After a rollback, the log nodes keep the generations of the removed terms. A later repair of the root chose the one with the highest term, printed `loss: none`, brought back a
  removed write and lost an acknowledged one. It now considers only terms that the stored log has reached, and within the term of the root's backup only that primary's nonces.
- Reads through the router were right.

**Format 4.** The same gap was tried in a database of format 4. A follower of 0.4.0 exited at the first write after a restart, because it cannot read a segment with a gap. The only skip
that it accepts is a copy's, which [was tried before](bug-duplicate-passes-for-original.md). Running beside 0.4.0 is the one purpose of format 4, so this stays open until `fstore upgrade`, with an expected failure.
