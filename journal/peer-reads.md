# Reading from peers

## Problem

A follower whose disk was empty, or smaller than the data, sent every miss to the store. With data 12 times its memory it
failed 34% of its reads for 100 s after a restart. The other followers had the same pages 0.2 ms away.

## Options

| Decision | Chosen | Rejected, on paper |
| --- | --- | --- |
| What a request names | A pack and a range. The server sends stored bytes, so one request serves pages and fills, and compressed pages stay compressed. | A page key, served from memory first: memory holds plain pages, 2.5 times the bytes, and followers with the same traffic miss the same pages. It would save a newcomer one disk read. |
| Transport | The channel of replication, after `REPLICATE READS` or `BACKGROUND`. Login, TLS, revocation and the simulated network come with it. | A port and a socket layer of its own. |
| Failure detection | One estimate per link: an average of the latency, or the age of the oldest pending request. A paused, a slow and an overloaded peer differ only in that number. | Strikes, ejection and a state machine. |
| Probes | The request that the slow peer would have got, without a waiter, so it measures the disk too. | Pings, which a peer with a slow disk answers quickly. |
| Identity | A primary process that both have verified; after a second without one, a challenge through the store. | A challenge per pair always: followers may have read-only credentials, and 32 nodes would write 320 objects a second while they start. A token from the primary: a node that restarts while no primary runs would be unusable. |
| Damage on the server's disk | The requester reports the page, and the server verifies it. | Verifying every page twice. Trusting the report. |

## Wrong guesses

- The first server refused every request beyond 256 pending reads. With one of its threads slowed down by a tracer, 925
  requests failed and 1,611 of 220,000 reads went to the store, which is slower than any SSD's queue. Now a burst waits in the
  socket, and only a backlog of 20 ms is refused.
- Reading the code again found two more. Waiting fills resumed in the order of their arrival, so a connection with a
  full window always won; they now take tickets. And "absent" is the fastest reply, so an empty peer made all others look
  slow; only a peer that delivers data now sets the standard.

## CPU

Three peers with disks and one follower without, two reader threads each, `--busy-poll 0`, 128 MiB of memory for 1 GiB of
JSON rows, uniform gets at 40,000 a second, of which 66 to 74% need a page. A 32-core virtual machine with a load average of
15. Reader threads' CPU time, three alternating runs:

| | µs |
| --- | --- |
| Per get, from the node's own disk | 38.0, 39.6, 38.7 |
| Per get, from peers: the requester | 41.7, 40.4, 39.8 |
| Per request: the server, at 5,000 a second and thread | 50.5, 53.0, 54.9 |

The requester pays about as much as for its own disk. The server's profile is 83% kernel: 28% `io_submit`, 25% sleeping and
waking, twice per request, 15% `sendmsg` and 8% `recv`; the program's own code is 8.5%. These servers had no clients, so
their threads were idle between requests, and no batch formed.

The replication channel made three `recv` calls per message: the length, the body, and one that would block. It now reads ahead
and waits after a short read. A trace of a server shows 178 calls, those of replication included, for 140 disk reads. With TLS the
last call remains. The gain in time was not measured separately. Up to five polls per request return at once, because each
posted callback takes a turn of the loop; all polling but the sleep is under 4% of the profile, so that stays.

## Hedging by itself

`--no-peer-hedging` keeps the avoidance of slow peers, and the second request after 100 ms. In virtual time
(`peer_source_test.cc`: four peers, two copies, 20,000 reads a second, 4,000 reads):

| One peer | p99, ms | Maximum, ms | Second requests |
| --- | --- | --- | --- |
| Healthy | 0.49 | 0.50 | 0 |
| Killed | 0.49 | 0.50 | 0 |
| Ten times slower | 0.49 | 0.95 | 9 |
| Paused | 0.49 | 0.95 | 9 |
| Paused, without hedging | 0.49 | 100.5 | 11 |

With processes, as above but with two copies and busy polling, three alternating runs of 3 s, in ms:

| One peer | Hedging | p99 | p99.9 | Maximum |
| --- | --- | --- | --- | --- |
| Healthy | On | 16.9, 3.5, 4.1 | 46, 7.3, 8.7 | 273, 12, 11 |
| | Off | 3.8, 4.6, 9.4 | 11, 8.7, 18 | 18, 12, 27 |
| Paused after a second | On | 2.4, 4.7, 13.7 | 6.1, 8.1, 22 | 9.4, 13, 29 |
| | Off | 3.1, 9.9, 7.6 | 57, 88, 92 | 102, 104, 107 |
| Paused for 10 of every 50 ms | On | 10.9, 8.3, 20.3 | 18, 15, 35 | 24, 19, 49 |
| | Off | 11.9, 6.5, 4.9 | 19, 13, 12 | 24, 16, 16 |

Avoidance protects the p99: only the reads of the first millisecond reach a paused peer. Hedging saves those reads, and the ones
behind them on their connections, 100 ms, for 3 to 7% more requests. It shows no gain against short pauses here, and two
of three runs were worse with it; other work on the machine moved the healthy p99 by more than that, so a quiet machine has to
decide. No read failed. In the first run, which began seconds after the disks had been opened, 6 of 140,000 reads went to the
store; in the others, none. A run in which a peer was killed had a p99 of 1.6 ms.

## The rules in version 0.6.0

Each thread measures the latency of every disk: the recent average, or the age of the oldest pending read if that is higher.

| A copy | Effect on a client's read |
| --- | --- |
| Is on the node's own disk | It is used unless its latency exceeds twice the best peer's, plus 1 ms |
| Is on a peer | Pages are spread over the peers within twice the best one's latency, plus 0.2 ms. A thread's concurrent reads of one page share a request. |
| Is slower than that | It gets only probes, at most one every 10 ms, until it has recovered |
| Takes twice as long as another is expected to, and 0.5 ms | The read also asks the other one. At most a tenth of the reads do that within their first 100 ms. |
| Is absent | The read asks the next copy, up to four peers, and then the store |
| Refuses an [open-loop](../docs/tenants.md#overload) client's read as overloaded | The read asks the next copy within the same tenth, and is otherwise [refused](../docs/caching.md#overload). It never asks the store. |
| Is silent, or is a peer's that takes over 200 ms, and no other member has the pack | After 200 ms the read uses the store, and later reads do so at once. |
| Has died | Pending reads go to the next member. The node tries to reconnect at least twice a second. |
| Sends a page that fails verification | The read asks the next member. The peer checks its copy, and fills the pack again if it is damaged. |
| Refuses the login, or uses another store | It is not used; see [security](../docs/security.md#peers). |

While a connection's requests take over 2 ms longer than its fastest one, each waits for half of that excess, at most 6 ms, so that more
of them share a message. That relieves a congested network. Nothing waits where another request is unlikely to follow in time.

Each reader thread has one connection to every member. Fills, merges and warming have their own connections, which
another thread serves; they tolerate 40 ms more from the own disk, and ask a second copy after 20 ms. A peer stops
receiving a connection's requests while 4 MiB of its replies are pending. `--no-peer-hedging` is for measurements: a read
then asks a second copy only after 100 ms.
