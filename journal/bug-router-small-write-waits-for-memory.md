# A small routed write waited for the router's memory

**Found by.** A developer (a model), who looked for the mistake of the nodes' write timeout in the router.

**Symptom.** Above `--client-buffer-limit`, a write at the head of a backlog of over 64 KiB was not sent until its connection had the turn. Each stalled
connection ahead of it added 5 s, whatever `--write-timeout` was.

**Cause.** A connection without the turn started no request, although a small write that has been received needs almost no further memory.

**Fix.** Such a connection has up to 16 KiB of writes and transactions in flight, and keeps its position in the queue.

**Cost.** A connection without the turn can hold about 64 KiB more. A larger write still waits for its turn, and so does one behind a read.

**Test.** `SmallWritesOfALargeBacklogDoNotWaitForTheTurn`.
