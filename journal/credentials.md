# Credentials

**Problem.** Credentials came from the environment, once. No IAM role worked, and after a token had expired all writes failed
while both probes answered 200.

## The library

| Option | Verdict |
| --- | --- |
| The AWS SDK for C++ | Not in Debian 12. |
| aws-c-auth, linked statically | Not in Debian 12. conda-forge has it only as eight shared libraries, with their own TLS stack. The build would need conda, and the package would have to ship and patch them. |
| Own clients for instance metadata, containers and STS | Short, but profiles, assumed roles and single sign-on are not, and none is this product's idea. |
| botocore, in a child process | Chosen. It is Amazon's own chain and a Debian package. It runs once in 15 minutes, and a provider that hangs or crashes cannot harm the node. |

The cost is Python on machines that use a role; keys in the environment need none. The expiry time is a private attribute of
botocore. If it disappeared, the refresh every 15 minutes and after a rejection would remain.

## Metadata services

The default chain ends at the instance metadata address, so every local cluster without keys would contact it, and could
sign requests to some other store with the machine's role. `select_chain_environment()` therefore lets the chain leave loopback
only for a store whose host is Amazon's. No test opens such a store, and the harness also sets `AWS_EC2_METADATA_DISABLED`.

## Health

Only codes that call the credentials unknown or expired count toward `/healthz`. `AccessDenied` does not: it is routine for a
read-only follower, and after a mistake in a bucket policy a supervisor would restart all followers and end their cached reads.

## Tools

A sweep of nine faults over four tools showed that each ended at the first unexpected status, such as a 403 or 501 from a proxy,
and at the third corrupt body in a row. A node retries all of those. Tools now make six attempts, within about a second, and then exit with
the cause.
