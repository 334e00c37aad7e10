# Nodes and routers closed clients that send a whole pipeline before they read

**Found by** an independent tester (a model) of the router and the nodes' memory.

**Symptom.** Sixteen redis-py clients each pipelined 30 MB of `GETDEL` and `SET`. Half of the connections were reset, and over 500 deleted values reached nobody.

**Causes.** Short of memory, both stopped receiving from a client, which was then blocked in sending and read no reply. After 5 s they closed it for that stall. A router also passed the turn on after one request,
while that connection kept up to 64 MiB of input. These backlogs added up to twice the limit, where it closes the largest connections.

**Fix.** A connection whose input waits for memory is not stalled. The router checks that its socket has input, and reports progress to the primary for it. A connection keeps the router's turn until it has
worked off its backlog. As on a node, the router stops reading ahead once that client has received 16 MiB, so an endless pipeline still passes the turn on.

**Regression.** An independent tester (a model) of this fix stalled such a connection for each of 32 tenants. The node closed one every 5 s, and refused another tenant's writes of 4 MiB for over 30 s. Only taking a client's input
shows whether it is blocked or stalled. So the exception now applies only to a connection with a write's values, or while all waiting requests belong to one tenant. Pipelines of reads can thus still be closed if several tenants exhaust the memory at once.

**Cost.** Such clients that are really stalled are closed one after the other as they get their turn, not all after 5 s. With 16 of one tenant, that tenant's read of 8 MiB was refused after 30 s. The old values of blocked senders keep their memory, so other
writes of their tenant that return values wait, and can get `UNAVAILABLE`. The tester's case took 66 s on a node and 25 s through a router, on a busy machine.

**Tests.** `ClientsThatSendAWholePipelineBeforeTheyReadAllFinish`, `StalledSendersOfManyTenantsAreEvictedTogether` and `SessionMemory.ClientWhoseInputWaitsForMemory*`.
