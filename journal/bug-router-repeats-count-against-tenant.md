# The router's repetitions count against a tenant's limit

**Found by** an independent tester (a model) of the router.

**Symptom.** Tenants with `reads=25` sent one routed pipeline of 20 reads each. 124 of 60,000 reads were refused for the limit, and none on a direct connection.

**Cause.** If a reply would go backward, the router repeats the rest of the pipeline, usually on a node that has already run most of it. The node charges every attempt.

**At first no fix was implemented.** Two were considered:

- A node cannot exempt a repetition, because the router logs in as the client's user. A client could mark its own reads in the same way.
- Repeating a tenant's refusal on another node would give the tenant more than its limit.

**Test.** `test_tenant_below_its_read_limit_is_served` in `tests/integration/test_router_repeats.py`.

**Fixed later.** A pipeline now stays on one node, so its replies cannot go backward, and nothing is repeated for order. See [the links](router-links.md#pipelines-stay-on-one-node).
A hedge still counts on the second node, but a refusal there does not reach the client while the first attempt is outstanding.
