# Open: a hung device whose queue another program fills stops the reader threads

**Found by** a model that read the manual, and reproduced on a loop device with 300 reads of another process.

**Symptom.** A read that needs the disk gets no reply until the device recovers.

**Cause.** `io_submit` blocks on the full queue in spite of `RWF_NOWAIT`. The node limits only its own requests.

**Not fixed,** and no fix was built. It would have to submit every read from another thread, which adds a thread switch to each disk read.

**Test.** `test_hung_disk_whose_queue_another_program_fills_blocks_no_thread`, expected to fail.
