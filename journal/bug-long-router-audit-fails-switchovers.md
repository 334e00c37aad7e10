# The long router audit found refused writes in planned switchovers

**Found by.** The router audit with `--long --seed=1`.

**Symptom.** Routed writes got `UNAVAILABLE` in planned switchovers. On a busy machine, four runs of four ended earlier, with no commit for 30 s. Version 0.3.0 got
through the same faults.

**Cause.** Not the router: takeovers took longer than its 3.5 s. The harness had one thread for each proxy, and contention for the interpreter lock limited them
to about 600 store requests a second. The search for lost segments sent about 100 GETs for each unsealed term, so another candidate deposed a slow one, which added a term.

**Fix.** One listing has replaced that search. The audit then finished, but one switchover still took 7 s behind the saturated proxies. They now share one thread, which
halves their CPU time. No limit, fault or workload changed.

**Test.** The same run, which passes, now with a limit of 4 s for routed writes.
