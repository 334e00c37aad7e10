# A certificate that was not yet valid replaced a working one

**Found by** an independent tester (a model) of the server.

**Symptom.** Every new connection failed, with `security_files_valid:1`.

**Cause.** A reload checked only the leaf's end date.

**Fix.** It checks both dates of the whole chain, and that `--tls-ca` has a valid certificate. Failed loads are repeated, so the certificate is taken
once it becomes valid.

**Cost.** A renewed chain that still includes an expired certificate is refused [while the previous chain is valid](bug-extra-certificate-blocks-renewal.md).

**Test.** `test_a_certificate_that_is_not_yet_valid_is_ignored`, `test_an_expired_authority_is_ignored_unless_it_has_a_successor`.
