# The first primary of a standby raced with the copier

**Found by** independent testers (models) of the standby and of earlier leads.

**Symptoms.** If the source changed its primary while `fstore primary` started on the standby, that node stayed a follower for good, and `PROMOTE` failed once.
If the copier had ended between its root and its seals, `fstore inspect --verify` reported missing seals for good.

**Causes.** The copier raises the term in the standby's root, and the role machine took every changed term for the claim of another node. Only the copier wrote the seals of the terms whose log it had skipped.

**Fix.** The role machine sees term 0 until a standby is claimed, and a claim that loses to the copier is repeated. The first primary adds the missing seals before it makes the standby independent,
and a verification does not expect them earlier. The copier cannot write them before its root: during a resynchronization, they would show a hole in the log of the previous root.

**Cost.** The takeover of a standby lists its log once more.

**Tests.** `tests/faults/test_standby_takeover.py`.
