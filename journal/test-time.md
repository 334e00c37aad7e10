# The time of a full test run

A full run took 12 minutes on 32 cores, with its stages in sequence. Builds and clang-tidy use every core, while the
tests on real processes mostly wait.

| Change | Reason or measurement |
| --- | --- |
| The sanitizer builds and the linters run beside the tests, under `SCHED_IDLE` | They yield to any test process at once. On a machine that other work saturates they starve: the linters took a minute to reach their first check at a load average of 46. |
| PHP, Go, Node.js and HAProxy are installed during the release build | Only the tests on real processes need them. The 22 tests of stock clients share the workers of the `release` stage, and alone take under 30 s on two cores with four workers. |
| pytest assigns one test at a time (`--dist loadgroup`) | By default a worker gets a range of consecutive tests, and long tests are neighbors. The 1,654 tests of the `release` stage took 614 s on an idle machine, and with this change 541 s at a load average of about 70. |
| Five pytest workers for every eight cores, instead of four | The tests of the `release` stage take 7,800 s in total, most of it waiting. |
| Test stages stay sequential | Running them together would add load to the fault scenarios, whose timeouts are real. |
| clang-tidy results are cached by the hash of the rewritten includes, the flags and the configuration | Plain preprocessor output was rejected as a key, because it drops `NOLINT` comments and macro definitions. |
| clang-tidy 22 replaces 19 | A profile of 19 was flat: no check took over 6%, because all of them match against the system headers. Three files: 23.6 to 9.8, 29.6 to 9.3 and 28.4 to 9.1 CPU seconds. All 305 files now take 2,060 CPU seconds on a saturated machine. New style checks that conflict with the code are off. |
| `src/cli` is not optimized in the sanitizer builds | One file: 25.1 to 8.7 CPU seconds with ASan, 12.6 to 6.8 with TSan. |

Not done:

- `-O0` for all sanitizer code gains little (a protocol file 5.4 to 5.2 s, a test file 12.0 to 8.1 s) and slows the tests.
- Precompiled headers would attack the real cost: parsing is 3.0 of that protocol file's 4.6 s at `-O2`. But a
  precompiled header holds absolute paths, so a fresh clone would be expected to miss the compiler cache that it now hits.
- One clang-tidy run per directory would parse the shared headers once, but files reuse names in anonymous namespaces.

With a warm compiler cache, all stages take 7.7 minutes on 30 cores, and the `release` stage alone 14 minutes on two. The
other stages have not run on two cores.

## Fault tests with log nodes

The stage `log-nodes` had 27 tests. 643 further fault tests that use the fixture `cluster` were run with `--log-nodes`. About 370 are now marked, and each passed twice.
The second run used a build whose followers cannot prove their freshness without a primary, which exposed three tests that passed only if the last write happened to be stored. The marked tests add about 13 CPU-minutes, and the 17 on MinIO 3.

| Not marked | Tests |
| --- | --- |
| They fail, or a case of the same function does. Most count segments, expect an outage of the store to stop writes, or refuse the backup of the root that `fstore log` waits for. Not all were examined. | 113 |
| The option has no effect, since they start their primary in another way | 67 |
| They aim faults at segments of the store's log | 55 |
| Expected failures, and functions whose cases were not all run | 35 |

One failure was [a lost write](bug-deposed-primary-acknowledges-lost-write.md). Another was [a primary that stayed on a slow store](bug-slow-store-keeps-commits.md).
