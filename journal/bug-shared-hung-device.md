# A hung device whose queue another program filled stopped the reader threads

**Found by** a model that read the manual, and reproduced on a loop device with 300 reads of another process.

**Symptom.** A read that needed the disk got no reply until the device recovered.

**Cause.** `io_submit` blocks on the full queue in spite of `RWF_NOWAIT`. The node limits only its own requests.

**Fix.** Each `AioQueue` passes the reads of a loop iteration to its own thread, which submits them. The loop still takes the completions from the ring, so it
notices the stall and suspends the disk as usual.

**Cost.** One more thread for each reader and for three background threads, and one wakeup for each batch. Three alternating runs on an idle machine with 32 AMD EPYC cores, 4 of them the
follower's, of `bench/ssd.py compare --systems fstore --value-formats json --rounds 1 --data-mib 3072 --phases shop gets saturated --warmup-seconds 4 --seconds 8`:

| | Before | After |
| --- | --- | --- |
| `shop` at 40,000 reads/s, p50 in ms | 0.10, 0.12, 0.11 | 0.16, 0.14, 0.14 |
| The same, p99 in ms | 0.54, 0.67, 0.59 | 0.88, 0.82, 0.79 |
| `saturated`, thousand reads/s | 159, 155, 152 | 141, 153, 143 |

The figures of the manual were measured before this change.

**Test.** `test_hung_disk_whose_queue_another_program_fills_blocks_no_thread`.
