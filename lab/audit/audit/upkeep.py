"""What an operator does and relies on. These need no speed, so their load is light."""

import shutil
from collections.abc import Iterator

from .client import NO_ANSWER, Client, Json
from .cluster import Cluster, wait_until
from .subscribers import Stream, Webhook
from .trial import Trial

LIGHT = ("--rate", "10000", "--actors", "20000", "--bug-rate", "0.02", "--threads", "2")
CHANGES: dict[str, Json] = {
    "rules": {
        "name": "audit.rules",
        "text": "rule r { when any starts must cause any stops within 1s }",
    },
    "rules/clear": {},
    "switches": {"scope": "fleet", "name": "", "on": False},
    "nodes/gone": {"name": "sim-0"},
    "reports/delete": {"ids": ["0" * 32]},
    "monitors/remove": {"name": "127.0.0.1:1"},
    "monitors/recover": {"lost": []},
}


def rolling_restart(trial: Trial) -> None:
    """Each monitor in turn is restarted, as soon as `status` has no warning."""
    cluster = trial.cluster
    trial.load(150, *LIGHT)
    trial.at(10)
    for monitor in cluster.by_rank():
        cluster.kill(monitor)
        cluster.start(monitor)
        cluster.await_members()
        wait_until(lambda: "warning" not in cluster.status(), "status has no warning")
    trial.judge()
    trial.expect_no_gap()


def recovered(trial: Trial) -> None:
    """Three of five return and are told to go on. Later three disks are empty, until one is back."""
    cluster = trial.cluster
    trial.load(150, *LIGHT)
    trial.at(15)
    cluster.kill(0, 1, 2, 3, 4)
    with trial.outage():
        cluster.wipe(3, 4)
        cluster.start(0, 1, 2)
        trial.at(45)
    cluster.run("monitors", "recover", "--without", ",".join(cluster.addresses[3:5]))
    cluster.start(3, 4)
    cluster.await_members()
    trial.at(90)
    cluster.kill(0, 1, 2, 3, 4)
    with trial.outage():
        backup = shutil.copytree(cluster.data(0), cluster.folder / "backup")
        cluster.wipe(0, 1, 2)
        cluster.start(0, 1, 2, 3, 4)
        trial.at(125)
        cluster.kill(0)
        cluster.wipe(0)
        backup.rename(cluster.data(0))
    cluster.start(0)
    trial.judge()


def joins_after_recovery(trial: Trial) -> None:
    """Every application node starts after `monitors recover`."""
    cluster = trial.cluster
    cluster.start(0, 1, 2, 3, 4)
    cluster.await_members()
    cluster.kill(0, 1, 2, 3, 4)
    cluster.wipe(3, 4)
    cluster.start(0, 1, 2)
    wait_until(
        lambda: all(cluster.client(i).call("status")[0] == 200 for i in range(3)), "3 are up"
    )
    cluster.run("monitors", "recover", "--without", ",".join(cluster.addresses[3:5]))
    trial.load(60, *LIGHT)
    trial.judge()
    trial.expect_no_gap()


def subscribers(trial: Trial) -> None:
    """A webhook fails for 20 s. Meanwhile the leader, which also serves a stream, is killed."""
    cluster = trial.cluster
    webhook = Webhook()
    cluster.options = ["--webhook", webhook.url]
    trial.load(60, *LIGHT)
    ranked = cluster.by_rank()
    stream = Stream(cluster, ranked, trial.recorder.stopping)
    trial.at(15)
    webhook.failing = True
    trial.at(25)
    cluster.kill(ranked[0])
    trial.at(35)
    webhook.failing = False
    trial.judge()
    for name, given in (("webhook", webhook.ids), ("stream", stream.ids)):
        lacking = set(trial.history.reports) - given
        trial.expect(f"{name}-has-all", not lacking, f"it lacks {len(lacking)} reports")
    rising = stream.positions == sorted(set(stream.positions))
    trial.expect("stream-resumes", rising, "its positions do not rise")


def bad_requests(trial: Trial) -> None:
    """Each monitor gets bad input, and calls with a lesser credential. None may change anything."""
    cluster = trial.cluster
    trial.load(60, *LIGHT)
    trial.at(10)
    rules = cluster.client(0).call("rules")
    wrong = [each for monitor in cluster.members for each in wrong_answers(cluster, monitor)]
    trial.judge()
    trial.outcome.breaches["bad-requests-are-refused"] = wrong
    trial.expect("rules-stay", cluster.client(0).call("rules") == rules, "the rules changed")
    trial.expect_no_gap()


def wrong_answers(cluster: Cluster, monitor: int) -> Iterator[str]:
    refusals: list[tuple[str, str, Json | None, int]] = [
        ("admin", "rules", {"name": "bad.rules", "text": "rule {"}, 400),
        ("admin", "rules", {"name": "empty.rules", "text": "# No rule.\n"}, 400),
        ("admin", "rules", {"name": "huge.rules", "text": "#" * 5 * 2**20}, 413),
        ("admin", "switches", {"scope": "planet", "name": "", "on": False}, 400),
        ("admin", "nodes/gone", {"name": "nobody"}, 404),
        ("reader", "changes?after=soon", None, 400),
        ("reader", "reports?from=yesterday", None, 400),
        ("reader", "reports/" + "0" * 32, None, 404),
        ("reader", "nothing", None, 404),
        ("agent", "reports", None, 403),
        *(
            (role, path, body, 403)
            for role in ("reader", "agent")
            for path, body in CHANGES.items()
        ),
    ]
    for role, path, body, expected in refusals:
        client = Client(cluster.addresses[monitor], cluster.admin.with_name(role), timeout=10)
        code, answer = client.call(path, body)
        if code != expected or not answer.get("error"):
            yield f"{path} as {role} on {client.monitor} gave {code}, not {expected}: {answer}"
    if Client(cluster.addresses[monitor], None, timeout=10).call("status")[0] != NO_ANSWER:
        yield f"{cluster.addresses[monitor]} answered without TLS"
