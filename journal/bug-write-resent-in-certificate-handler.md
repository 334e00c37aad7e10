# The Python client resent a write while its caller handled a certificate error

**Found by** an independent tester (a model) of the clients.

**Symptom.** Inside an `except` block for an unrelated `SSLCertVerificationError`, an increment whose reply was lost committed twice.

**Cause.** The client looked at the exception's `__context__` before it asked whether the request had been sent. Python sets that to
whatever the application is handling.

**Fix.** A connection error after sending is always a lost reply.

**Test.** `test_lost_reply_is_indeterminate_while_the_caller_handles_a_certificate_error` in
`tests/integration/test_python_client_routing.py`.
