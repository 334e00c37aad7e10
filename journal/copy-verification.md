# Verifying the packs of earlier copies

**Problem.** A repeated `fstore copy` checked only that earlier packs were listed and not too short. It exited with 0 on a backup with an
overwritten pack, which `fstore inspect --verify` rejects. Reading everything costs 4 TB per run.

| Option | Verdict |
| --- | --- |
| Compare ETags with the source's | They differ under KMS and between kinds of stores, so every run would read everything. |
| Read the packs modified after the previous root | Misses an overwrite between that run's listing and its root, and trusts a clock. |
| Record each pack's size and ETag when it is read | Chosen. The run lists the prefix anyway, so it adds one GET, and one PUT that is read back. |

The list takes about 22 bytes per pack: 11 MB for 500,000 packs, by calculation. It is named as an object of the run's checkpoint, so it is
immutable, and the next run or a primary deletes it by the existing rules, in 0.4.0 too. If it is lost or was never written, all packs are read once.

Damage on a drive changes no ETag, so each run also reads 1% of the unchanged packs. A cursor over pack ids would never wrap if over 1% of the
packs were new in each run. Each entry therefore counts the runs since it was read, and the highest counts go first.

Tests: `tests/integration/test_copy_verification.py`. Nothing was measured at 4 TB.
