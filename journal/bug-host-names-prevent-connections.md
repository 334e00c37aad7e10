# Only a name's first address was tried, and slow lookups prevented every connection

**Found by** independent testers (models) of the platform and of other systems' failure reports.

**Symptom.** `localhost:7401` was unreachable on Debian, where it names `::1` first, and promotable followers deposed such a primary. While each lookup took 5 s, no node or router could open a connection,
so there was no takeover either. The store's client worked in both cases.

**Cause.** Connections to nodes had a resolver of their own. It returned one address, remembered nothing, and discarded a result that arrived after the connection's timeout.

**Fix.** That resolver is deleted. Nodes and routers use the store client's `HostResolver`, one for each address, and its `connect_to_any_address()`; the tools use the latter.
A connection counts as refused only if all addresses refuse, because the router and `fstore upgrade` take that for proof that no process runs.

Using the remembered addresses at once, as the store's client did, would send the first connection to a restarted pod to its old address. So a result that is over a second old waits for a new lookup, for at most 100 ms, and not at all after a slow one.
Each lookup has a detached thread, since a pool of four could be filled by hung names, and joining one delayed the exit.

A listener still binds only the first address of its name. Every client of fstore now reaches it by that name.

**Cost.** A connection starts after its TCP handshake instead of during it, which adds no round trip. A name that a process has never resolved still needs one whole lookup.

**Test.** `tests/faults/test_name_lookups.py`.
