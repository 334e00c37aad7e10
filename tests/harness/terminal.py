"""A shell on a terminal, in namespaces of its own: it can use any loopback port, and its processes end with it."""

import os
import pty
import re
import shlex
import subprocess
import threading
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from harness.waiting import TIMEOUT_S, wait_until

UNSHARE = ["unshare", "--user", "--map-root-user", "--net", "--pid", "--mount-proc", "--fork", "--kill-child"]
ESCAPE_SEQUENCE = re.compile(r"\x1b\[[0-9;?]*[A-Za-z]|\r")
COMMAND_TIMEOUT_S = 4 * TIMEOUT_S


def can_create_namespaces() -> bool:
    return subprocess.run([*UNSHARE, "true"], capture_output=True).returncode == 0


class Terminal:
    def __init__(self, directory: Path, environment: Mapping[str, str]) -> None:
        self._output = bytearray()
        self._command_count = 0
        self._descriptor, child_descriptor = pty.openpty()
        self._shell = subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", *UNSHARE, "bash", "-o", "pipefail"],
            stdin=subprocess.PIPE,
            stdout=child_descriptor,
            stderr=child_descriptor,
            cwd=directory,
            env=environment,
            start_new_session=True,
        )
        os.close(child_descriptor)
        self._reader = threading.Thread(target=self._collect_output, daemon=True)
        self._reader.start()
        self.run_command("PATH=$PATH:/usr/sbin:/sbin ip link set lo up")

    def _collect_output(self) -> None:
        with suppress(OSError):  # Reading a terminal that no process has open fails with EIO.
            while data := os.read(self._descriptor, 1 << 16):
                self._output += data

    def _get_output(self, offset: int) -> str:
        return ESCAPE_SEQUENCE.sub("", self._output[offset:].decode(errors="replace"))

    def run_command(self, command: str, awaited_text: str = "") -> str:
        """Returns the output once the command has succeeded and `awaited_text` has appeared."""
        assert self._shell.stdin
        offset = len(self._output)
        self._command_count += 1
        marker = f"[command {self._command_count} ended with status"
        self._shell.stdin.write(f'eval {shlex.quote(command)} </dev/null; echo "{marker} $?]"\n'.encode())
        self._shell.stdin.flush()

        def find_end() -> re.Match[str] | None:
            assert self._shell.poll() is None, "the shell has exited"
            output = self._get_output(offset)
            return re.search(re.escape(marker) + r" (\d+)\]\n", output) if awaited_text in output else None

        try:
            end = wait_until(find_end, "the command ends", COMMAND_TIMEOUT_S)
        finally:
            print(f"$ {command}\n{self._get_output(offset)[-8000:]}", end="")
        assert end[1] == "0", f"status {end[1]}: {command}"
        return end.string.replace(end[0], "")

    def close(self) -> None:
        self._shell.kill()
        self._shell.communicate()
        self._reader.join()
        os.close(self._descriptor)
