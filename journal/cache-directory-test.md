# A fault test that injected no fault

`test_empty_old_corrupt_and_deleted_directory` once waited 90 s for `disk_cache_errors_total`. The first guess was that
the corrupted pages had become obsolete before anyone read them. Logging the file sizes showed otherwise.

The test waited for 50 disk hits, and then corrupted the files once. A page that is still queued for writing counts as a
hit, and the first write starts up to 100 ms later. In 3 of 24 runs of 0.1.0, four at a time on a loaded machine, both
files had 0 bytes at that moment, and no error came within 15 s. In the other 21 they held over 1.4 MB, and the first
error came within about 0.1 s. The node was right: nothing was corrupt. The copy that stands for an old directory was empty
in those runs too.

The test now also waits until the files hold 1 MiB. Its timeouts, workload and assertions are unchanged.
