# Review of the tests that changed after 0.4.0

A model that had no part in those changes read every hunk that removes a line from a test, from b3c4af91 to a8cbd76d. It did not read the changes of the harness and the fixtures.

## Strictness that was lost

| Change | Loss | Now |
| --- | --- | --- |
| Six cases left `EachProblemDegradesTheCluster` when nodes began to judge their own health | No unit test had a relayed problem or its escaping, and none had a store error or a refused read as a problem | Both have cases again |
| `term >= 4` after a rolled-back root | A race decided whether the backup was restored, so each run covered one of two paths | Both paths, with the terms 4 and 5 |
| A position of at least 3 after a failover | Any position passed | Exactly 3 plus the gaps |
| `UpdateOfTableThatCannotMergeReadsBoundedBytes` was pinned to format 4 | No bound for format 5 | A test that format 5 absorbs no large run |
| The expected failure of a rollback right after a DELETE was deleted | The bug is still open | It is back |
| Three CSV cases moved to a test of their own, and one got CRLF | The CRLF case passed only through the guess that lost `NULL` | All cases are in one test, which demands the refusal and then the same rows |
| The simulation allowed stale reads after lost segments | It hid [a wrong answer](bug-proof-omits-lost-segments.md) | Strict. In 2,100 seeds, 22 refuse a proof, but none fails without the fix; `LostTailTest` does. |

## Changes that stand

| Change | Why |
| --- | --- |
| Router tests of a full pool and of a connection's overload mark | The pool is gone. The router now marks its own clients, which has tests. |
| An expired routed snapshot no longer has to close its connection | A stream has no socket, the node ends the snapshot itself, and a client has at most one. A test of the old behavior was written, and fails. |
| `checkpoint_id` may decrease through a router | It is a documented change. Direct connections keep the check, and the simulation still requires that the checkpoint exists and does not pass the position. |
| The merge backlog tests rewrite all rows instead of half | Only the setup changed, and the tests still demand that the burst waits. |
| A cold fleet is not ready | It replaces an expected failure, and checks both sides. |
| Faults that now need `fstore repair` | Each also demands the refusal, that nothing is deleted, the right `loss` line and the same rows. |
| The simulation's bound is the highest stored or reported position | Without log nodes that is the committed position, as before. |
| Tests of formats 1 to 3 and of nodes before 0.4.0 | Those are no longer written or run. Their cases moved to refused backups, fixtures or the released binary. |
| `test_false_404s_of_its_catalog_...` no longer waits for its injections | The check does not read that catalog any more, so it only shows that the refusal lasts. |

## Tests with log nodes

No scenario or audit is skipped with `--log-nodes` any more. Of about 270 tests of the tools, 26 failed with it. One showed a defect: if the primary could not store the checkpoint of a lease,
`fstore copy` refused to go on without one, although that primary could confirm that the store had every write. It now asks. The others were premises of the tests:

| Cause | Change |
| --- | --- |
| The harness enabled log nodes on the default prefix, or in format 4 | It uses the primary's prefix, and leaves format 4 alone. The two audits that start in format 4 enable them after their upgrade. |
| `fstore copy` refuses after a crash; `fstore status` reports that no follower is promotable | The tests expect that. |
| Tests counted on one segment per write, or on a stalled PUT to delay a commit | They wait for the store between writes, or also pause the log nodes. |
| Two tests are about reading the store's log without a primary | They keep log nodes off. |
| A rolled-back or duplicated root names an erased generation | The tests accept the loss, as the manual now says. |
| Scenarios expected proofs from the store, or writes that fail without it | With log nodes they demand a refusal or the complete answer, and writes and `LATEST` during an outage. |
