# Positions in ROLE, TOPOLOGY and INFO decreased

**Found by.** Independent testers (models) of the router and the server.

**Symptom.** A router's `ROLE` gave 101, 41 and 0 while the nodes restarted. A recovering node reported 0 in `TOPOLOGY` and
`slave_repl_offset`.

**Cause.** The router reported the highest position of the present processes, and a node reported a default for an unknown one.

**Fix.** The router keeps the highest that it has reported. A node without a position omits it from `TOPOLOGY`, which a router of
0.3.0 reads as before, and gives -1 in the fields of Redis.

**Cost.** None. A restarted router has no memory of its earlier replies.

**Test.** `PositionInRoleSurvivesARestartOfAllNodes`, `test_recovering_node_reports_no_position`. The first also passes on 0.3.0, whereas
`test_position_in_role_does_not_decrease_while_the_only_node_recovers` fails there.
