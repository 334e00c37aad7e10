# Pipelines that began without a table got a CPU share per connection

**Found by** an independent tester (a model) of the server.

**Symptom.** With 800 connections of one tenant in snapshots, another tenant's gets took 100 ms instead of 0.4 ms.

**Cause.** A turn was charged by its first request. If that had no table or was inline, the connection itself was charged.

**Fix.** Such a turn belongs to the connection's previous tenant, which is now also learned from the turn's later requests.

**Cost.** `PING` on a busy tenant's connection waits for that tenant's turn.

**Test.** `PipelinesThatStartWithoutATableUseTheShareOfTheirTenant`.
