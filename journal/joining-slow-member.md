# A slow member that joins the shared cache

Seed 50732 of version 0.4.0 delayed an adoption by 2,150 ms. The slow node had another member's id, and joined under a new one while it was already slow.
Until a peer's first reply, a node gave its packs no substitute and read from it, but did not wait for its copies. So the adoption's reads took 1.5 s to time out, and
the next adoption then waited the usual 0.7 s to find the same member slow.

A peer without a first reply now counts as an expected holder, so only the 0.7 s apply. With that change enabled from the start of the fault, the same execution
has a delay of 650 ms. Shorter timeouts for background reads were not tried, because they would also affect busy peers.
