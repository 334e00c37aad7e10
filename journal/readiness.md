# Readiness and draining

## Problem

A follower with an empty disk reported `warm:1` after 60 s with a third of its data, and `/readyz` followed `warm`. On
SIGTERM a follower turned unready and closed its listener in the same millisecond, so no load balancer could react.

## Readiness

The rule must hold back a node that would fail its load, and must never leave a load balancer without nodes for long.

| Option | Why not |
| --- | --- |
| Ready when the node's own disk is filled | Three hours at 4 TB, although its peers can serve it from the first second. |
| Ready when the coverage is 100% | Never true without disks or with small ones, and false on all followers at once after a large import or the loss of two owners. |
| Ready when few of its reads go to the store | An unready node gets no reads. It would also flap: ready, overloaded, unready. |
| Ready when no member of its zone is filled | True for a new zone beside warm ones, and for the first upgraded follower beside warm ones of 0.1.0, which are no members. |
| Ready when the filled members cannot hold the database | Needs the database's size on nodes without a disk, and a partly filled fleet that restarts is never ready. |
| **Covered, or warm, or most members of all zones are filling; then latched** | Chosen. |

The third condition resembles the panic threshold of load balancers. It needs two filling members, because one proves nothing
about nodes that are no members. So the only follower of a database is unready until its disk is filled.

The latch has a cost: a single node that loses its disk and its peers later stays ready. The coverage alert reports it.
A node cannot tell "only I am worse" from "all are worse" during the partitions in which that matters.

`warm` and `ready` are now different, because a rollout that replaces disks must not go on while the new node depends on
its peers' copies: with two copies it would delete both. `/readyz?warm=1` is for that.

Removing the timer exposed three other ways to a false signal:

- The disk filler counted as idle while all missing packs waited for a retry, so a store outage made a half-filled node warm.
- Prewarming gave up after 30 failed passes, which is a timer of 7 minutes. It now does so only for errors other than an
  unavailable store, since one damaged page must not keep every restarted node unready.
- A peer counted as reachable until a connection to it had failed. With a firewall between followers, which 0.1.0 allowed,
  a new node would have latched its readiness before the first attempt timed out.

The first two came from reading the code, as did the third; each has a test now. The estimated time of a fill divides the
missing bytes by the rate of all fills, new packs included, so it is optimistic by the share of those.

## Draining

| Option for the default period | Why not |
| --- | --- |
| Always 10 s | Slows every test, `fstore cluster` and each node of a manual upgrade, for nothing. |
| 0, with an option | The default would fail requests behind every load balancer. |
| 10 s with `--metrics-listen` | Most such nodes are only scraped. |
| **10 s if `/readyz` answered 200 in the last minute** | Chosen. A balancer that checks `INFO` or the port needs `--drain-period`. |

A primary has no period, even an explicit one, since both roles share one configuration file. While it runs nobody takes
over, and `/readyz?role=primary` already fails, so the period would be added to the write outage. Reads that a balancer
sends to the primary can therefore fail when it stops; `PROMOTE` on another node first makes it a follower, which drains.
Stepping down without exiting would solve that, and was not built.

## Second version

The rule above let two kinds of node report `ready` and then refuse reads: a covered node with an empty memory, and every node of a cold fleet. A probe that
succeeds in both cases tells a load balancer nothing, so both exceptions are gone. The choice that the panic threshold made for the operator is now a
parameter, `min_warm_percent`.

A router does not have to wait, so a node also reports the share of its load that it can take. It is the product of two estimates:

- **Memory.** An empty memory took 2.3 device reads per read against 0.5 to 0.6, so the share starts at a quarter and follows the prewarming.
- **Coverage.** The limit is latency, not the store's capacity: a node may send the store as many reads as a covered node does at full load. At a
  coverage of 98.5% that is a tenth of the load, and at 85% a hundredth.

A measured hit rate was rejected: a node without load has none, and the rate of a warm node depends on the workload.
