"""Usage: python python_libraries.py django|flask-caching|flask-session URL. Fails if the library misbehaves."""

import sys
import time
from collections.abc import Callable

import django
import flask
import redis
from django.conf import settings
from flask_caching import Cache
from flask_session import Session


def wait_for_expiry(get_value: Callable[[], object]) -> None:
    while get_value() is not None:
        time.sleep(0.05)


def check_django(url: str) -> None:
    backend = {"BACKEND": "django.core.cache.backends.redis.RedisCache", "LOCATION": url}
    settings.configure(SECRET_KEY="test", CACHES={"default": backend})
    django.setup()
    from django.contrib.sessions.backends.cache import SessionStore  # These two need the settings.
    from django.core.cache import cache

    server = redis.Redis.from_url(url)
    cache.set("cart", {"items": 2}, 3600)
    assert cache.get("cart") == {"items": 2}
    assert 3000 < server.ttl(":1:cart") <= 3600
    assert (cache.add("cart", 1), cache.add("visits", 1), cache.get_or_set("visits", 7)) == (False, True, 1)
    assert (cache.incr("visits", 10), cache.decr("visits")) == (11, 10)
    assert (cache.touch("cart", None), server.ttl(":1:cart"), cache.touch("missing", 5)) == (True, -1, False)
    assert cache.set_many({"a": 1, "b": "two"}, 3600) == []
    assert cache.get_many(["a", "b", "c"]) == {"a": 1, "b": "two"}
    assert server.ttl(":1:b") > 3000
    cache.delete_many(["a", "b"])
    assert (cache.has_key("a"), cache.delete("cart"), cache.delete("cart")) == (False, True, False)
    cache.set("brief", 1, 1)
    wait_for_expiry(lambda: cache.get("brief"))

    session = SessionStore()
    session["user"] = 42
    session.save()
    old_key = session.session_key
    session.cycle_key()
    assert (SessionStore(session.session_key)["user"], session.exists(old_key)) == (42, False)
    session.flush()
    assert server.keys() == [b":1:visits"]
    cache.clear()
    assert server.dbsize() == 0


def check_flask_caching(url: str) -> None:
    application = flask.Flask(__name__)
    calls: list[int] = []
    cache = Cache(application, config={"CACHE_TYPE": "RedisCache", "CACHE_REDIS_URL": url})

    @cache.memoize()
    def compute_price(product: int) -> int:
        calls.append(product)
        return 10 * product

    @application.route("/")
    @cache.cached()
    def render_page() -> str:
        return str(compute_price(len(calls) + 1))

    assert [application.test_client().get("/").text for _ in range(2)] == ["10", "10"]
    with application.app_context():
        assert (compute_price(1), calls) == (10, [1])
        cache.delete_memoized(compute_price)
        assert (compute_price(1), calls) == (10, [1, 1])
        assert cache.set_many({"a": 1, "b": [2]}) == ["a", "b"]
        assert cache.get_many("a", "b", "c") == [1, [2], None]
        assert (cache.add("a", 5), cache.add("c", 5), cache.cache.inc("n", 6), cache.cache.dec("n")) == (
            False,
            True,
            6,
            5,
        )
        cache.unlink("a")
        assert (cache.has("a"), cache.delete("b"), cache.has("c")) == (False, True, True)
        cache.set("brief", 1, timeout=1)
        wait_for_expiry(lambda: cache.get("brief"))
        assert cache.clear()
    assert redis.Redis.from_url(url).dbsize() == 0


def check_flask_session(url: str) -> None:
    application, server = flask.Flask(__name__), redis.Redis.from_url(url)
    application.config |= {"SESSION_TYPE": "redis", "SESSION_REDIS": server, "PERMANENT_SESSION_LIFETIME": 3600}
    Session(application)

    @application.route("/add")
    def add_item() -> str:
        flask.session["count"] = flask.session.get("count", 0) + 1
        return str(flask.session["count"])

    @application.route("/logout")
    def log_out() -> str:
        flask.session.clear()
        return ""

    first, second = application.test_client(), application.test_client()
    assert [browser.get("/add").text for browser in (first, first, second)] == ["1", "2", "1"]
    first.get("/logout")
    [key] = server.keys()
    assert 3000 < server.ttl(key) <= 3600
    assert first.get("/add").text == "1"


if __name__ == "__main__":
    checks = {"django": check_django, "flask-caching": check_flask_caching, "flask-session": check_flask_session}
    checks[sys.argv[1]](sys.argv[2])
