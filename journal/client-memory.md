# Memory that clients control

## The problem

`BufferBudget` counted input, output and open transactions after they were allocated, and closed connections when the
sum was too high. It missed the copy of a waiting read, fetched pages, prefetches, submitted writes and the pages of
conditions. A waiting read also outlived its connection, because a closed connection looks like a half-closed one.

Peak resident memory (`VmHWM`) with `--memory-cache 512MiB`, from `tests/integration/test_client_memory.py -rP`, on a shared
and loaded 32-core machine. Ranges are over the runs made during development; 0a95955 has one run each.

| Input | 0a95955 | Now |
| --- | --- | --- |
| 30 connections, each with a waiting `ROW.MGET` of 60 MiB | 2,083 MiB | 320 MiB |
| 128 connections, each getting an uncached row of 16 MiB | 1,890 MiB, and connections closed | 616 to 711 MiB, all served |
| Transactions with 48 conditions on uncached rows of 16 MiB | 1,388 MiB | 595 to 608 MiB |
| A hostile mix of every command, on a follower | Ends with `bad_alloc` at the test's cap | 678 to 801 MiB |
| The same on a primary | Ends at the cap | 696 to 844 MiB |

## The design

One `MemoryAccount` is divided into a pool per reader thread and a queue that all threads share.

**Avoiding deadlock.** RESP does not announce the size of a request, and a read does not know the size of its reply. So
reservations grow, and requests that each hold a part could wait for each other.

| Option | Verdict |
| --- | --- |
| Reserve the worst case at the start | A 200 KiB request would reserve over 64 MiB, so two would run at a time. Not built. |
| Refuse whatever does not fit | Simple, but 128 reads of 16 MiB should be served, and a transaction of a million rows needs more than the smallest limit. Not built. |
| One request at a time may exceed the limit | Chosen. That request can always finish, and the excess is bounded by one request. |

Two details turned out to matter, both found on paper:

- Waiters are ordered by the arrival of their request, not of their reservation. Otherwise a read that has its page
  and needs memory for its reply would queue behind all that have nothing yet. A fetch also reserves twice its pages,
  first for the response and then for the reply, so a get normally waits once.
- The pages of a write's conditions cannot wait in the same queue as the write, which may be the one that exceeds the
  limit. They have their own.

**Small requests** take memory from their thread's pool, with an uncontended atomic addition. A reservation may take
1/64 of what is free, so the smallest are refused last. A fixed allowance per connection would be a stronger guarantee,
but 32 KiB for each of 65,536 connections is 2 GiB.

Up to one receive call of input and 256 KiB of one reply are counted after they exist, because the thread's own buffers
hold them first and normally nothing remains. At first these went only to the pool. That would have closed deep pipelines
at 3/8 of the limit, so they now overflow into the queue.

**Conditions.** A validation stops at 16 MiB of missing pages. From 1 MiB of pinned pages, conditions that hold are
remembered and their pages released. A remembered result must not survive a write to its row:

- Comparing with the overlay fails, since a checkpoint may have absorbed the write between two rounds.
- A fixed table of versions by hash would invalidate a large transaction for ever under other clients' writes.
- Chosen: the sequencer counts commits for exactly the remembered rows.

A `ROW.DEL` of a million keys copied the table name for each, up to 255 MiB. Further rows of a command now omit it.

**A closed connection.** TCP does not tell a close from a shutdown until the node sends something, and it has nothing to
send before the reply. Keepalive probes are acknowledged for a minute, and urgent data would confuse proxies. So the end
of the input shortens `WAIT` to its default of 1 s, and a half-closed client still gets every reply.

`EPOLLRDHUP` alone was a wrong guess. The hostile test left four connections waiting: the client's FIN was queued behind
requests that the node had stopped receiving. A session whose read has waited for a second now keeps receiving.

A `WAIT` above one hour counts as one hour. An error would have broken programs that pass a huge value for "no limit".

## A deadlock in 0.2.0

The right to exceed the limit first belonged to a request, so that a pipeline could not keep it. That was wrong. With 300
connections that each pipeline three writes of 1 MiB, the request that had the right finished, and the first bytes of its
successor kept the queue just above its limit. The successor was another owner, so nothing was granted until the timeout of
30 s. A wait for input that was granted after its request had finished did the same.

| Option | Verdict |
| --- | --- |
| Pass the right on in these two further cases | Progress would still depend on a complete list of what outlives a request. Not built. |
| Separate queues for input and for execution | A client that sends its whole pipeline before it reads needs input while it holds a reply, and others need the reverse, so the two rights form a cycle. Not built. |
| The right belongs to the client | Chosen. The others together hold at most the limit, so progress follows from the queue alone, and a mistake in the session can cost only fairness. |

Fairness is then the session's job. While it exceeds the limit:

- It moves small leftover input to its pool, where any connection may have that much.
- It moves its replies and submitted writes, which need no further memory, to a share of their own. Without that, a queue
  that is full of incomplete requests admits one write per commit. If that share is full, it waits for its writes.
- It stops reading ahead behind unsent replies once the client has taken 16 MiB, which shows that it reads.

Input ranks behind complete requests by 5 s, so another client's large read does not wait for a burst of writes.
`session_progress_test.cc` runs random pipelines in virtual time that stands still, so that no timeout can hide a deadlock.
In three runs on a busy machine with profile `s3`, the 900 writes took 3.4 to 3.6 s, none was refused, and the slowest
concurrent get of 400 KB took 80 to 99 ms.

## Shares by tenant

While one client exceeded the limit, no other got anything, and input ranked 5 s behind complete requests. Beside a flood of 16 MiB values,
another tenant's write of 512 KiB therefore took 6.6 to 6.8 s, and beside a transaction of a million rows 1.9 s.

| Option | Verdict |
| --- | --- |
| Only order the waiters by tenant | The write still waits until the large one commits, and again at each of its five reservations. Not built. |
| A reserve for requests of medium size | A flood of such requests fills it. Not built. |
| **Count what each client and tenant holds** | Chosen. The invariant only ever bounded the *other* clients, so other tenants can use what those leave, and the bound on memory is unchanged. A tenant stops at three times the free bytes, so that something is left. |

The tenant of an incomplete request comes from its first argument, which arrives long before it needs a grant. A request that does not fit in the remainder
needs the right to exceed the limit. Giving that to the tenant that holds least was wrong: `session_progress_test` starved a tenant whose clients all held a part.
Tenants now take turns. [Write isolation](write-isolation.md) has the results.

## Free memory on top of the clients' peak

The hostile mix once took a follower to 1,043 MiB, against the bound of 1,024. Samples of `INFO` every 20 ms showed up to 334 MiB in the account, and two things outside it:

- The limiter returned free memory only above 712 MiB *plus the clients' bytes beyond 64 MiB*. At the clients' peak it thus kept free memory up to 982 MiB, and the next
  buffer of 64 MiB passed the bound. The threshold is now constant. Peak of one run of 25 s each: 909 MiB before, 853 MiB after.
- A cached row of 16 MiB occupies jemalloc's size class of 20 MiB, and the unused part is resident once the extent is reused. The cache charged 16 MiB, so a
  cache of 400 MiB took 500. Large entries are now charged by their size class. The peak fell to 832 MiB, and that of the test to 791 MiB.

Purging each large buffer when it is freed was not tried: packs share that arena, and would be faulted in again.

## Slow receivers

32 connections each scanned 20 MB and received 2 MB/s. All scans grew together until their tenant's share was full of beginnings. Then one at a time exceeded the share, and
blocked its tenant until its reply was sent. Another scan of 1,000 rows waited for up to 25 s. Each wait also had a new timeout, so some scans had no reply after 45 s.

| Option | Verdict |
| --- | --- |
| Send a reply while it is produced | The count of elements comes first, and a later page can fail. Not possible in RESP2. |
| Let a client take only a fraction of the free memory, as in the pools | On paper, each further large request takes a part of the rest, and 32 leave under 1%. Not built. |
| Serve medium requests from the pools | With 32 threads a pool has 3 MiB. Not built. |
| **A higher share for clients that hold up to 3 MiB, and waiting reads release their beginning** | Chosen. Without the second part, the beginnings of large reads would fill that share too. |

A read that has released its beginning waits for twice the size, and starts again on the same snapshot. A flood of medium requests now leaves an eighth of the queue to other tenants
instead of a quarter. All waits of a read share one timeout. In one run, the slowest other scan took 20 ms; 21 of the large scans were served, and 11 refused after 30 s.

## What remains

- A client that stalls while it exceeds the limit delays its tenant's requests of over 3 MiB, and the very large ones of others, by 5 s. One that transfers
  1 MiB every 5 s delays them until their timeout.
- The bound of resident memory is tested, not proven. The account does not see the gaps that a coalesced GET reads
  between pages, TLS buffers, or memory that the allocator retains. `IMPORT.COMMIT` is reserved by an estimate of eight
  times its size, and corrected after it is decoded.

## The shares in version 0.6.0

`--client-buffer-limit` is divided as follows.

| Share | For | When it is used up |
| --- | --- | --- |
| 3/8 | Requests that need over 256 KiB, and smaller ones that do not fit below | A [tenant](../docs/tenants.md) may hold three times what remains free. Its connections that need at most 1/32 of this share (3 MiB) may go on to seven times, so they do not wait for its slow receivers. One connection at a time may exceed that and the share, so any request within the limits above can finish; its tenant's others then hold as much as remains free. Tenants take turns at this. Within one, small requests go first, then those that have arrived completely, and the oldest of each kind. |
| 1/8 | Replies and unanswered writes of connections that have exceeded the first share, so that the next can start, and the old values that writes return | The next connection waits until they are sent or answered. |
| 3/8, divided among the threads | Smaller requests, which therefore do not wait for large ones | They use the first share. Cached reads need neither. |
| 1/8 | The pages that writes read, about 16 MiB per transaction at a time, and their old values until these fit in the second share | The write waits, within its timeout. So a pipeline of `GETDEL` commits at the pace of its receiver. |
