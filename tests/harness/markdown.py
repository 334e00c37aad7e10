"""Extracts the code blocks of Markdown pages, and the commands of shell blocks."""

import re
import subprocess
from dataclasses import dataclass, field
from pathlib import Path

CODE_BLOCK = re.compile(r"^(<!-- not run\b.*\n)?```(\w*)\n((?s:.*?))^```$", re.MULTILINE)


@dataclass(frozen=True)
class CodeBlock:
    language: str
    text: str
    is_excluded: bool  # By a comment `<!-- not run: REASON -->` on the line before it.


@dataclass
class ShellCommand:
    text: str
    expected_lines: list[str] = field(default_factory=list)


def list_code_blocks(page: Path) -> list[CodeBlock]:
    return [CodeBlock(match[2], match[3], bool(match[1])) for match in CODE_BLOCK.finditer(page.read_text())]


def is_complete_command(text: str) -> bool:
    # An unterminated here-document is only a warning.
    return not text.endswith("\\") and not subprocess.run(["bash", "-n", "-c", text], capture_output=True).stderr


def split_commands(block: CodeBlock) -> list[ShellCommand]:
    """In a `console` block, a command starts with `$ `, and the lines after it are its output."""
    commands: list[ShellCommand] = []
    for line in block.text.splitlines():
        if commands and not is_complete_command(commands[-1].text):
            commands[-1].text += "\n" + line
        elif block.language == "console" and commands and not line.startswith("$ "):
            commands[-1].expected_lines.append(line)
        elif line.strip() and not line.startswith("#"):
            commands.append(ShellCommand(line.removeprefix("$ ")))
    return commands
