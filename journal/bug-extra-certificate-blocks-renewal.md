# An expired extra certificate blocked every renewal

**Found by** an independent tester (a model) who reviewed the changes since 0.3.0.

**Symptom.** With an expired cross-signed root in `--tls-cert`, which clients ignore, the node refused the renewed file and kept its certificate past the expiry.

**Cause.** A reload required every certificate of the chain to be valid, even if the previous chain was no better.

**Fix.** If a certificate of the previous chain has expired, or expires within an hour, only the new leaf must be valid. The node cannot tell which of the others its clients need.

**Cost.** In that case, a chain with an invalid intermediate certificate is loaded, as in 0.3.0.

**Test.** `test_an_expired_extra_certificate_blocks_a_renewal_only_while_the_previous_chain_is_valid`.
