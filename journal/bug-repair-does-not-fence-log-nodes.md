# A repair did not fence a primary on log nodes

**Symptom.** The root was damaged, and the primary reached only its log nodes. After `fstore repair --apply` had printed `loss: none`, that primary still acknowledged writes. Found by reading the code.

**Cause.** A repair fences by its term, but a commit on log nodes does not read the root. A takeover seals the generation that the root names, and the repaired root may name none, or an older one.

**Fix.** The tool seals every generation of the database on each log node that answers, before its second diagnosis. A lost root does not say which generation is in use, so it seals all.
If the primary then replaces its generation, the root changes, and the second diagnosis or the conditional PUT fails. If a log node answers but refuses the seal, nothing is repaired.

Sealing after the root was rejected: writes between the plan and the seal would be lost under `loss: none`.

**Limit.** If two log nodes do not answer, nothing can stop a primary that reaches them. The plan says so in a `loss` line, which it used to omit when it ended the log early.
