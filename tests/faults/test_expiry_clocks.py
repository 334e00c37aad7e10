"""A wrong clock expires no row early."""

import time

import pytest

from harness.clock import preload_clock_library
from harness.request_gate import SkewedDateHandler, start_request_gate
from harness.store import format_store_url
from harness.waiting import poll_until, wait_until

pytestmark = pytest.mark.page_store

CLOCK_ERROR_S = 600
TIME_TO_LIVE_S = 300


def start_primary(cluster, date_offset_s):
    cluster.start_store()
    gate = start_request_gate(cluster)
    gate.RequestHandlerClass, gate.date_offset_s = SkewedDateHandler, date_offset_s
    return gate, cluster.start_primary(store=format_store_url(gate.port))


def restart_primary(primary):
    primary.restart()
    primary.wait_until_primary()
    return primary.connect()


def correct_store_clock(gate, client):
    gate.date_offset_s = 0
    for index in range(3):  # The primary gets the new time with a commit, and uses it for the next write.
        assert client.call("SET", "other", index) == "OK"


def get_clock_skew_s(client):
    return int(client.get_info()["expiry_clock_skew_ms"]) / 1000


@pytest.mark.log_nodes
def test_row_outlives_the_correction_of_a_clock_that_was_behind(cluster):
    gate, primary = start_primary(cluster, -CLOCK_ERROR_S)
    client = primary.connect()
    assert client.call("SET", "cart", "tea", "EX", TIME_TO_LIVE_S) == "OK"
    assert client.call("SET", "short", 1, "PX", 10) == "OK"
    wait_until(lambda: get_clock_skew_s(client) >= CLOCK_ERROR_S - 1, "INFO reports the store's error")
    correct_store_clock(gate, client)
    wait_until(lambda: client.call("GET", "short") is None, "the row with the short duration expires")
    wait_until(lambda: get_clock_skew_s(client) < 1, "INFO reports the correction")
    assert client.call("GET", "cart") == b"tea"


@pytest.mark.log_nodes
@pytest.mark.parametrize("has_log_time", [False, True])
def test_row_outlives_a_restart_after_the_clock_was_behind(cluster, has_log_time):
    gate, primary = start_primary(cluster, 0)
    if has_log_time:
        assert primary.connect().call("SET", "first", 1, "EX", TIME_TO_LIVE_S) == "OK"
    gate.date_offset_s = -CLOCK_ERROR_S
    client = restart_primary(primary)
    assert client.call("SET", "cart", "tea", "EX", TIME_TO_LIVE_S) == "OK"
    gate.date_offset_s = 0
    client = restart_primary(primary)
    assert client.call("SET", "other", 1) == "OK"
    assert client.call("GET", "cart") == b"tea"


@pytest.mark.log_nodes
@pytest.mark.parametrize("is_wrong_at_start", [False, True])
def test_clock_that_is_ahead_at_the_first_deadline_does_not_set_the_log_time(cluster, is_wrong_at_start):
    gate, primary = start_primary(cluster, CLOCK_ERROR_S if is_wrong_at_start else 0)
    client = primary.connect()
    assert client.call("SET", "other", 1) == "OK"
    gate.date_offset_s = CLOCK_ERROR_S
    assert client.call("SET", "other", 2) == "OK"
    assert client.call("SET", "first", 1, "EX", TIME_TO_LIVE_S) == "OK"
    correct_store_clock(gate, client)
    assert client.call("SET", "cart", "tea", "EXAT", int(time.time()) + TIME_TO_LIVE_S) == "OK"
    assert client.call("MGET", "first", "cart") == [b"1", b"tea"]


@pytest.mark.xfail(reason="a duration counts from the later of two clocks that disagree", strict=True)
def test_row_expires_on_time_although_the_wall_clock_is_ahead(cluster, tmp_path):
    preload_clock_library(cluster, tmp_path)(CLOCK_ERROR_S)
    client = cluster.start_primary().connect()
    assert client.call("SET", "token", "anna", "PX", 100) == "OK"
    time.sleep(2)
    # A single refusal could also come from a slow store.
    assert not poll_until(lambda: client.call("GET", "token") == b"anna", 5)


# Puts the wall clock 80 ms ahead.
SMALL_OFFSET_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static long read_shifted_clock(long number, clockid_t clock, struct timespec* result) {
  const long status = syscall(number, clock, result);
  if (clock != CLOCK_REALTIME) return status;
  const long nanoseconds = result->tv_nsec + 80000000L;
  *result = (struct timespec){result->tv_sec + nanoseconds / 1000000000L, nanoseconds % 1000000000L};
  return status;
}
#define syscall read_shifted_clock
"""


# Not strict: a reply that is 80 ms late hides the early expiry.
@pytest.mark.xfail(reason="the store's Date cannot show so small an error of the wall clock", strict=False)
def test_wall_clock_that_is_slightly_ahead_expires_no_row_early(cluster, tmp_path):
    preload_clock_library(cluster, tmp_path, SMALL_OFFSET_SOURCE)
    client = cluster.start_primary().connect()
    deadline_ms = int(time.time() * 1000) + 1000
    assert client.call("SET", "cart", "tea", "PXAT", deadline_ms) == "OK"
    while client.call("GET", "cart") is not None:
        time.sleep(0.005)
    assert time.time() * 1000 >= deadline_ms
