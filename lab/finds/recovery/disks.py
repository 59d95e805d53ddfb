"""Small disks, in a mount namespace of the script's own."""

import contextlib
import os
import shutil
from collections.abc import Iterator
from pathlib import Path

from harness.processes import execute


@contextlib.contextmanager
def small_disks(megabytes: int, *folders: Path) -> Iterator[None]:
    with contextlib.ExitStack() as mounted:
        for folder in folders:
            folder.mkdir()
            execute("mount", "-t", "tmpfs", "-o", f"size={megabytes}m,mode=700", "tmpfs", folder)
            mounted.callback(execute, "umount", "--lazy", folder)
        yield


@contextlib.contextmanager
def filled(folder: Path, megabytes_left: int) -> Iterator[None]:
    """Another program's file takes the rest of the disk."""
    other = folder / "other-file"
    with other.open("wb") as file:
        size = shutil.disk_usage(folder).free - (megabytes_left << 20)
        os.posix_fallocate(file.fileno(), 0, size)
    try:
        yield
    finally:
        other.unlink()
