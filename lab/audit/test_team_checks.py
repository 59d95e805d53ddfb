"""Plants one fault at a time in a team's record, and expects exactly its check to fail."""

import unittest
from typing import Any

from audit.client import Json
from audit.history import History
from audit.team_checks import check_team
from audit.timing import Timing
from test_checker import WALL, at, gap, names, report


class TeamChecksTest(unittest.TestCase):
    """A report settles at 19.5 and comes at 35. Every interface shows the overdue gap at 29."""

    def setUp(self) -> None:
        self.verdict: Json = {"rules": [{"name": "paid", "violations": 1, "reported": 1}]}
        overdue = gap(cause="behind", to=None) | {"from": at(15)}
        self.report = report()
        self.lines: list[Json] = [
            {"op": "header", "format": 1, "monitors": ["a:1"], "wall": WALL},
            {"op": "version", "version": "g1", "gap": overdue},
            {"op": "version", "version": "r1", "report": self.report},
        ]
        self.add("status", 100, now=at(100.1))
        self.add("feed", 29, changes=[[1, "g1"]])
        self.add("feed", 35, changes=[[2, "r1"]])
        self.told = {
            way: self.add("told", 29, way=way, reports=["r"], gaps=[overdue])
            for way in ("webhook", "stream", "list")
        }
        self.scrape = self.add("metrics", 29, ready=1, open=1, reported=0)
        self.add("metrics", 50, ready=1, open=0, reported=1)
        self.listing = self.add("gaps-command", 31, ids=["g"])
        self.add("edit", 5, note="one")
        self.trespass = self.add("trespass", 6, note="two", code=403)
        self.audit = self.add("audit", 7, entries=[[1, "admin", None], [2, "ada", "one"]])
        self.versions = self.add("versions", 7, entries=[[1, "ada", "one"]])
        self.add("leaver", 9)
        self.add("revoke", 10)
        self.add("leaver", 11, code=403)
        self.left = {"after": at(0), "bySecond": {}}
        self.coverage = self.add(
            "coverage", 90, running=[{"from": at(1)}], left={"rules": {"paid": self.left}}
        )
        self.tried: Json = {"from": at(15), "to": at(23), "cannotBeJudged": None, "gaps": []}
        self.tried |= {"triggers": 9, "unchecked": 0, "open": 0, "ids": ["r"]}
        self.add("try", 40, rules={"paid": self.tried})
        self.map = self.add("map", 41, books=9, tried=self.tried)
        proposed = {"code": 200, "rules": {"new": self.tried}}
        self.suggest = self.add("suggest", 42, kinds={"new": "race"}, tried=proposed)
        self.size = self.add("size", 60, messagesPerSecond=1050)

    def add(self, op: str, second: float, **answer: Any) -> Json:
        call = {"op": op, "monitor": "a:1", "sent": second, "got": second + 0.1, "code": 200}
        self.lines.append(call | {"error": ""} | answer)
        return self.lines[-1]

    def expect(self, *broken: str) -> None:
        timing = Timing(History(self.lines), [], [], recovery=30, window=60)
        self.assertEqual(names(check_team(timing, self.verdict, 1000)), set(broken))

    def expect_with(self, target: Json, change: Json, *broken: str) -> None:
        before = dict(target)
        target |= change
        self.expect(*broken)
        target |= before

    def test_faultless(self) -> None:
        self.expect()

    def test_clients_that_only_failed(self) -> None:
        self.expect_with(self.map, {"code": 503}, "team-was-served")
        self.expect_with(self.size, {"code": 400}, "team-was-served")

    def test_record_of_changes(self) -> None:
        own = [2, "ada", "one"]
        for entries in (
            [],
            [[2, "eve", "one"]],
            [own, [3, "ada", "one"]],
            [own, [3, "ada", "two"]],
        ):
            self.expect_with(self.audit, {"entries": entries}, "changes-are-recorded")
            self.expect_with(self.versions, {"entries": entries}, "changes-are-recorded")
        self.add("audit", 8, entries=[own])
        self.expect("changes-are-recorded")

    def test_another_set_is_changed(self) -> None:
        self.expect_with(self.trespass, {"code": 200}, "sets-stay-apart")

    def test_revocation(self) -> None:
        read = self.add("leaver", 10)
        self.expect()
        self.expect_with(read, {"sent": 50}, "revoked-stays-out")
        self.expect_with(read, {"got": 9, "code": 403}, "revoked-stays-out")

    def test_subscriber_lacks_something(self) -> None:
        for way in ("webhook", "stream"):
            self.expect_with(self.told[way], {"reports": []}, "subscribers-get-all")
        self.expect_with(self.listing, {"ids": []}, "subscribers-get-all")

    def test_one_interface_shows_lateness_late(self) -> None:
        for call in (*self.told.values(), self.scrape):
            self.expect_with(call, {"got": 29.6}, "lateness-shows-everywhere")
        self.expect_with(self.scrape, {"open": 0}, "lateness-shows-everywhere")
        ended = gap(to=at(16)) | {"from": at(15)}
        self.add("told", 16, way="list", reports=[], gaps=[ended | {"to": None}])
        self.add("told", 17, way="list", reports=[], gaps=[ended])
        self.expect_with(self.told["list"], {"got": 29.6}, "lateness-shows-everywhere")
        narrow = {"gaps": [gap()]}
        self.expect_with(self.told["webhook"], narrow, "lateness-shows-everywhere")

    def test_counter(self) -> None:
        scrape = self.add("metrics", 60, ready=1, open=0, reported=1)
        for count in (0, 2):
            self.expect_with(scrape, {"reported": count}, "metrics-count-reports")

    def test_coverage(self) -> None:
        self.expect_with(self.coverage, {"running": [{"from": at(30)}]}, "coverage-is-true")
        self.verdict["rules"][0]["violations"] = 2
        self.expect("coverage-is-true")
        self.expect_with(self.left, {"bySecond": {"5": 1}})

    def test_trials(self) -> None:
        self.expect_with(self.tried, {"ids": ["r", "other"]}, "trials-agree")
        self.expect_with(self.report, {"rule": "only-tried"}, "trials-agree")
        missing: Json = self.tried | {"ids": []}
        self.add("try", 50, rules={"paid": missing})
        self.expect("trials-agree")
        self.expect_with(missing, {"unchecked": 1})

    def test_map(self) -> None:
        self.expect_with(self.map, {"books": 8}, "maps-agree")

    def test_suggestions(self) -> None:
        self.expect_with(self.suggest, {"kinds": {"new": "always"}}, "suggestions-hold")
        self.expect_with(self.suggest, {"kinds": {}, "tried": None}, "suggestions-hold")

    def test_size(self) -> None:
        self.expect_with(self.size, {"messagesPerSecond": 1200}, "size-is-right")
