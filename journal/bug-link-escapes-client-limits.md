# Any user could lock all routers out of a node with `LINK`

**Symptom.** A user without rights opened 262,144 streams on one link. The node grew by 774 MiB, and routers could open no stream, even after that user was deleted. Found by two independent testers (models).

**Cause.** `LINK` needed no right, since each stream has a login of its own. But streams do not count toward `--max-clients`, and the link's own login was never checked again.

**Fix.** `LINK` needs `monitor` or `replicate`, which the manual already asked of a router's user. Once its user has lost both, is deleted or has another password, a link drains as on a stopping node, for at most `--write-timeout`.
Counting the streams of other users toward `--max-clients` was rejected: one connection could still have taken every slot, and streams would have needed a login timeout and eviction too.

**Cost.** A router whose user has neither right no longer works. A change of the router's own password replaces its links, which ends the snapshots on them.

**Regression.** An independent tester (a model) of this fix found that such a router was ready, logged nothing and failed every request, since its probes need no right.
Now a node that refuses `LINK` is unusable, with the reply as the logged cause, and the router tries a link once a second.

**Tests.** `test_link_needs_a_right_of_a_router_and_ends_without_it` and `test_router_without_the_right_for_links_is_unready_until_it_gets_it` in tests/integration/test_router_links.py.
