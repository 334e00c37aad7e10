# Cold pipelines stayed on a follower without the store

**Found by** an independent tester (a model) of the clients.

**Symptom.** Ten clients sent pipelines of 40 cold gets and scans through a router, and one of two followers lost the store. Long after that, some pipelines still took 2 to 6 s.

**Cause.** A stalled read was not repeated on a node that had answered a small read after more than 500 ms in the last 2 s, which counts as a backlog. The last reads of
a single cold pipeline take that long on an otherwise idle node. A trace showed that this condition had blocked the repetitions, and that the healthy follower had no stalls.

**Fix.** Such a reply no longer prevents the repetition of a stalled read. A stall or a refusal of the alternative still does, and it must have at most half as many outstanding reads.
Under the tester's load, the slowest pipeline took 2.7 s in two runs before the fix. After it, that was 0.9 to 1.1 s in four runs and 1.8 s in a fifth.

**Cost and limits.** A node that has a backlog but refuses nothing can get another node's stalled reads, until it has half as many outstanding. The follower without the store
stays `local`, since it serves its cached rows, and both followers' weights still fall under this load. So it gets some cold reads, which take about 350 ms longer.

**Test.** `StalledPipelineIsRepeatedOnAFollowerThatHasAnsweredAColdPipeline`. `BacklogIsNotMultiplied` covers the overload.
