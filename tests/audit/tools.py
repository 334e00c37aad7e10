"""Runs the commands of `fstore` that operate on a database, and interrupts them."""

import signal
import subprocess
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from random import Random
from typing import NamedTuple

from harness.cluster import format_options
from harness.process import build_environment
from harness.waiting import TIMEOUT_S, wait_until

ToolResult = subprocess.CompletedProcess[str]

SHORT_LEASE_S = 3


class Interruption(NamedTuple):
    """SIGKILL, SIGTERM, or a pause beyond the short lease."""

    signal_number: signal.Signals
    delay_s: float


def choose_interruption(random: Random, probability: float, max_delay_s: float) -> Interruption | None:
    if random.random() >= probability:
        return None
    signal_number = random.choices([signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP], [10, 3, 1])[0]
    return Interruption(signal_number, random.uniform(0.02, max_delay_s))


@dataclass(frozen=True)
class Tools:
    binary: Path
    store_url: str
    client_options: dict[str, object]
    directory: Path
    stop_path: Path  # Exists once the clients are to stop.

    def run_tool(
        self, command: str, *arguments: object, interruption: Interruption | None = None, **options: object
    ) -> ToolResult:
        """The result's `stdout` includes the standard error."""
        defaults: dict[str, object] = {"store": self.store_url}
        if command != "inspect":
            defaults |= self.client_options
        if command in ("import", "export", "restore"):
            defaults["threads"] = 2
        parts = [
            "setpriv",
            "--pdeathsig",
            "KILL",
            self.binary,
            command,
            *format_options(defaults | options),
            *arguments,
        ]
        with subprocess.Popen(
            list(map(str, parts)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=build_environment()
        ) as process:
            try:
                note = self._interrupt_process(process, interruption) if interruption else ""
                output = process.communicate(timeout=TIMEOUT_S)[0].rstrip() + note
            except subprocess.TimeoutExpired as error:
                raise AssertionError(f"fstore {command} did not end in {TIMEOUT_S} s: {error.output!r}") from None
            finally:
                process.kill()
        return subprocess.CompletedProcess(command, process.returncode, output)

    def _interrupt_process(self, process: subprocess.Popen[str], interruption: Interruption) -> str:
        """Returns a note for the process's output."""
        with suppress(subprocess.TimeoutExpired):
            process.wait(interruption.delay_s)
            return ""
        process.send_signal(interruption.signal_number)
        if interruption.signal_number == signal.SIGSTOP:
            end_time = time.monotonic() + 2.5 * SHORT_LEASE_S
            wait_until(lambda: time.monotonic() > end_time or self.stop_path.exists(), "the pause ends")
            process.send_signal(signal.SIGCONT)
        return f" (after {interruption.signal_number.name})"
