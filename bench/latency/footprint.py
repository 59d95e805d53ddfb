"""Single-steps a few flows of a warm application, and counts what the agent's hooks touch.

The counts need no quiet machine. They need Linux on x86-64, gcc and objdump.
"""

import ctypes
import mmap
import os
import re
import shutil
import signal
import struct
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

from . import processes, rounds
from .results import AGENT

FLOWS = 2
WARM_UP_TURNS = 12
ROWS_MAX = 4_000_000
HEADER = struct.Struct("2Q")
ROW = struct.Struct("18Q16s")
REGISTERS = "r8 r9 r10 r11 r12 r13 r14 r15 rdi rsi rbp rbx rdx rax rcx rsp rip".split()
RAX, RSI, RSP, RIP = map(REGISTERS.index, ("rax", "rsi", "rsp", "rip"))
THREAD, CODE = len(REGISTERS), len(REGISTERS) + 1
SYS_FUTEX, SYS_TGKILL = 202, 234
STEP, HOLD = signal.SIGRTMIN + 4, signal.SIGRTMIN + 5
FUTEX_WAITS = (0, 9)
LINE_BITS = 6
STACK_BYTES = 1 << 17

# The compiler mixes a hook's instructions with its caller's. After this many others it has ended.
CALL_ENDS_AFTER = 40

NATIVE = "native"
REST = "the application and the framework"
# Before JDK 21 the compiler names a hook for some of its host's instructions, so this is too high.
INLINED = "hooks that are inlined into the framework, at most"
COLUMNS = ("calls", "instructions", "code lines", "data lines", "fences")


class Instruction(NamedTuple):
    text: str
    frames: list[str]  # Innermost first.
    hook: str  # Empty unless the agent's code is among the frames.
    address: list[tuple[int, int]]  # Of its operand: each register, or -1, with its factor.


@dataclass
class Thread:
    """A thread, and the lines that each part has touched since it last slept."""

    hook: str = ""
    since_hook: int = 0
    called_at: int = 0  # The stack pointer where a hook has called out of its host.
    caller: str = ""
    lines: dict[tuple[str, int], tuple[str, str]] = field(default_factory=dict)
    steps: list[tuple[tuple[str, str], Instruction, list[tuple[str, int]]]] = field(
        default_factory=list
    )


def short(frame: str) -> str:
    return frame.rpartition("/")[2].replace(";", ".")


def is_agents(frame: str) -> bool:
    return frame.startswith("Lio/causeline/agent/")


def operand(text: str) -> list[tuple[int, int]]:
    found = re.search(r"\[(.*)\]", text)
    if not found or text.startswith("lea") or "nop" in text or "rip" in text:
        return []
    terms = []
    for term in found[1].replace("-", "+-").split("+"):
        name, _, factor = term.partition("*")
        if name in REGISTERS:
            terms.append((REGISTERS.index(name), int(factor or 1)))
        elif "0x" in name:
            terms.append((-1, int(name, 16)))
    return terms


def decode(trace: Path, code: dict[int, bytes]) -> dict[int, Instruction]:
    names = (line.split("\t") for line in Path(f"{trace}.names").read_text().splitlines())
    frames = {int(address): rest for address, *rest in names}
    listing = Path(f"{trace}.code")
    listing.write_bytes(b"".join(each.ljust(32, b"\x90") for each in code.values()))
    command = "objdump -D -z -b binary -m i386:x86-64 -M intel --no-show-raw-insn".split()
    output = subprocess.run([*command, listing], capture_output=True, text=True, check=True).stdout
    texts = {int(at, 16): text for at, text in re.findall(r"^ *(\w+):\t(.*)$", output, re.M)}
    decoded = {}
    for number, address in enumerate(code):
        own, text = frames.get(address, [NATIVE]), texts.get(32 * number, "")
        hook = next((short(f) for f in reversed(own) if is_agents(f)), "")
        decoded[address] = Instruction(text, own, hook, operand(text))
    return decoded


class Counts:
    """For each column, the count by hook and by the agent's innermost method."""

    def __init__(self) -> None:
        self.of: dict[str, Counter[tuple[str, str]]] = {column: Counter() for column in COLUMNS}
        self.wakings = 0
        self.listing: list[str] = []

    def add(self, trace: Path) -> None:
        with open(trace, "rb") as file:
            count = HEADER.unpack(file.read(HEADER.size))[1]
            if count > ROWS_MAX:
                raise processes.RoundFailed(f"the flows took over {ROWS_MAX} instructions")
            rows = file.read(count * ROW.size)
        decoded = decode(trace, {row[RIP]: row[CODE] for row in ROW.iter_unpack(rows)})
        threads: dict[int, Thread] = defaultdict(Thread)
        for row in ROW.iter_unpack(rows):
            self.step(threads[row[THREAD]], decoded[row[RIP]], row)
        for thread in threads.values():
            self.sleep(thread)

    def step(self, thread: Thread, instruction: Instruction, row: tuple[int, ...]) -> None:
        part = self.part(thread, instruction, row[RSP])
        if instruction.text.startswith("syscall") and row[RAX] == SYS_FUTEX:
            if row[RSI] & 0x7F in FUTEX_WAITS:
                self.wakings += 1
                self.sleep(thread)
        # The slow steps make the JVM give up some compiled code, which would outweigh all else.
        if instruction.frames[0] in (NATIVE, "Interpreter"):
            return
        self.of["instructions"][part] += 1
        self.of["fences"][part] += instruction.text.startswith("lock")
        touched = [("code lines", row[RIP] >> LINE_BITS)]
        at = sum(factor * (row[n] if n >= 0 else 1) for n, factor in instruction.address) % 2**64
        if instruction.address and abs(at - row[RSP]) > STACK_BYTES:
            touched.append(("data lines", at >> LINE_BITS))
        if part[0] != REST:
            thread.steps.append((part, instruction, [t for t in touched if t not in thread.lines]))
        for line in touched:
            # A line that the framework touches anyway costs the agent nothing.
            if part[0] == REST or line not in thread.lines:
                thread.lines[line] = part

    def part(self, thread: Thread, instruction: Instruction, stack: int) -> tuple[str, str]:
        if stack >= thread.called_at:
            thread.called_at = 0
            # A hook that is itself interpreted is a rare one, as at a thread's end.
            if not any(part in instruction.hook for part in ("Hooks$", "Leaves", "CallSites")):
                thread.since_hook += 1
                return REST, ""
            if instruction.hook != thread.hook or thread.since_hook > CALL_ENDS_AFTER:
                self.of["calls"][instruction.hook, ""] += 1
            thread.hook, thread.since_hook = instruction.hook, 0
            if is_agents(instruction.frames[-1]):
                thread.called_at = stack + 1  # The interpreter has called it.
            elif instruction.text.startswith("call"):
                thread.called_at = stack
            else:
                return thread.hook, INLINED
        if instruction.hook:
            thread.caller = short(next(filter(is_agents, instruction.frames)))
            return thread.hook, thread.caller
        return thread.hook, f"{thread.caller} > {short(instruction.frames[-1])}"

    def sleep(self, thread: Thread) -> None:
        for (column, _), part in thread.lines.items():
            self.of[column][part] += 1
        for part, instruction, lines in thread.steps:
            marks = "".join(line[0][0] for line in lines if thread.lines[line] == part)
            where = " < ".join(map(short, instruction.frames[:3]))
            inlined = "inlined " if part[1] == INLINED else ""
            self.listing.append(f"{marks:2}\t{inlined}{part[0]}\t{instruction.text}\t{where}")
        if thread.steps:
            self.listing.append("")
        thread.steps.clear()
        thread.lines.clear()

    def describe(self, messages: int, by_method: bool) -> Iterator[str]:
        table: dict[str, Counter[str]] = defaultdict(Counter)
        for column, counts in self.of.items():
            for (hook, method), count in counts.items():
                names = [REST] if hook == REST else ["the agent's own methods", f"  {hook}"]
                if method == INLINED:
                    names = [INLINED]
                elif method and by_method:
                    names.append(f"    {method}")
                for name in names:
                    table[name][column] += count
        yield f"For each message, with {self.wakings / messages:.1f} wakings:"
        yield "".join(f"{column:>13}" for column in COLUMNS)
        for name in sorted(table, key=lambda n: (n[:4].count(" ") // 2, -table[n]["instructions"])):
            if table[name]["instructions"] >= 3 * messages:
                figures = "".join(f"{table[name][column] / messages:13.1f}" for column in COLUMNS)
                yield f"{figures}  {name}"


def build_stepper(folder: Path) -> Path:
    include = Path(shutil.which("java") or "java").resolve().parents[1] / "include"
    library = folder / "stepper.so"
    options = ["-O2", "-shared", "-fPIC", f"-I{include}", f"-I{include}/linux", f"-o{library}"]
    subprocess.run(["gcc", *options, Path(__file__).with_name("stepper.c")], check=True)
    return library


def begin_stepping(pid: int) -> None:
    """Of the actor system's threads. Its timers are held, or heartbeats would outnumber the flows."""
    for thread in processes.threads(pid):
        with suppress(FileNotFoundError, ProcessLookupError):
            name = processes.stat(Path(f"/proc/{pid}/task/{thread}"))[0]
            if name.startswith("freight-"):
                order = HOLD if name.startswith("freight-sched") else STEP
                ctypes.CDLL(None).syscall(SYS_TGKILL, pid, thread, order)


class Stepped(rounds.Copies):
    """One copy with the agent, whose JVMs have the stepper."""

    def __init__(self, setup: rounds.Setup, folder: Path, stack: ExitStack) -> None:
        self.stepper = build_stepper(folder)
        self.traces: dict[Path, mmap.mmap] = {}
        super().__init__(setup, [AGENT], folder, stack)

    def flags(self, copy: int, node: int) -> list[str]:
        trace = self.folder / f"trace-{node}"
        with open(trace, "w+b") as file:
            file.truncate(HEADER.size + ROWS_MAX * ROW.size)
            self.traces[trace] = mmap.mmap(file.fileno(), HEADER.size)
        exact = ["-XX:+UnlockDiagnosticVMOptions", "-XX:+DebugNonSafepoints"]
        return [f"-agentpath:{self.stepper}={trace}", *exact, *super().flags(copy, node)]

    @contextmanager
    def without_senders(self) -> Iterator[None]:
        """Stops the agent's processes, to which a single-stepped handler would seem to hang."""
        senders = [
            pid
            for each in processes.children([jvm.pid for jvm in self.jvms]).values()
            for pid in each
        ]
        for pid in senders:
            os.kill(pid, signal.SIGSTOP)
        try:
            self.play(rounds.STEADY_RATE, 1)
            yield
        finally:
            for pid in senders:
                os.kill(pid, signal.SIGCONT)

    def step_flows(self) -> None:
        for header in self.traces.values():
            header[0] = 1
        for jvm in self.jvms:
            begin_stepping(jvm.pid)
        for flow in range(FLOWS):
            self.jvms[0].say(1, flow, time.monotonic_ns(), 1, 0)
            started, arrived = self.jvms[0].answer()
            if arrived != started:
                raise processes.RoundFailed("the machine is too busy to step through a flow")
        for header in self.traces.values():
            header[0] = 0


def measure(setup: rounds.Setup, by_method: bool, listing: Path | None) -> list[str]:
    with TemporaryDirectory(prefix="footprint-") as folder:
        with ExitStack() as stack:
            copy = Stepped(setup, Path(folder), stack)
            copy.warm_up()
            with copy.without_senders():
                pass  # The compiler must have seen that too.
            # On a busy machine the compiler needs longer.
            for turn in range(WARM_UP_TURNS):
                if copy.compiles_little() and turn > 1:
                    break
            with copy.without_senders():
                copy.step_flows()
        counts = Counts()
        for trace in copy.traces:
            counts.add(trace)
    if listing:
        listing.write_text("\n".join(counts.listing))
    return list(counts.describe(FLOWS * rounds.MESSAGES_A_FLOW, by_method))
