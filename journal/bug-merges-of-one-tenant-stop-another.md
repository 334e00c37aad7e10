# One tenant's bulk insert stopped the writes of another

**Found by** an independent tester (a model) of the storage engine.

**Symptoms.** Beside a bulk insert into 32 tables, another tenant's 3 MB/s on one table of 64 MB got `UNAVAILABLE` from the 12th second on. With 32 limited tables, so did the only small write, of 10 kB.

**Causes.** Merges of runs had strict priority over all merges into bases, and also kept those from starting. The backlog limit was divided by table, and so was the reserve for small writes, in advance.

**Fix.** Steps are ordered by start-time fair queueing over tenants, and a tenant's merges into bases get a quarter of its bytes. The order alone is not enough: a checkpoint frees a step's memory before its compaction is
queued again, so the queued steps of others take it. Tenants therefore also have max-min fair shares of that memory, and of the backlog limit. A forced or limiting merge starts beside the many merges of other tenants.

All tables without credit share one reserve. Hundreds of connections can exhaust that, so several tenants also get equal parts of a second one.

**Cost.** A tenant with a bulk load merges more slowly while another has merges: it gets at least an equal share. If merges stop altogether, the backlog grows by up to 512 KiB a second instead of 256.

**Tests.** `BacklogTest.MergesOfOneTenantDoNotDelayTheWritesOfAnother`, `StepQueueTest`, and the two tests of the reserve in `WriteCreditsTest`.
