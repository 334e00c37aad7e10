"""Checks every answer of a run on the machine that received it. Only the writer's history crosses the network."""

import shutil
import socket
from pathlib import Path

from bench.machine import WAIT_TIMEOUT_S
from harness.waiting import wait_until

from .machine import Machine, split_address


def get_history_path(machine: Machine, name: str) -> Path:
    return machine.directory / f"{name}.history"


def send_write_history(machine: Machine) -> None:
    """Returns once every machine with readers has received it."""
    address = (machine.arguments.listen_host, split_address(machine.history_address)[1])
    with socket.create_server(address) as listener:
        listener.settimeout(WAIT_TIMEOUT_S)
        for _ in set(map(machine.get_reader_machine, machine.schedule.list_followers())):
            with listener.accept()[0] as connection, get_history_path(machine, "writes").open("rb") as history:
                connection.sendfile(history)


def check_answers(machine: Machine, followers: list[int]) -> None:
    """Called after the readers of `followers` have ended."""
    path = get_history_path(machine, "writes")
    address = split_address(machine.history_address)
    connection = wait_until(lambda: socket.create_connection(address), "the writer sends its history", WAIT_TIMEOUT_S)
    with connection, connection.makefile("rb") as source, path.open("wb") as history:
        shutil.copyfileobj(source, history)
    for follower in followers:
        reads_path = get_history_path(machine, f"reads-{follower}")
        routed = ["--routed"] if machine.arguments.path == "router" else []
        verdict = machine.run_tool("check", path, "--retention", "1d", *routed, "--reads", reads_path)
        machine.add_record("check", generator=reads_path.name, passed=verdict["passed"], verdict=verdict)
