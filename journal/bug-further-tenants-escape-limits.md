# Further colons in table names escaped a tenant's limits

**Found by** the manual, and reproduced by an independent tester (a model).

**Symptom.** A user with `write=acme:*` made 2,000 writes in 3 s under `writes=10`, to tables `acme:N:orders`.

**Cause.** By default a tenant's name ended at the last colon, which the user chooses.

**Fix.** It ends at the first one.

**Cost.** Names such as `region:shop:orders` now need `--tenant-depth 2`.

**Test.** `test_further_separators_form_no_further_tenants`.
