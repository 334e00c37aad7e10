# On a full file system, the disk cache stored no further pack

**Found by** an independent tester (a model) of followers and their disk caches.

**Symptom.** With 1 MiB used of a file of 32 MiB, every further pack was downloaded and discarded. The coverage fell to 3%.

**Cause.** The data file was preallocated, but the index file grew with each record.

**Fix.** The index file's space is allocated with the data file's, one record for each block. `FALLOC_FL_KEEP_SIZE` keeps its size, so a start reads no more than before.
Treating `ENOSPC` as a limit on the records would have left a database of many small packs uncovered.

**Cost.** 0.4% of the data file's size, which `--disk-cache` already included. A file system that copies on write can still refuse any write.

**Test.** `PackFillerTest.FullFileSystemLeavesEveryBlockOfTheDataFileUsable`, and `tests/disk_limits/test_disk_cache_on_full_file_system.py`.
