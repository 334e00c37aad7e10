# Dropping many tables wrote a quadratic amount of manifests

**Found by** an independent tester (a model), as a lead; a unit test confirmed it.

**Symptom.** After 66,000 tables with interior pages were dropped, a checkpoint released 1,024, and its manifest listed all others. By calculation, a million tables make 1,000 manifests of up to 33 MB, which a cold start reads together.

**Cause.** A manifest has the complete list of unreleased subtrees, and the list did not count towards the next full catalog.

**Fix.** A checkpoint releases all roots that are leaves, at least 1/32 of the list, and whatever exceeds 2,097,152 entries. The list counts towards the next full catalog.

**Cost.** Checkpoints after such a drop take longer.

**Tests.** `LinearCostTest.CheckpointReleasesAFractionOfManyDroppedTables`.
