"""HAProxy in TCP mode, as the router's baseline."""

from collections.abc import Iterable


def format_configuration(address: str, servers: Iterable[str], thread_count: int, check: str, timeout_ms: int) -> str:
    """Each of `servers` is an address with options. It is checked far more often than by default."""
    server_lines = "".join(f"  server follower{index} {server}\n" for index, server in enumerate(servers))
    return f"""\
global
  nbthread {thread_count}
  maxconn 8000
defaults
  mode tcp
  timeout connect {timeout_ms}ms
  timeout check {timeout_ms}ms
  timeout client 1m
  timeout server 1m
  option redispatch 1
listen followers
  bind {address}
  balance leastconn
  option {check}
  default-server check inter {timeout_ms}ms fall 2 rise 2 on-marked-down shutdown-sessions
{server_lines}"""
