# Open: pipelined scrapes delay the probes

**Found by** an independent tester (a model) of earlier fixes.

**Symptom.** With 600 connections that each pipelined 300 requests for `/metrics`, `/healthz` took from 1.1 s to over 20 s.

**Probable cause.** The server evicts one connection in each round of its event loop, and a round serves all other connections. No fix was tried.

**Test.** `tests/integration/test_pipelined_scrapes.py`, expected to fail.
