"""Extracts the code blocks of Markdown pages, and the commands of shell blocks."""

import ast
import re
import subprocess
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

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


def load_recipe(function_name: str, **variables: Any) -> dict[str, Any]:
    """Executes the block of docs/recipes.md that defines `function_name`, without its demonstration.

    Returns the resulting global variables.
    """
    page = Path(__file__).parents[2] / "docs/recipes.md"
    blocks = [block.text for block in list_code_blocks(page) if block.language == "python"]
    imports = [node for node in ast.parse(blocks[0]).body if isinstance(node, ast.Import | ast.ImportFrom)]
    statements = ast.parse(next(block for block in blocks if f"def {function_name}(" in block)).body
    end_index = max(index for index, node in enumerate(statements) if isinstance(node, ast.FunctionDef)) + 1
    exec(compile(ast.Module([*imports, *statements[:end_index]], []), page, "exec"), variables)
    return variables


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
