# An outage during an adoption evicted packs that were still in use

**Found by** an independent tester (a model) of failover.

**Symptom.** A follower with full disk coverage served every row at the start of a store outage, and refused reads 40 s later.

**Cause.** An adoption releases the old packs before it fetches their successors. The release delay ran from then, even if the adoption never finished.

**Fix.** The delay runs from `CacheTiers::finish_adoption()`, after an adoption from the full catalog too. A `--cache-only` node calls it once it has its own
new packs. A purge still goes by the time of the release.

**Cost and limits.** Released packs stay longer by the duration of the adoption. A full disk still gives their space to new packs, because it could not adopt otherwise.
A peer that has finished the adoption still removes its copies after the delay.

**Tests.** `test_outage_during_an_adoption_keeps_the_packs_of_the_installed_checkpoint` and `PackFillerTest.ReleaseDelayStartsWhenTheAdoptionFinishes`.
