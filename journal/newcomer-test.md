# A newcomer follows the manual

A model that had not seen the project followed the README and the tutorial at 0e94245a, in a fresh clone and then with the installed Debian package. From the manual alone, it then
added log nodes, used Flask-Session and Django's cache, let rows expire, read the change feed and switched to a standby. The machine had no running systemd, so the
services were not started. `scripts/test.sh` was not run, and `scripts/run.sh` only at a small size.

Every documented command worked, and mistyped options and addresses got clear messages. `tests/docs` had missed the following, because it runs each page alone, takes
any number for any other, and skips the installation.

| What happened | Change |
| --- | --- |
| **The standby's planned switch did not wait.** It searched the output of `fstore inspect` for `log_end_position`, which only `--json` prints, and compared two empty strings. A user would have promoted the standby without the last writes. | It searches for `log end position`, and the example shows the line, so the test fails without it. |
| The README left its cluster running on the tutorial's ports. The tutorial's nodes exited, `start_node` took the other cluster's replies for theirs, and the import said "holds no database". | The README stops its cluster, and the tutorial names its ports. |
| `scripts/run.sh --help` started eight followers, and ended with a Python traceback. | Each script prints its header for `--help`. |
| Pasting the README's block gave "Connection refused", and `scripts/build.sh` does not install `redis-cli`. | The README says to wait, and names the package. |
| The tutorial's only stated way to MinIO was the whole test suite, and it did not say how `fstore` gets on `PATH`. | It has the commands. |
| A write after the switchover returned 1799556874738001 where the tutorial showed 6. | The tutorial shows and explains it. |
| The first read printed two numbers that the tutorial omitted, and explained only two sections later. | They are explained there. |
| The README recommends a router, and the tutorial had none. | It has a section. |
| The first example of expiry failed with `NOTABLE`. `ROW.PUT t k v EX 10`, as in Redis, wrote a second row and set no deadline. | The example creates its table, and the page warns. `EX` is a valid key, so the server cannot refuse it. |
| After installing the package, `fstore status` said "--store is required". | The example passes `--config`. |
| The changelog's entry was one list of 1,950 words, with the upgrade's conditions spread over it. | It has numbered steps and sections, in about 1,450 words. |

`imported 2 rows in 1 tables` stays, because scripts may parse that line.
