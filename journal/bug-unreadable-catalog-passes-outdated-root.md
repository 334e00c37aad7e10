# False 404s of its catalog let an outdated root pass its check

**Found by** a model that read the code, and reproduced by another one.

**Symptom.** A node refused an outdated root whose packs were collected. After three false 404s for that root's own manifest, it claimed a term on it.

**Cause.** The check probed no packs if the catalog seemed lost, since no node can start from a lost catalog. But the next read of it succeeded.

**Fix.** An unreadable catalog fails the check, which is repeated. A missing segment is still reported first.

**Test.** `test_false_404s_of_its_catalog_do_not_end_the_refusal_of_an_outdated_root`.
