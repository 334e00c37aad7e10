# An erased claim delayed all writes of a term

**Found by** the simulation, in 5 of 3,200 damage seeds, once it ignored conditions.

**Symptom.** After a `PROMOTE`, the store applied an update of the primary over the candidate's claim. The primary went on, but held every later write for half the write timeout.

**Cause.** A follower had reported the claim, and that report never expired.

**Fix.** It holds writes only for one write timeout after the last report.

**Test.** The simulation's fault `ignore_condition_of_switch`.
