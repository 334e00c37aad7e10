import os
import re
import signal
import subprocess
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import ClassVar

from harness.waiting import TIMEOUT_S

ACCESS_KEY = "test-access-key"
SECRET_KEY = "test-secret-key"
SANITIZER_REPORT = re.compile(r"(?:ERROR|WARNING|SUMMARY): \w+Sanitizer|runtime error: ")


def build_environment() -> dict[str, str]:
    """Returns this process's environment without the user's own credentials and HTTP proxies."""
    inherited = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith("AWS_") and not name.lower().endswith("_proxy")
    }
    inherited["AWS_EC2_METADATA_DISABLED"] = "true"
    # A history would keep the log from being collected. Earlier releases ignore the variable.
    inherited.setdefault("FSTORE_CREATE_HISTORY", "0")
    return inherited | {"AWS_ACCESS_KEY_ID": ACCESS_KEY, "AWS_SECRET_ACCESS_KEY": SECRET_KEY, "AWS_REGION": "us-east-1"}


def run_program(*arguments: object, standard_input: str = "") -> subprocess.CompletedProcess[str]:
    """Runs a program to completion. Fails if it crashes or a sanitizer reports."""
    result = subprocess.run(
        [str(argument) for argument in arguments],
        input=standard_input,
        capture_output=True,
        text=True,
        errors="replace",
        env=build_environment(),
        timeout=TIMEOUT_S,
    )
    assert result.returncode >= 0, f"killed by signal {-result.returncode}: {result.stderr}"
    assert not SANITIZER_REPORT.search(result.stderr), result.stderr
    return result


class Process:
    """A restartable child process that appends its output to `log_path` and exits with the test runner."""

    exit_count: ClassVar[int] = 0  # The exits that wait_for_exit() has seen, of all instances.

    def __init__(self, arguments: Sequence[object], log_path: Path, environment: Mapping[str, str] = {}) -> None:
        self.arguments = [str(argument) for argument in arguments]
        self.log_path = log_path
        self.name = log_path.stem
        self._environment = build_environment() | dict(environment)
        self._is_exit_expected = False
        self.popen = self._spawn_child()

    def __repr__(self) -> str:
        return self.name

    def _spawn_child(self) -> subprocess.Popen[bytes]:
        with self.log_path.open("ab") as log:
            command = ["setpriv", "--pdeathsig", "KILL", *self.arguments]
            # In the runner's process group, a paused child would get SIGHUP when the group becomes orphaned.
            return subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=self._environment, start_new_session=True
            )

    def is_running(self) -> bool:
        return self.popen.poll() is None

    def assert_running(self) -> None:
        assert self.is_running(), f"{self.name} ended with status {self.popen.returncode}:\n{self.read_log()[-4000:]}"

    def restart(self) -> None:
        """Kills the process if it is running, and starts it again without waiting for it to serve."""
        self.kill()
        self._is_exit_expected = False
        self.popen = self._spawn_child()

    def kill(self) -> None:
        self.stop(signal.SIGKILL)

    def stop(self, signal_number: int = signal.SIGTERM, timeout_s: float = TIMEOUT_S) -> int:
        """Returns the exit status."""
        if not self._is_exit_expected:
            self.assert_running()
        self.popen.send_signal(signal_number)
        self.resume()
        return self.wait_for_exit(timeout_s)

    def wait_for_exit(self, timeout_s: float = TIMEOUT_S) -> int:
        self._is_exit_expected = True
        status = self.popen.wait(timeout_s)
        Process.exit_count += 1
        return status

    def send_signal(self, signal_number: int) -> None:
        self.popen.send_signal(signal_number)

    def pause(self) -> None:
        """Returns once a thread has handled SIGSTOP. Until then, all the others keep running."""
        self.popen.send_signal(signal.SIGSTOP)
        deadline = time.monotonic() + TIMEOUT_S
        while self.is_running() and not self._has_stopped_thread():
            assert time.monotonic() < deadline, f"{self.name} did not stop within {TIMEOUT_S:g} s"
            time.sleep(0.0005)

    def _has_stopped_thread(self) -> bool:
        with suppress(OSError):  # A thread has exited.
            return any(") T " in (task / "stat").read_text() for task in Path(f"/proc/{self.popen.pid}/task").iterdir())
        return False

    def resume(self) -> None:
        self.popen.send_signal(signal.SIGCONT)

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace")

    def get_resident_bytes(self) -> int:
        return int(Path(f"/proc/{self.popen.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE")

    def get_peak_resident_bytes(self) -> int:
        status = Path(f"/proc/{self.popen.pid}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) << 10

    def get_device_read_bytes(self) -> int:
        return int(re.findall(r"^read_bytes: (\d+)", Path(f"/proc/{self.popen.pid}/io").read_text(), re.MULTILINE)[0])

    def get_descriptor_count(self) -> int:
        return len(list(Path(f"/proc/{self.popen.pid}/fd").iterdir()))

    def close(self) -> None:
        """Ends the process. Fails if it had ended by itself."""
        try:
            if not self._is_exit_expected:
                self.assert_running()
        finally:
            self.popen.kill()
            self.popen.wait()
