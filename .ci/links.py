"""Lists each link in the Markdown files whose file or heading is missing, and exits 1 if any is."""

import re
import subprocess
import sys
from collections import Counter
from pathlib import Path
from urllib.parse import unquote, urlsplit


def prose(page: Path) -> str:
    return re.sub(r"(?ms)^ *```.*?^ *```", "", page.read_text(encoding="utf-8"))


def anchors(page: Path) -> set[str]:
    """The headings' anchors. Those of a repeated heading end in -1, -2 and so on."""
    headings = re.findall(r"(?m)^#+ +(.*)$", prose(page))
    counts = Counter(re.sub(r"[^\w -]", "", it.lower()).replace(" ", "-") for it in headings)
    return {f"{name}-{n}" if n else name for name in counts for n in range(counts[name])}


def is_broken(page: Path, link: str) -> bool:
    url = urlsplit(link)
    if url.scheme:
        return False
    target = page.parent / unquote(url.path) if url.path else page
    if not target.exists():
        return True
    return bool(url.fragment) and target.suffix == ".md" and url.fragment not in anchors(target)


def main() -> int:
    pages = subprocess.check_output(["git", "ls-files", "*.md"], text=True).splitlines()
    broken = [
        f"{page}: broken link {link}"
        for page in map(Path, pages)
        for link in re.findall(r"\]\(([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page)))
        if is_broken(page, link)
    ]
    print(*broken, f"{len(broken)} broken links in {len(pages)} pages", sep="\n")
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
