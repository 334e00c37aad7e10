# Refusing reads beyond a thread's capacity

[One admission mechanism](admission.md) has replaced all of this except the test for an open loop.

**Problem.** Open-loop clients queued without bound. After 3 s at three times its capacity for scans, a thread answered
after 4.1 to 4.3 s at the median and needed 6.5 to 6.8 s to recover.

## The signal

| Option | Outcome |
| --- | --- |
| A standing delay, as in CoDel | Rejected on paper. 250 closed-loop clients at pipeline 256 have a standing delay of 50 ms, and a refusal only makes them send sooner |
| The kernel's receive timestamps | Rejected on paper. They measure delay too, and one `recv` reports one timestamp for all its segments |
| Growth of each session's backlog | Built. It is evaluated only for sessions that have one |

A closed-loop client has a constant backlog, and a bulk pipeline fills the 64 KiB input buffer at once. Only a client that
keeps sending without replies raises its peak repeatedly. The mark lasts 1 s and is not renewed by refusals, so a wrong one
ends. The repeated detection is what sets the p99 of about 0.15 s.

## Steps

Single runs of 3 s on a busy machine, with 250 connections and 100,000 to 200,000 scans/s against about 62,000.

| Version | Answer p50; p99, ms | Cause of the remaining delay |
| --- | --- | --- |
| Growth counted only while waiting for a turn | 4,496; 5,000 | Polls took 100 to 200 ms, so most backlogs were full before their fourth step |
| Short first turns while polls are long | 2,466; 3,624 | Backlogs filled during the first read's wait for freshness, which did not count |
| Growth counts during any wait; a separate test that the backlog does not drain | 14; 99 | But only 33,000 scans/s: rounds of 10 ms are half system calls |
| Rounds of 25 ms | 24; 161 | 55,000 scans/s. Kept |

Timers used to get 100 µs per poll, so all backlogged sessions together had the share of one connection. They now get as long
as the poll's watchers took. The median of closed-loop scans rose from 1 to 18-20 ms with that, at the same rate, because
no subset of the connections is favored any more; their p99 rose from 41-47 to 48-58 ms.

**A false positive.** With a slow disk, 56,087 of 480,000 reads were refused by threads that were a third idle. Waiting for a
prefetched page had counted as CPU time. That was fixed, and a refusal now also needs a thread without idle time.

## Before and after

`bench/measure_read_overload.py --generator-threads 16` on an idle 32-CPU machine, three alternating runs of `e6004af` and
`fe701e0`. [Performance](performance-0.2.0.md#read-overload) has the latter's figures.

| Before | Served, thousand/s | Answer p50; p99, ms | Recovery, s |
| --- | --- | --- | --- |
| Scans, closed loop | 108-114 | 1; 41-47 | |
| Scans, 1.5× | 82-94 | 1,938-2,600; 2,433-2,953 | 2.4-2.9 |
| Scans, 3× | 99-105 | 4,077-4,329; 6,409-6,778 | 6.5-6.8 |
| Shop mix, closed loop | 377-394 | 10; 15-18 | |
| Shop mix, 1.5× | 320-330 | 1,787-1,921; 2,231-2,517 | 2.2-2.4 |
| Shop mix, 3× | 335-349 | 2,349-2,466; 2,835-3,104 | 2.3-2.5 |

**The price is throughput**: the shop mix at 1.5× fell to 114,000-174,000 reads/s. In a profile, `recv` has 34% of the
thread and parsing 2%. A node that keeps up with its sockets gets one packet per request, while a node that lets them fill
gets coalesced segments. A cheaper refusal would therefore gain little.

**Detection is not complete** for small reads. At 3× it did not engage. On a busy machine at 1.5×, one run refused only 13% and
answered after 2.4 s. With 2,000 connections on one thread, the p99 was 1.3 s.

## A test that did not overload the node

Since refusals begin only after 2.5 s, `test_open_loop_clients_are_refused_and_others_are_served` sometimes saw none. On a busy machine its one calibration
gave up to 856 µs for a scan of about 90, and it slept a whole interval after sending, so it offered far less than five times the capacity.

| Sender, in 64 runs with 22 at a time | Runs without a refusal |
| --- | --- |
| As before | 12 |
| The fastest of 20 calibrations, and bursts that make up for delays | 2 |
| The same calibration, and sending counts towards the interval (kept) | 0 |

One of those two runs shows a real gap: the node took 57 s to answer 10 s of requests, and refused none. Probably the bursts made its connections look like bulk
pipelines, which get backpressure instead. That was not traced, and is not fixed.

## Bursts of over 64 KiB

They are still delayed instead of refused. Once TCP slows a sender down, its bursts arrive like one pipeline on a slow link, which must not be refused; `test_read_overload.py` has both, with
the same 80 KiB per burst. No rule on the arrivals can separate them, so none was built. A deadline that the client sends with each read could.

Both limits of the open-loop test are of this kind: for each, a client that must be refused and one that must not send the same bytes at the same times, until after the moment of the decision. A window that fills
slowly differs from no window only once it is full. So any rule of the node gets one of the two wrong, and they stay known issues.

## Refusing sooner

A node refuses nothing in the first 2 s of an overload. A shorter interval was tried in the simulated store of `session_overload_test`, which serves about 770 reads/s. The flood offers 3,000 reads/s. In the slowdown,
500 reads/s meet a store that is five times slower for one second.

| `kOverloadInterval` | The flood's first refusal; its slowest reply, ms | Slowest refusal in a later half second, ms | Reads refused in the slowdown; its slowest reply, ms |
| --- | --- | --- | --- |
| 1 s (kept) | After 2 to 2.5 s; 1,567 | 78 to 149 | 0; 752 |
| 250 ms | After 0.5 to 1 s; 487 | 81 to 129 | 353; 682 |
| 50 ms | Within 0.5 s; 209 | 76 to 209 | 0, probably because turns 20 ms apart then count as stalls; 752 |

So 250 ms cuts a flood's first delay to a third, but fails an eighth of the reads around a slowdown from which the node recovers by itself, and those gain 70 ms. The backlog of a flood grows faster than
the earlier arrival rate, and that of a slowdown cannot, so a second rule could separate these two. It was not built, because a load step onto a new hot set is a flood by that rule. That step has to fail no read, and its
backlog drains as the cache fills. Which of the two a node faces shows only later.
