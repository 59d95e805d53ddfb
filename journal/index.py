#!/usr/bin/env python3
"""Writes journal/README.md from the entries' titles, and from the ids in them and in lab/finds."""

import re
from collections import defaultdict
from pathlib import Path

HERE = Path(__file__).resolve().parent
FINDS = HERE.parent / "lab/finds"

HEAD = """# The journal

Each entry gives a problem, the options that were tried, their numbers, and what failed. An entry describes the project
as it was when it was written. [The manual](../README.md#the-manual) describes it as it is, and
[Names](decisions/names.md) gives today's names of the classes.

- [Decisions](#decisions) are in `decisions/`, each named for its subject.
- [Bugs](#bugs) are in `bugs/SUBJECT/`.
- [Ids](#ids) leads from a bug's id, such as `gone-3`, to its entries. `lab/finds/run ID` [runs its script](../lab/finds/README.md).

`journal/index.py` writes this page.
"""


def title(text: str) -> str:
    return text.partition("\n")[0].lstrip("# ")


def link(label: str, entry: Path) -> str:
    return f"[{label}]({entry.relative_to(HERE)})"


def ids_of_finds() -> set[str]:
    rows = [row for table in FINDS.glob("*.tsv") for row in table.read_text().splitlines()]
    return {row.partition("\t")[0] for row in rows if "\t" in row}


def ids(entries: dict[Path, str]) -> list[str]:
    """Each id without its variant: `hooks-6b` and `K19-burst` give `hooks-6` and `K19`."""
    found = set()
    of_finds = ids_of_finds()
    for name in of_finds | {entry.stem for entry in entries}:
        if numbered := re.match(r"K\d+|[a-z]+-\d+", name):
            found.add(numbered[0])
        elif name in of_finds:
            found.add(name)
    series = {re.sub(r"\d+$", "", name) for name in found if name[-1].isdigit()}
    in_a_series = re.compile(rf"(?<![\w/-])(?:{'|'.join(series)})\d{{1,2}}(?!\d)")
    found.update(name for text in entries.values() for name in in_a_series.findall(text))
    return sorted(found, key=lambda name: re.sub(r"\d+", lambda n: n[0].zfill(12), name.lower()))


def entries_about(name: str, entries: dict[Path, str]) -> list[Path]:
    """Those with the id in their name or title, or else all that mention it."""
    mention = re.compile(rf"(?<!\w){re.escape(name.removeprefix('seed-'))}(?!\d)")
    named = [it for it, text in entries.items() if mention.search(f"{it.stem} {title(text)}")]
    return named or [it for it, text in entries.items() if mention.search(text)]


def main() -> None:
    entries = {it: it.read_text(encoding="utf-8") for it in sorted(HERE.glob("*/**/*.md"))}
    folders: dict[str, list[str]] = defaultdict(list)
    for entry, text in entries.items():
        folders[entry.parent.name].append(f"- {link(title(text), entry)}")
    lines = [HEAD, "## Decisions", "", *folders.pop("decisions"), "", "## Bugs"]
    for subject, items in folders.items():
        lines += ["", f"### {subject.capitalize()}", "", *items]
    lines += ["", "## Ids", "", "| Id | Entries |", "|---|---|"]
    for name in ids(entries):
        if about := entries_about(name, entries):
            lines.append(f"| `{name}` | {', '.join(link(it.stem, it) for it in about)} |")
    (HERE / "README.md").write_text("\n".join(lines) + "\n", encoding="utf-8")


if __name__ == "__main__":
    main()
