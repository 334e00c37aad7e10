# The router's links

## The problem

In 0.4.0 a connection from the router to a node belonged to one client at a time. A read therefore cost the router four system calls, like a TCP
proxy, plus its own work. When half of the followers failed, it opened 7,000 connections and queued reads for 2 s while the primary idled. One hot
table got 40% of six followers' capacity. Logins were tied to pooled connections, which caused several bugs.

## Streams, not single requests

| Option | Assessment |
| --- | --- |
| An id for each request, executed by a new service on the node | The node would need a second implementation of fairness, memory limits, rights, prefetching, snapshots and the order of writes. |
| An id for each *stream*, which is an ordinary session without a socket | Chosen. All of that applies unchanged, and the router's rules for writes and snapshots keep their meaning. A client without a pipeline has one request per stream, so its id is a request id. |

Only the second was built. Streams are reused, because creating a session takes a lock in the client registry. A frame of 16 bytes passes a stream to
another user. A stream is closed to cancel its reads, and after a snapshot.

A node reports how many bytes of a closed stream it has passed on for execution. So a write that crosses the stop of a primary is repeated, and is not indeterminate.
The router passes no data to a link that is still connecting. Otherwise a write that it has withdrawn would execute once the link is established.

A link stays on one reader thread, since moving it would require all its sessions to be idle. The router chooses among its links instead, and avoids one with a late reply.

## Logins

A cache of verified passwords in the router was rejected. It would answer a right password at once and a wrong one later, which defeats the node's
limit on guesses. Forwarding `AUTH` on a link costs about as much as a read, so every `AUTH` still reaches a node.

A handle only saves the login of each stream. When a node revokes one, the router logs in again, and the result decides. That replaced the comparison of
login times between sessions and pooled connections.

## CPU time

Reads per second of the proxy's CPU time, with 500 connections, two followers and cached rows (`bench/run.py router-cost`), on a busy machine, in runs of 3 s:

| Reads outstanding per connection | HAProxy | Router of 0.4.0 | Links |
| --- | --- | --- | --- |
| 1 | 26,800 to 26,900 | 24,800 to 29,300 | 52,700 to 53,900 |
| 16 | 419,000 to 427,000 | 272,000 to 311,000 | 425,000 |
| 1, with TLS on both sides | | 12,100 | 23,300 |

At 10,000 reads/s all three take 50 to 60 µs per read, because each request wakes the thread and nothing is batched.

The first version reached only 217,000 to 277,000 with pipelines, at a p99 of 95 to 176 ms. The loop received 64 KiB per socket and turn, and a link counted as one socket among 500.
Replies queued in it, and the router took that delay for an overload of the followers. Subtracting the router's own turn from the delay did not help by itself. Receiving up to 1 MiB from a link did.

## Overload

[A later entry](router-overload.md) replaces parts of this section, and of the one on a backlog behind the peers.

Each thread limits its outstanding reads on a node once even the quickest reply of 10 ms was 1.5 ms late. The minimum ignores cold reads and single deep pipelines.
These steps were tried in virtual time, with eight followers that serve half of the offered load:

| Attempt | Result |
| --- | --- |
| The fleet counts as full when the choice of a node finds none with room | Nothing was refused, and the p99 was 9 s. Pipelines stay on their node, so under overload no choice is made. Now the limits are also sampled, and a pipeline drains to leave a full node. |
| Overload is a growing number of outstanding reads | Dropped before measuring, since draining pipelines make it fluctuate. The growth of the clients' mean latency is used instead. A slow store also raises it, but then it levels off. |
| The limit grows by an eighth in each interval without a queue | p99 of 51 to 58 ms. The limit of a node that was little used grew to 2,000, and then admitted a burst. A limit now grows only while it is half used. |
| Final | All nine nodes serve their capacity, with a p99 of 3.8 ms. |

Real nodes behind links of 2 MB/s were offered 5,000 reads/s of 2 KB, against a capacity of 3,000. The first run refused nothing. Its replies came in bursts, so the start of the overload was
probably missed, and a backlog of seconds grows by less than the required sixteenth per period. A rising latency above 1 s now counts too. In a second run, which limited only the router's
connections, 2,489 reads were served in the sixth second with a median of 11 ms, and refusals took up to 42 ms. The backlog of the first second took four seconds to drain.

With a hot table at 85% of the fleet's capacity, choosing the spare node by its weight gave a p99 of 54 ms. Near capacity every node has late reads, so weights fall by
chance, and one node got everything. With the weight's influence limited to a factor of two, the p99 is 4.6 ms. With real processes, six followers behind links of 2 MB/s served
584 reads/s of one table, and 557 reads/s of 200 tenants.

## Pipelines with frequent commits

If a reply goes backward, its repetition has a higher position, so the replies after it usually go backward too. Repeating less therefore saves little. The router repeats only
the replies that are outdated by then, and prevents the rest: it stops dividing pipelines among nodes while over 0.5% of the reads go backward.

## Checkpoint ids

Keeping `checkpoint_id` monotonic refused reads while only an unreachable node had the newest checkpoint. Raising the id in the reply was tried, and dropped, because
[it names a checkpoint that the node has not adopted](bug-router-names-unadopted-checkpoint.md). The promise is withdrawn for routers.

## Size

`src/router` did not shrink. The pool's rules for opening connections, the routing by checkpoint and the divided waits of snapshots are gone, but links, the limits, load shedding
and monitoring are larger.

## Jitter was taken for a queue

On separate virtual machines with a round trip of 1 to 5 ms (p99 15 to 75 ms), two followers served 38,000 reads/s each directly, but only 4,000 to 14,000 through the router,
which refused 60% of the reads and sent 7,000 a second to the primary. Every reply was over 1.5 ms later than the smallest round trip, so the limits fell to their minimum. All nodes
then looked full, and the refusals kept the overload state alive. The estimate of a base delay did not help, because it rose only while few reads were outstanding.

Latency alone cannot tell a queue from a slow network. The node now reports on each link whether its thread waited for under 5% of the last 5 ms, or its socket stayed blocked. Only then does a delay count,
and the base delay is gone. Behind `fstore bench delay-proxy --jitter 30ms` at 16,000 reads/s, the primary got 11,142 of 197,000 reads before, and 276 to 923 afterwards. That rate did not reproduce the refusals.
`JitterOfTheNetworkIsNoOverload` covers them in virtual time.

## A backlog behind the peers

The next run on separate machines offered 320,000 reads/s to followers that could serve 75,000, limited by their network to their peers. Their reader threads were 20% busy, so no node reported saturation and
no limit applied. 80% of the reads timed out, and the routers lost nodes about 250 times each in 3.5 minutes.

| Option | Assessment |
| --- | --- |
| Any delay above a few hundred milliseconds counts | A slow store or one deep pipeline of cold reads looks the same, and would lower the throughput again. |
| The node reports its own overload state | That state needs seconds of evidence on one stream, and the router moves clients between streams. |
| A short read of an open-loop client took 1 s | Chosen. The router sees the client's whole backlog. Little's law gives the limit for 250 ms in one step. |

The limit then grows by a third per second, so the latency of accepted reads swings between 0.25 and about 2 s, with full throughput. That is far above the 5 ms of a CPU overload, but no read times out.
`BacklogBehindPeersOrTheStoreIsRefused` offers four times the capacity in virtual time. A probe that times out while the node's links deliver no longer makes it unusable; that this caused the lost nodes is a guess.

The same run showed three faults of the ranks. The first two ready followers got all reads while seven others were over 90% warm. An unready primary got as many reads as an unready follower, which delayed its
checkpoints. And each router probed 110 nodes that only hold caches.

## Pipelines stay on one node

A short pipeline used to be divided among the preferred nodes of its reads. Five conditions limited that, because replies from two nodes can go backward: its depth, its age, the requests behind it, the thread's
utilization, and a budget. With log nodes the position advances thousands of times a second, so the budget was usually spent, on repetitions that also counted against tenants' limits. All of that is gone.
The cost is that only the first outstanding read of a connection has affinity.

Keeping pipelines on their node first raised the p99 under overload from 3.8 to 6.4 ms in virtual time: a pipeline on the primary drained before each further read. It now stays while all followers are full.

The same change removed other special cases. Snapshots use the forwarder of other reads. A link's sessions accept slightly larger requests, so no read needs a separate barrier. Hedges, stalls and refusals choose
their node by one rule. Each stream has a timer instead of two lists that were scanned.

That removed 380 lines, and the fixes of the same day and the new commands added about 250. `src/router` has about 6,550 lines, against 5,988 in 0.4.0. Checking the commands of a transaction in the router would
remove another 110, but a denied command would then fail only at `EXEC`, so it was not done. The change also dropped the pool of requests and the reply that was sent from the receive buffer.
Their cost was not measured by itself; with pipelines of 16 the router still had 1.2 to 1.4 times HAProxy's rate.

A search for duplicated code found almost none. Merging the login of links and probes, the sums of counters and the forwarding of log commands removed 19 lines. It now has about 6,630. No further removal was found that keeps the tested behavior.

## On an idle machine

The [manual](performance-0.3.0.md#the-router) has the figures. With cached rows at 87,000 reads/s and 15,000 writes/s, one run of 15 s each:

| Variant | p99, ms | Note |
| --- | --- | --- |
| Direct | 1.13 | |
| Router | 3.44 | The host's CPUs were contended. A later run, with a step in the load, had 1.88. |
| Without hedging | 2.09 | |
| Only reads go through the router | 1.66 | |
| With `--busy-poll 200us` | 1.68 | |

The four router threads were 85 to 96% busy, because a turn of the loop rarely has two requests for one link. We suspected that links overload single readers. Two of four readers were indeed over 90% busy and the others
30%, but that includes polling, and direct connections were uneven too. Moving links between readers was therefore not built.

With half of the fleet lost, the p99 was about 100 ms. The primary served a tenth of the reads, probably from the store. Skipping a primary whose weight had fallen was tried in virtual time and dropped:
with a primary that takes 100 ms, the p99 rose from 215 ms to 3.6 s, so the excess was no longer refused. We did not find out why. A first version of the scenario gave the primary memory for all rows and each follower one CPU. The primary then absorbed most of the lost capacity,
and the p99 was 15 to 83 ms before and after the loss.

## Fuzzing and mutations

The fuzzer of the frames found nothing in 1.7 million runs. Of 36 mutations, 33 failed a test. The one that lets a snapshot's stream be reused fails one since snapshots share the forwarder, one did not compile and is corrected, and the one that
ignores a refused `LINK` crashes the test program instead of failing an assertion.
