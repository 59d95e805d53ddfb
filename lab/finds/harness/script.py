"""A script's settings, its output and its waiting. Scripts run from the project's root."""

import os
import sys
import time
from collections.abc import Callable
from datetime import datetime
from pathlib import Path
from typing import NoReturn, TypeVar

ROOT = Path.cwd()
FINDS = Path(__file__).resolve().parents[1]
PORT = int(os.environ.get("PORT", "14000"))
CONTROL = os.environ.get("CONTROL") == "1"
KEEP = os.environ.get("KEEP") == "1"
BEGAN = time.time()

T = TypeVar("T")


def say(*words: object) -> None:
    print(f"{time.time() - BEGAN:6.1f}", *words, flush=True)


def give_up(why: str) -> NoReturn:
    print(f"The run shows nothing: {why}")
    sys.exit(2)


def wait_for(condition: Callable[[], T], limit: float, pause: float = 0.3) -> T | None:
    """The condition's first true value, or None after `limit` seconds."""
    end = time.time() + limit
    while time.time() < end:
        if value := condition():
            return value
        time.sleep(pause)
    return None


def instant(text: str) -> float:
    """A time of the API, in seconds since 1970."""
    return datetime.fromisoformat(text).timestamp()
