# Checking the store

## Problem

Fencing rests on conditional PUTs, and nothing tested them. On a store that ignores `If-None-Match` and `If-Match`, four
switchovers lost 9 to 26 of about 1,000 acknowledged writes without a warning. A store that answers 412 to a quoted
ETag kept a node in `LOADING` silently, and one 501 ended a running primary.

## What the code assumes of the store

| Assumption | If it is false | Now |
| --- | --- | --- |
| `If-None-Match: *` is enforced | A deposed primary overwrites the seal | Checked |
| `If-Match` is enforced | Two nodes claim one term | Checked |
| Both are atomic | The same, in a race | Checked by 16 races of 4 writers. A window of microseconds can escape. |
| A GET sees a completed PUT, also after a 404 | A candidate or follower misses the end of the log | Checked |
| GET and PUT return the same ETag | Root updates fail | Checked |
| `If-Match` takes the ETag with its quotes | Root updates fail | The check selects the form, and tests that form |
| `Range` is honored | No page can be read | Checked, and validated on every reply |
| Listed sizes are right | The collector deletes seals, which it knows by size | Checked, if the listing arrives in time |
| Listings are complete and current | Garbage stays longer, or the commit of an import is refused | Survived: neither loses data |
| `If-Match` fails on a missing key | Some stores create the object instead | Not required: only the root is replaced, it is never deleted, and a node that finds it missing stops |
| DELETE works | Garbage stays | Survived and reported |
| A status means what it says | A proxy's 501, 200 without an ETag or `NoSuchKey` ended the node | Survived and reported. The root must be missing in four reads. |
| An acknowledged PUT is durable | Data is lost | Cannot be checked. A rolled-back root stops every node that saw a newer one. |

A spurious `NoSuchKey` for a log slot can still give a follower a false proof of freshness. No client can tell it from
the end of the log.

## Decisions

**Names.** The objects are manifests of term 0, like the write probes, so collectors of every version delete what a
crash or a late PUT leaves behind. A prefix of their own would have needed a new collector and leaked under an old one.
The price is that a collector can delete an object under a check that stalls, which looks like an ignored condition. A
violation therefore counts only if the trial took less than the retention's known lower bound. Requiring a violation
twice was rejected: it halves the evidence against a store that loses races rarely.

**The root is created before the check.** Checking first looks cleaner, but a follower of 0.1.0 that waits on the empty
prefix exits when it lists any object without a root, and a crash would leave a prefix that 0.1.0 refuses. A root of
term 0 holds no data and names no primary, so a refused store is left with an empty database that a later start can use.

**Only impossible replies are violations.** A lost reply turns a successful conditional PUT into a 412, so "no winner"
is inconclusive, and is reported and repeated. Two winners are impossible. Bodies are not compared, since they can be
damaged in transit; ETags are. A violation is permanent for the process, or a racy store would pass on some retry.

**When.** Every node that can become the primary starts the check as soon as it has the root, so a failover finds the
result ready. A restarted `fstore primary` does wait for it: five rounds of requests, beside the loading of its catalog.
The check makes 80 PUTs. While it fails it repeats one trial at a time, not eight. A candidate starts collecting garbage
before it waits for the check, or a full store would never make room for it.

**The ETag form** is not adapted on a 412 at run time. That would be simpler, but a store that ignores a malformed
`If-Match` would then get an unconditional PUT after one spurious 412.

## Retry loops

| Loop | Before | Now |
| --- | --- | --- |
| Creating the root | 412 and then "not found" repeated without a pause or a log line | Reported, with backoff |
| Updating the root | 412 with an unchanged root, and a failed read back, were silent | Reported |
| Sealing | 412 on a slot that reads as free repeated without a pause | Reported, with backoff |
| Reading the log | A 412 to a GET was taken for "wait for a restart" | Only a PUT can fail a precondition |
| Reading the root before a takeover | Logged at level info | Reported |
| Saving the hot set | Silent | Logged. It is only a hint, so it does not set `store_failing`. |
| Renewing the lease of an import or export | Logged at level debug | A warning at the first of consecutive failures |
| Log writer, checkpoints, merges, collection, adoption, imports and exports | Reported | Unchanged |

## Cost

From listening to being the primary, for a restarted `fstore primary` on the page store's `s3` profile, five alternating
runs on a loaded machine: 266 to 454 ms (median 319) in 0.1.0, and 542 to 757 ms (median 642) with the check. A
promotable follower's takeover makes no request for it.

A follower of 0.1.0 that waited on the empty prefix survived the creation, its `inspect --verify` passed with eight
objects of the check left behind, and it deleted them after it had taken over.

## Store errors in replies

A store error names the endpoint, the bucket and an object, and a checksum error names a pack. Removing those from the text
afterwards would miss each new message, so the error travels beside the reason: a read's reply appends it for users with
the `monitor` right, and a write's reply never has it. The primary reports it in the log and in `INFO` instead.

**A refused node left objects behind.** In one CI run the check took 1.7 s, and four of its objects remained after the node had
exited. That is longer than the client's stall timeout, so I infer that an abandoned PUT landed after the DELETE; late PUTs
reproduce the symptom. A slow check that finds a violation now waits 1 s before it deletes. A PUT that is later still remains,
until a primary collects it.

**An inconclusive trial made a healthy node look failing.** In another run all four PUTs of one trial got 412, presumably because the
winner had been repeated, and `fstore status` showed that as a store error for 30 s. It is now logged, and reported only once no
trial passes.

**A stalling disk failed the tests, and the product was wrong.** A preloaded `fsync` that blocks for 3 s of every 3.06 s failed
three of the 16 tests, for one reason. The client repeats a PUT after 1.5 s, so each winner lost to its own first attempt.
Such a trial proves nothing, and on a store that is always this slow almost none passes, so no node becomes the primary. Its
abandoned PUTs also recreated objects after their deletion, which only the last round of trials had guarded against.

After a slow trial, the PUTs of the check now wait for their replies, and a refusal deletes the objects of all slow trials again.
A follower waits from the start; a starting primary does not, or one lost packet would delay it by 10 s. The tests are unchanged.

**On SeaweedFS a follower never passed the check.** Contended conditional PUTs take seconds there, so a trial outlasted the fault
scenarios' retention of 3 s, and the primary collected its object. Those objects are now kept for at least 30 s.
