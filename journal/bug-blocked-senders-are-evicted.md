# Nodes and routers closed clients that send a whole pipeline before they read

**Found by** an independent tester (a model) of the router and the nodes' memory.

**Symptom.** Sixteen redis-py clients each pipelined 30 MB of `GETDEL` and `SET`. Half of the connections were reset, and over 500 deleted values reached nobody.

**Causes.** Short of memory, both stopped receiving from a client, which was then blocked in sending and read no reply. After 5 s they closed it for that stall. A router also passed the turn on after one request,
while that connection kept up to 64 MiB of input. These backlogs added up to twice the limit, where it closes the largest connections.

**Fix.** A connection whose input waits for memory is not stalled. The router checks that its socket has input, and reports progress to the primary for it. A connection keeps the router's turn until it has
worked off its backlog. As on a node, the router stops reading ahead once that client has received 16 MiB, so an endless pipeline still passes the turn on.

**Cost.** Clients that are really stalled, and have more input than fits, are closed one after the other as they get their turn, not all after 5 s. The old values of blocked senders keep their memory, so other
writes of their tenant that return values wait, and can get `UNAVAILABLE`. The tester's case took 66 s on a node and 25 s through a router, on a busy machine.

**Tests.** `ClientsThatSendAWholePipelineBeforeTheyReadAllFinish` and `SessionMemory.ClientWhoseInputWaitsForMemoryIsNotStalled`.
