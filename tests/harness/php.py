"""Runs PHP code with examples/php/Session.php."""

from pathlib import Path

from harness.ports import LOOPBACK
from harness.process import run_program
from harness.requirements import require_program

SESSION_PATH = Path(__file__).parents[2] / "examples/php/Session.php"


def run_with_session(port: int, program: str) -> list[str]:
    """Returns the words that `program` prints."""
    require_program("php")
    prologue = f"""
        require '{SESSION_PATH}';
        $redis = new Redis();
        $redis->connect('{LOOPBACK}', {port});
        $redis->setOption(Redis::OPT_READ_TIMEOUT, 60);
        $session = new Fstore\\Session($redis);
        function tryTransaction($session, ...$commands) {{
            try {{
                $session->executeTransaction(...$commands);
                echo "committed\\n";
            }} catch (Throwable $error) {{
                echo "failed\\n";
            }}
        }}
    """
    return run_program("php", "-r", prologue + program).stdout.split()
