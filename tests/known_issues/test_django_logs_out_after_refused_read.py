"""Django's cache sessions take any error of GET for a missing session. After one refused read, the response has status
200 and deletes the browser's cookie, so the user stays logged out although fstore still has the session."""

import json
import shutil
import signal
from pathlib import Path

import pytest

from harness.process import run_program
from harness.requirements import require_program
from harness.router import start_router

# Not strict: a read that is delayed until the outage ends is not refused.
pytestmark = pytest.mark.known_issue("Django's sessions take any error for a missing session")

PROGRAM = """
import json, os, signal, sys, time
import django
from django.conf import settings
from django.http import HttpResponse
from django.urls import path

url, store_pid, fault_signal = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
settings.configure(
    SECRET_KEY="test", ALLOWED_HOSTS=["*"], ROOT_URLCONF="__main__",
    MIDDLEWARE=["django.contrib.sessions.middleware.SessionMiddleware"],
    SESSION_ENGINE="django.contrib.sessions.backends.cache",
    CACHES={"default": {"BACKEND": "django.core.cache.backends.redis.RedisCache", "LOCATION": url}},
)
django.setup()
from django.test import Client

urlpatterns = [
    path("add", lambda request: HttpResponse(request.session.setdefault("cart", "kettle"))),
    path("cart", lambda request: HttpResponse(request.session.get("cart", "empty"))),
]
browser = Client(raise_request_exception=False)
browser.get("/add")
os.kill(store_pid, fault_signal)
time.sleep(0.2)
response = browser.get("/cart")
os.kill(store_pid, signal.SIGCONT)
time.sleep(2)
print(json.dumps([response.status_code, browser.get("/cart").text]))
"""


def test_session_survives_a_store_outage_of_5_s(cluster, has_trigger):
    require_program("django-admin")
    cluster.uses_log_nodes = False
    cluster.start_primary()
    cluster.start_follower()
    router = start_router(cluster)
    python = Path(shutil.which("django-admin")).resolve().with_name("python3")
    fault_signal = int(signal.SIGSTOP if has_trigger else signal.SIGCONT)
    result = run_program(python, "-c", PROGRAM, f"redis://{router.address}", cluster.store.popen.pid, fault_signal)
    assert result.returncode == 0, result.stderr
    status, cart = json.loads(result.stdout)
    assert router.connect().call("DBSIZE") == 1
    assert cart == "kettle", f"the request in the outage had status {status}, and the cart after it is {cart}"
