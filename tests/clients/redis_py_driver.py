"""Executes requests with redis-py; see Driver in test_libraries.py."""

import json
import sys
from typing import Any

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry


def create_client(mode: str, addresses: list[tuple[str, int]]) -> Any:
    options = {"retry": Retry(NoBackoff(), 0), "socket_timeout": 15, "decode_responses": True}
    if mode == "router":
        return redis.Redis(*addresses[0], **options)
    return redis.Sentinel(addresses, sentinel_kwargs=options | {"socket_timeout": 2}).master_for("fstore", **options)


def execute_commands(client: Any, commands: list[list[str]]) -> Any:
    if len(commands) == 1:
        return client.execute_command(*commands[0])
    transaction = client.pipeline(transaction=True)
    for command in commands:
        transaction.execute_command(*command)
    return transaction.execute()


def main() -> None:
    client = create_client(sys.argv[1], [("127.0.0.1", int(port)) for port in sys.argv[2:]])
    for line in sys.stdin:
        try:
            response = {"reply": execute_commands(client, json.loads(line))}
        except redis.RedisError as error:
            response = {"error": str(error)}
        print(json.dumps(response), flush=True)


if __name__ == "__main__":
    main()
