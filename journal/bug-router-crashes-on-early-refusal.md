# An early refusal of a large write crashed the router, or ended a shared link

**Symptom.** When the primary refused a large write for memory, the router crashed, or another tenant's `AUTH` got `NOAUTH`, or all writes on the link became indeterminate. Found by two independent testers (models), of the router and of the limits.

**Cause.** The router assumed that a reply follows the end of its request. A node refuses earlier, and skips the rest. The stream then had output but no attempt: the next window frame read the first element of an empty buffer,
and the stream passed to another client in the middle of a request. The node took that for a violation of the protocol, and ended the link.

**Fix.** The router closes a stream that it releases with unsent output, and a window frame no longer needs an attempt. The router cannot know whether the node has consumed what it has sent,
so the node closes only that stream if it cannot pass it on. Its close frame shows that nothing of the next client was executed, and the router sends that request again.

**Test.** `test_write_that_is_refused_before_its_end_affects_no_other_request` in tests/integration/test_router_links.py.
