# TLS

## Problem

A get costs one `recv` and one `send`, on a level-triggered loop. TLS must add no system call, leave no request in a
buffer that epoll cannot see, and keep handshakes away from readers. Measured costs are in `docs/security.md`.

## Records

| Option | Verdict |
| --- | --- |
| OpenSSL's socket BIO | Two `recv` calls per record. With read-ahead, a third that fails, or data hidden from epoll. Not built. |
| Memory BIOs | An extra copy each way, and buffers to account for. Not built. |
| Kernel TLS | The test machines' kernel lacks it. |
| **A custom BIO that reports an empty socket after a short read** | Chosen. One `recv` per request, and the socket is read again only while the caller's buffer can take all that it may decrypt to. |

Read-ahead starts after the handshake, or the first request would be stranded when the socket changes threads. If a
close notification or an error follows data, `shutdown(SHUT_RD)` keeps the socket readable for the next call.

In a profile of unpipelined gets, libcrypto had 12% of the reader threads' samples and libssl 7%, with no function above
1%. Parameter lookups by name in OpenSSL 3.0 (`strcmp`, `EVP_CIPHER_CTX_get_iv_length`) are among the largest.
With released buffers, 10,000 idle authenticated connections added 19 KiB of resident memory each.

## Handshakes

The guess was 0.5 ms of CPU time per handshake; it was 3.6 to 3.8 ms. 73% of that was generic elliptic curve arithmetic:
the machine's OpenSSL configuration prefers P-384. An X25519 operation takes 0.05 ms there. The groups are left to the
system's policy, so all figures are with P-384.

That cost exposed a design error. Timeouts counted from the accept, and so included the wait for the handshake thread.
In a large burst, each handshake would have started just before its deadline. The wait and the handshake now have
separate timeouts, a handshake whose socket is readable is not blamed on its peer, and a client that has left the queue
costs nothing. When the load generator then opened 10,000 connections at once to a follower with four threads, on an
overloaded machine, all were established within 20 s. 3,318 attempts failed and were repeated; the first of them because
the generator, busy with its other handshakes, did not answer within the 2 s that a peer gets while others are queued.

The priority of the handshake threads is a trade-off. With them confined to the two CPUs of readers that serve 40,000
reads/s, during a connection storm, in three alternating runs:

| Handshake threads (`SCHED_BATCH`) | Read p50, ms | Read p99, ms | Connections/s |
| --- | --- | --- | --- |
| **nice 10** | 0.08 to 0.09 | 6.2 to 7.4 | 83 to 113 |
| nice 0 | 0.85 to 1.7 | 10.7 to 14.0 | 221 to 285 |

Readers come first, so nice 10 stays. Its cost showed on a machine with about 35 runnable threads on 14 CPUs, where
reads of 250 new TLS connections were up to 1.6 s late. Neither setting keeps p99 under 5 ms on shared CPUs, presumably
because a waking reader waits for the end of a time slice. A short slice for these threads (`sched_setattr`, Linux 6.12)
is the next thing to try. Password hashes ran on the same CPUs at nice 10 in both rows.

## Many new connections

4,000 new connections a second failed at a router. The handshake thread's CPU time per connection, with OpenSSL 3.0.19 on a busy machine, in three runs each:

| Key exchange that the client offers | Certificate | Full, in µs | Resumed |
| --- | --- | --- | --- |
| P-384 | ECDSA P-256 | 3,890 to 4,310 | 3,850 to 4,520 |
| P-256 | ECDSA P-256 | 790 to 880 | 820 to 850 |
| P-256 | RSA 2048 | 1,050 to 1,110 | 630 to 760 |

So the client's group decides. OpenSSL 3.0 has no optimized P-384: one operation takes 1.0 ms, against 0.06 for P-256 and 0.04 for X25519. The test machine's configuration makes every client
offer P-384 first, the load generator too. The server accepts the group of the client's key share if the system allows it, and `fstore bench --tls-groups X25519` offers another one.

| Option | Verdict |
| --- | --- |
| The server insists on X25519 | Rejected. It would override the system's policy, such as FIPS or a post-quantum group, and cost such clients a round trip. |
| Resumption in the generator | Not built. The server issues tickets, but TLS 1.3 repeats the key exchange, so only the signature is saved. |
| Resumption without a key exchange | Rejected. It gives up forward secrecy. |
| `SSL_MODE_NO_AUTO_CHAIN` | No gain: 810 to 870 µs. |
| **The newest queued handshake starts first** | Chosen. In the order of arrival, an overloaded server works for the clients that are about to time out. |

The gain of that order is not measured. On an idle machine with 32 cores, the generator's own handshakes were the limit in both orders: it sent 12 to 14 s late at 4,000 connections a second with P-384,
and at 10,000 with X25519. No read failed. With X25519, the reads on open connections had a p99 of 1.2 ms in their worst second. With P-384 they had 3.1 s. That was not examined; those connections may still have been waiting for their own handshakes.

With X25519 the profile is flat: libcrypto has 53% of the thread's samples, the kernel 25% and libssl 8%.
