"""A slice of KEYS or SCAN is measured in bytes, without the cost of matching. A pattern within the
limit makes each slice
take about 100 ms, which is charged to its tenant like any other slice."""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

pytestmark = pytest.mark.known_issue("a slice does not count the cost of matching", is_long=True)

MAX_MEDIAN_LATENCY_MS = 20


def test_other_tenant_reads_beside_keys(cluster, has_trigger):
    primary = cluster.start_primary(threads=1)
    reader, lister = primary.connect(), primary.connect()
    reader.write("TABLE.CREATE", "shop2:orders")
    reader.write("ROW.PUT", "shop2:orders", "1001", "paid")
    assert (
        lister.call("MSET", *(word for index in range(1500) for word in (b"%06d" % index + b"a" * 4000, "v"))) == "OK"
    )
    pattern = "*" + ("a" if has_trigger else "c") * 250 + "b"

    def list_keys():
        end_time = time.monotonic() + 4
        while time.monotonic() < end_time:
            lister.call("KEYS", pattern)

    latencies_ms = []
    with ThreadPoolExecutor(1) as executor:
        listing = executor.submit(list_keys)
        while not listing.done():
            start_time = time.monotonic()
            reader.read("ROW.GET", "shop2:orders", "1001")
            latencies_ms.append(1000 * (time.monotonic() - start_time))
            time.sleep(0.01)
    median_ms = statistics.median(latencies_ms)
    assert median_ms < MAX_MEDIAN_LATENCY_MS, (
        f"expected another tenant's cached ROW.GET to take under {MAX_MEDIAN_LATENCY_MS} ms, but the median of "
        f"{len(latencies_ms)} was {median_ms:.0f} ms"
    )
