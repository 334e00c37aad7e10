# Configuration and packaging

## Options from variables and a file

The goal was one mechanism for every option of every subcommand, with arguments above variables above the file.

| Option | Result |
| --- | --- |
| CLI11's `set_config()` and `envname()` | Rejected after reading version 2.1.2. It applies the file before the environment, processes a file only on the root command, has no key that several subcommands share, and reports a bad value without its source. |
| A strict TOML library | Gives line numbers, but rejects `memory-cache = 4GiB` without quotes, and is one more dependency. Not built. |
| Boost's INI parser | Keeps quotes and trailing comments as part of a value, so a quoted path would silently name another directory. Not built. |
| CLI11's file parser, with values applied by one callback | Chosen. The callback walks the options, so a new option needs no further code. |

CLI11's parser needed three guards. It cuts a line at `#` even between quotes, gives a key without `=` the value `true`,
and splits a value at commas and spaces. Each now ends in an error that names the key.

A flag set to `false` is left unset, because some commands only count a flag's occurrences.

`fstore cluster` passes its environment to its children. With `FSTORE_ADVERTISE` set, every node would have advertised
one address, and with `FSTORE_CACHE_DIR` shared one directory. Parsing therefore removes the option variables.

`FSTORE_PASSWORD` is not an option, so at first `password-file` in a shared file outranked it, and an operator's tool
would have sent the node's password under the operator's name. The variable now suppresses that key.

## The package

CPack was chosen over debhelper because it packages the same `install()` rules from an existing build directory, in
about 4 s, so the tests can afford it. The cost is three short maintainer scripts. They honor `DPKG_ROOT`, which lets the
tests run the real `dpkg --install` and `--purge` in a directory. `lintian` was run once; apart from the changelog that
was then added, it noted the missing manual page, the copyright line without a year, and the intended mode 0600.

`ExecStart=fstore` has no path, so one unit works under `/usr` and `/usr/local`, whatever `--prefix` is given at install
time. An upgrade restarts nothing, because a configuration manager would otherwise restart all nodes at once.

The units have not run under systemd, which is not the init process of the development machine. Instead, `strace` of a
cluster with a disk cache and pinned readers under the shop workload showed 76 system calls, all within the units' filter.
`systemd-analyze security` rates the exposure at 1.6 of 10.

GCC 12 is rejected at configuration time. It destroys temporaries in `co_await` expressions twice without a
warning, and it is what a plain `cmake` selects on Debian 12.

## The units under systemd

CI has no running systemd, so the package was installed once on a disposable Debian 12 machine, with systemd 252 as the
first process of its own namespaces. The three services started, served a write and a read, survived a reload, a SIGKILL
and restarts, and stopped with status 0.

It found one defect. That version's `@system-service` lacks `cachestat`, which failed with `EPERM`, so every disk cache hit
would have gone through the cache's threads. The units now allow it by name.
