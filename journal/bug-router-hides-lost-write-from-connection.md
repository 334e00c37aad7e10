# A routed connection read earlier values after a repair, without an error

**Symptom.** A connection wrote `paid`, a repair discarded that write, and the connection's next read returned `open`. Found by an independent tester (a model) of upgrades and repairs.

**Cause.** The router raises a read's `AFTER` to its tenant's position, and a node looks up only that position in its gaps. Once another client had passed the gap, no node saw the connection's own position.

**Fix.** A read without a token of its client carries the connection's position as `TOKEN`. That alone was not enough: a string read and a log command take no token, the client's token occupies the option,
and a write moves the connection past the gap without any check. So a position from the time of an earlier primary is *unverified* (`SessionPosition`). The connection's next read is followed, on the same stream, by an empty
`TABLE.LIST` with that position as its token. It follows the read, since a check before it could see the history before a reload.

The connection gets `DIVERGED`, and is then closed, as a direct one is when its node stops. Otherwise a pooled connection would fail for as long as its application runs.

The first version compared the position with that of the new primary's first report. An independent tester (a model) of the fix showed that this covers only a repair: after a rollback or an accepted loss,
the primary stays *below* the lost position until its first write. The router now counts the changes of the primary, and each connection keeps the count of its highest position.

**Cost.** One small read per connection and change of primary, and one option per read while the tenant is ahead of the connection.

**Limit.** If a follower serves the new history before the router has a report of its primary, only reads of rows without a token are checked.

**Test.** tests/faults/test_router_lost_positions.py.
