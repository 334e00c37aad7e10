# The simulator dropped the first frames of a link

**Found by** seed 5638, in which a routed read never got its reply.

**Cause.** The simulated server looked for a finished `LINK` only right after a message. This one had waited for its turn, so the router's first frames went to the ended session. The real server
acts on each change of a session's state, and does not have this fault.

**Fix.** The simulated server checks before it passes a message on. The seed passes.
