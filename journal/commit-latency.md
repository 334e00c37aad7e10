# Where a commit's time goes

**Problem.** At 10,000 writes/s the median commit took 0.9 ms, against 0.25 for one round trip and one `fdatasync`. With 1 ms between nodes it took 2.7 to 3.0 ms, against 1.5.

All latencies here are from an idle 32-core AMD EPYC virtual machine with Linux 6.18, on which three log nodes and two followers share one virtio disk without forced unit access.
Each variant was behind a variable in a throwaway build, and ran three times in turn, for only 3 s after 2 s of warm-up. The command was `bench/run.py commit --systems fstore --data-mib 16`.

## The breakdown

It follows from the primary's `write_duration`, a log node's `sync_duration` and its number of syncs, in the middle run of each. The rows are means, except the first. In µs:

| Part | Before | After | The limit |
| --- | --- | --- | --- |
| Median at the client | 1,010 | 700 | 255, and 1.5 times that is the target |
| Mean in the primary | 891 | 632 | |
| One cycle, from one batch to the next | 524 | 380 | |
| Of that, the write and the sync, as the log node's network thread sees them | 406 | 264 | 200 on the idle device, for one writer that sleeps |
| Of that, three sends, the replies and applying the batch | 118 | 116 | 50 |
| Waiting for the batch in flight: half a cycle | 262 | 190 | 0 |
| The rest in the primary: two handovers between threads, validation, and the mean's share of slow cycles | 105 | 62 | |
| Outside the primary: the generator's two wakeups and its round trip | at least 120 | at least 65 | |

A thread that sleeps and wakes up on a busy CPU of this kind of machine uses 24 µs of CPU time, and 38 if it has a timer before the next tick. The frame's thread did so three times per commit.

## Variants

In ms. From the fourth row on, each includes the tolerance, receivers that resume from their socket's event, and at most one send to the followers in 500 µs.

| Variant | Median | p99 | Mean sync, µs |
| --- | --- | --- | --- |
| Before | 1.11, 0.89, 1.01 | 6.2, 2.3, 3.3 | 428, 359, 406 |
| Polling tolerates 30% of run delay instead of 3 | 0.93, 0.84, 0.92 | 4.9, 2.5, 2.7 | 392, 361, 383 |
| Only this: the network thread submits the write, with `RWF_DSYNC` | 0.76, 0.71, 0.68 | 4.0, 2.7, 3.4 | 268, 262, 271 |
| Both | 0.68, 0.69, 0.56 | 4.7, 3.0, 2.8 | 254, 257, 213 |
| **It submits the write, and then `IOCB_CMD_FDSYNC` (chosen)** | 0.70, 0.76, 0.63 | 2.6, 3.0, 2.3 | 264, 290, 246 |
| `RWF_DSYNC`, and a batch every 150 µs | 0.68, 0.68, 0.63 | 2.8, 2.5, 2.6 | 254, 250, 222 |
| `RWF_DSYNC`, every 300 µs, and no erasure at all | 0.70, 0.68, 0.61 | 2.5, 2.6, 2.5 | 254, 247, 233 |
| The same, with erasure in writes of 64 KiB instead of 512 | 0.74, 0.76, 0.71 | 2.8, 2.6, 2.3 | 271, 278, 256 |
| With 1 ms between nodes: before | 2.74, 2.67, 2.65 | 8.9, 4.3, 4.6 | 475, 459, 446 |
| **With 1 ms: `RWF_DSYNC`, and a batch every 250 µs (that spacing was chosen)** | 2.02, 1.99, 1.93 | 3.8, 3.7, 3.1 | 251, 243, 233 |

- **Asynchronous writes.** [An earlier trial](log-node-storage.md#shortening-the-commit) had rejected them because `io_submit` can block. The disk cache has since got a
  [standby thread](disk-submission.md) for that, and the log node uses the same queue. A frame that the kernel refuses, or one above 256 KiB, still goes to the thread.
- **A separate sync.** `RWF_DSYNC` is about 8% faster in the median. But it runs the flush on the CPU of the device's interrupt, which can be a follower's, and it had the worse p99. By its source, gVisor also ignores the flag.
- **The tolerance** now applies only to log nodes, although the trial changed it in every process. A reader should give way to other threads sooner.
- **The spacing** gains nothing over loopback: the wait only moves from the primary to the member, and there are a third more syncs. It is therefore 1 ms less the round trip, and at least 250 µs.
- **Wrong guess:** erasure was expected to decide the p99, since it writes as much as the frames, in one burst a second. Without any erasure, the p99 was the same. So trimmed frames are not reused without zeroing.
  The primary's longest callbacks, which encode a segment or release the overlay, take about 0.5 ms and a quarter of a percent of its time, so they do not explain it either. The p99's cause is not known.

## What stands in the way

The median is still 2.5 to 3 times the limit over loopback, and 1.3 times with 1 ms between nodes. A write waits for half a sync and then for its own, and the shared device's sync takes 260 µs.
Those 390 µs alone exceed the target of 380. Only overlapping syncs would remove the first part, and this device queues them: with a batch every 150 µs, the members synced back to back and the median did not change.
They would also need a rule for a hole before an intact frame. Three separate devices were not measured.

## The followers' side

**Order.** A batch used to go to the followers after the replies to its writers. If the primary failed in between, every read that named the acknowledged position waited for the takeover, and a router names it for a whole tenant.
It now goes to all followers first, which delays the replies by one system call for each, and undoes [an earlier change](write-throughput.md). The figures above do not include that.
Batches of 32 KiB or more are sent by another thread, so for them the window is only shorter.

**Proofs.** A profile of a follower's control thread, at 2,200 proofs a second, put 36% of its time in sending probes, 14% in waking readers, 10% in applying batches, and most of the rest in 2.5 sleeps per proof.
So proofs, not batches, are its cost. With `bench/run.py peak` on 768 MiB, at 40,000 reads/s and 20,000 writes/s, for 4 s each. One run of the first row had much steal time and is in parentheses.

| Variant | Median of cached `LATEST` reads, ms | Of cached first reads | Control thread, cores | p99 of all reads |
| --- | --- | --- | --- | --- |
| Before | 0.54, (0.96), 0.50 | 1.00, (1.93), 0.96 | 0.37, (0.29), 0.38 | 2.0, (6.2), 1.7 |
| Receivers resume from their socket's event, and a probe follows the last reply, after at least 250 µs | 0.54, 0.50, 0.48 | 1.00, 0.95, 0.88 | 0.38, 0.37, 0.39 | 2.1, 1.9, 1.5 |
| `RWF_DSYNC`, a batch every 300 µs, sends to followers every 500 µs, probes as before | 0.62, 0.63, 0.57 | 1.25, 1.20, 1.02 | 0.31, 0.32, 0.32 | 2.8, 2.6, 2.2 |
| The separate sync, sends every 500 µs, and 400 µs between probes | 0.59, 0.55, 0.60 | 1.06, 0.93, 1.06 | 0.31, 0.31, 0.29 | 2.1, 1.5, 2.7 |

No variant made proofs cheaper: each saved CPU time only by making reads wait. Of the second row, only the resumption was kept, which removes a pass through a busy primary's queue; its own gain is within the noise at this rate.
The spacing of sends was dropped for the order above.

Proofs on the reader threads would avoid the sleeps, and by estimate save 0.1 to 0.15 of the follower's four cores. They were not built. Each reader would need its own four connections, and it would have to publish the proof
under the engine's writer mutex, behind whichever thread applies a batch or adopts a checkpoint.

**Batches.** On a busy machine, `bench/run.py ssd --phases shop` with 8,000 reads/s and 10,000 writes/s ran three times with `--log-nodes 0` and `3` in turn:

| | Store only | Log nodes |
| --- | --- | --- |
| CPU time of the readers per read, µs | 45, 50, 46 | 41, 49, 43 |
| Control thread, cores | 0.017, 0.020, 0.022 | 0.052, 0.052, 0.047 |
| Its receives a second | 237, 237, 228 | 1,151, 681, 829 |

A read costs no more, and each further receive costs 38 to 73 µs. That was under 1% of four CPUs here. The idle machine commits 2,650 batches a second, which by extrapolation take 2.5 to 4.8%.
