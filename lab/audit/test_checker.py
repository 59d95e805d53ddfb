"""Doctors a faultless record in one way at a time, and expects exactly the right checks to fail."""

import unittest
from datetime import UTC, datetime
from typing import Any

from audit.checker import FIGURES, WRONG, check, check_no_gap, check_share_reported
from audit.client import Json
from audit.history import History
from audit.new_keys import gaps_of_new_keys
from audit.overload import messages_a_second, triggers_a_second
from audit.schedule import noted_spans
from audit.timing import CLOSE_CALL, Timing

WALL = 1_800_000_000
MONITORS = ["a:1", "b:1", "c:1"]
END = 100


def at(second: float) -> str:
    return datetime.fromtimestamp(WALL + second, UTC).isoformat()


def report(**changes: Any) -> Json:
    return {
        "id": "r",
        "rule": "paid",
        "ruleText": "rule paid {}",
        "clause": 1,
        "clauseText": "must be preceded by P",
        "bindings": {"s": 1},
        "trigger": "e1",
        "triggerTime": at(19),
        "triggerNode": "n",
        "settledAt": at(19.5),
        "events": ["e0", "e1"],
        "links": ["l"],
        "matches": [],
        "looseLinks": 0,
    } | changes


def gap(**changes: Any) -> Json:
    return {"id": "g", "rules": ["paid"], "from": at(4), "to": at(6), "reason": "lost"} | changes


def names(breaches: dict[str, list[str]]) -> set[str]:
    return {name for name in breaches if breaches[name]}


class CheckerTest(unittest.TestCase):
    """Three monitors are polled each second. A gap appears at second 10, and a report at 20."""

    def setUp(self) -> None:
        self.verdict: Json = dict.fromkeys(FIGURES + WRONG, 0)
        self.verdict |= {"violations": 100, "reported": 100, "details": [], "lateSpans": []}
        self.outages: list[tuple[float, float]] = []
        self.faults: list[tuple[float, float]] = [(0, END)]
        self.versions = {"g1": {"gap": gap()}, "r1": {"report": report()}}
        self.lines: list[Json] = [
            {"op": "header", "format": 1, "monitors": MONITORS, "wall": WALL},
            {"op": "end"},
        ]
        for monitor in MONITORS:
            for second in range(END):
                status = {"now": at(second + 0.1), "checkedThrough": at(second - 1)}
                self.add("status", second, monitor, **status)
                self.add("rules", second, monitor, number=1, text="one")
                after, changes = (second > 10) + (second > 20), {10: [[1, "g1"]], 20: [[2, "r1"]]}
                page = {"changes": changes.get(second, []), "next": after + (second in changes)}
                self.add("feed", second, monitor, after=after, more=False, **page)
            self.add("sweep", END, monitor, changes=[[1, "g1"], [2, "r1"]])
            self.add("report-sweep", END, monitor, changes=[[2, "r1"]])
            self.add("gap-sweep", END, monitor, changes=[[1, "g1"]])

    def add(self, op: str, second: float, monitor: str = "a:1", **answer: Any) -> None:
        call = {"op": op, "monitor": monitor, "sent": second, "got": second + 0.1, "code": 200}
        self.lines.append(call | answer)

    def calls(self, op: str, start: float, end: float) -> list[Json]:
        return [line for line in self.lines if line["op"] == op and start <= line["sent"] <= end]

    def history(self) -> History:
        versions = [{"op": "version", "version": k} | v for k, v in self.versions.items()]
        return History(self.lines + versions)

    def expect(self, *broken: str) -> None:
        timing = Timing(self.history(), self.outages, self.faults, recovery=30, window=60)
        self.assertEqual(names(check(timing, self.verdict).breaches), set(broken))

    def expect_of_faultless_run(self, *broken: str) -> None:
        self.assertEqual(names(check_no_gap(self.history(), self.verdict)), set(broken))

    def lose_majority(self) -> None:
        self.outages.append((40, 70))
        for call in self.calls("feed", 40, 70) + self.calls("rules", 40, 70):
            call |= {"code": 503, "error": "no majority"}
        for call in self.calls("status", 40, 70):
            call |= {"checkedThrough": at(38), "problem": "no majority"}

    def test_faultless(self) -> None:
        self.expect()

    def test_cut_record(self) -> None:
        self.lines.remove({"op": "end"})
        self.expect("record-is-whole")

    def test_verifier_failures(self) -> None:
        for name in (*WRONG, "late"):
            self.verdict[name] = 1
            self.expect("ground-truth")
            self.verdict[name] = 0

    def test_outage_excuses_only_what_was_late_within_it(self) -> None:
        self.lose_majority()
        self.verdict |= {"late": 1, "lateSpans": [{"settledAt": at(35), "seenAt": at(99)}]}
        self.expect()
        for settled, seen in [(5, 16), (29, 75), (60, 101), (81, 95)]:
            self.verdict["lateSpans"] = [{"settledAt": at(settled), "seenAt": at(seen)}]
            self.expect("ground-truth")

    def test_report_denied(self) -> None:
        self.add("report", 30, id="r", code=404, error="no such report")
        self.expect("reports-stay")

    def test_listing_must_hold_only_earlier_reports(self) -> None:
        self.add("list", 20, ids=[])
        self.expect()
        self.add("list", 21, ids=[])
        self.expect("reports-stay")

    def test_items_gone_at_the_end(self) -> None:
        self.calls("sweep", END, END)[1]["changes"] = []
        self.expect("reports-stay", "gaps-stay")

    def test_item_missing_from_its_own_feed(self) -> None:
        self.calls("report-sweep", END, END)[1]["changes"] = []
        self.expect("reports-stay")
        self.calls("gap-sweep", END, END)[1]["changes"] = []
        self.expect("reports-stay", "gaps-stay")

    def test_part_of_the_feed_has_other_positions(self) -> None:
        self.calls("report-sweep", END, END)[0]["changes"] = [[1, "r1"]]
        self.expect("one-feed")

    def test_report_may_grow_but_not_shrink_again(self) -> None:
        self.versions["r2"] = {"report": report(events=["e0", "e1", "e2"])}
        self.add("report", END + 1, version="r2")
        self.expect()
        self.add("report", END + 2, version="r1")
        self.expect("reports-only-grow")

    def test_report_altered(self) -> None:
        self.add("report", 30, version="r2")
        changes: list[Json] = [{"bindings": {"s": 2}}, {"complete": False}, {"assumes": "history"}]
        for change in changes:
            self.versions["r2"] = {"report": report(**change)}
            self.expect("reports-only-grow")

    def test_report_gains_three_matches_at_most(self) -> None:
        self.add("report", END + 1, version="r2")
        self.versions["r2"] = {"report": report(matches=list("abc"))}
        self.expect()
        self.versions["r2"] = {"report": report(matches=list("abcd"))}
        self.expect("reports-only-grow")

    def test_report_without_its_rule(self) -> None:
        del self.versions["r1"]["report"]["ruleText"]
        self.expect("reports-keep-their-rule")

    def test_gaps_alone_do_not_pass(self) -> None:
        self.verdict["reported"] = 0
        self.expect("ground-truth")

    def test_99_of_100_violations_must_be_reported_in_the_end(self) -> None:
        for reported, broken in [(99, 0), (98, 1)]:
            outcome = check_share_reported(self.verdict | {"reported": reported})
            self.assertEqual(len(names(outcome)), broken)

    def test_second_id(self) -> None:
        self.versions["r2"] = {"report": report(id="other", settledAt=at(END))}
        self.add("feed", END + 1, after=2, changes=[[3, "r2"]], next=3, more=False)
        self.expect("one-id")

    def test_link_to_nowhere(self) -> None:
        self.versions["r1"] = {"report": report(looseLinks=1)}
        self.expect("chains-are-graphs")

    def test_positions_differ(self) -> None:
        self.calls("sweep", END, END)[0]["changes"] = [[1, "r1"], [2, "g1"]]
        self.expect("one-feed")

    def test_only_a_gap_may_come_out_of_turn(self) -> None:
        self.add("feed", 15.5, after=1, changes=[[1, "early"]], next=1, more=True)
        self.versions["early"] = {"gap": gap(cause="behind")}
        self.expect()
        self.versions["early"] = {"gap": gap(id="never-in-turn", cause="behind")}
        self.expect("gaps-stay")
        self.versions["early"] = {"gap": gap(id="never-in-turn", cause="skipped", notice=True)}
        self.expect("gaps-stay", "one-feed")
        self.versions["early"] = {"report": report()}
        self.expect("one-feed")

    def test_only_a_notice_may_pass_the_queue(self) -> None:
        self.add("feed", 20.5, after=1, changes=[[1, "early"], [2, "r1"]], next=2, more=False)
        self.versions["early"] = {"gap": gap(notice=True)}
        self.expect()
        self.versions["early"] = {"gap": gap()}
        self.expect("one-feed")

    def test_a_notice_is_no_gap_in_its_turn(self) -> None:
        self.versions["early"] = {"gap": gap(notice=True)}
        self.add("feed", END + 1, after=2, changes=[[3, "early"]], next=3, more=False)
        self.expect("one-feed")

    def test_a_notice_counts_only_for_the_keys_that_its_gap_then_had(self) -> None:
        history = [("notice", 8, None), ("g1", 10, [{"s": 2}]), ("wider", 30, [{"s": 2}, {"s": 1}])]
        self.lines = [line for line in self.lines if line["op"] not in ("feed", "sweep")]
        for version, second, keys in history:
            self.versions[version] = {"gap": gap(keys=keys, notice=version == "notice")}
            self.add("feed", second, changes=[[0, version]])
        self.assertEqual(self.history().first_covered(report(triggerTime=at(5))), 30.1)
        self.versions["g1"] = self.versions["wider"]
        self.assertEqual(self.history().first_covered(report(triggerTime=at(5))), 8.1)

    def test_stale_feed(self) -> None:
        self.add("feed", 20.5, after=1, changes=[], next=1, more=False)
        self.expect("feed-is-current")

    def test_rules_go_back(self) -> None:
        self.add("rules", 50.5, number=2, text="two")
        self.expect("rules-are-current")

    def test_acknowledged_rules_lost(self) -> None:
        self.add("apply", 50.5, text="two")
        self.expect("rules-are-current")

    def test_checked_through_goes_back(self) -> None:
        self.calls("status", 50, 50)[0]["checkedThrough"] = at(47)
        self.expect("checked-through-rises")

    def test_report_behind_checked_through_needs_a_gap(self) -> None:
        self.versions["r1"] = {"report": report(triggerTime=at(5), settledAt=at(15))}
        self.expect()
        misses: list[Json] = [{"keys": [{"s": 2}]}, {"nodes": ["m"]}, {"rules": ["x"]}]
        for miss in [*misses, {"to": at(4.5)}]:
            self.versions["g1"] = {"gap": gap(**miss)}
            self.expect("checked-through-is-true")

    def test_a_listed_key_covers_a_report_only_if_all_its_values_agree(self) -> None:
        late = report(triggerTime=at(5), settledAt=at(15), bindings={"s": 1, "t": 2})
        self.versions["r1"] = {"report": late}
        for key in ({"s": "1"}, {"t": "2", "s": "1"}):
            self.versions["g1"] = {"gap": gap(keys=[{"s": 3}, key])}
            self.expect()
        self.versions["g1"] = {"gap": gap(keys=[{"t": 1}, {"s": 1, "t": 3}, {"t": 1, "s": 2}])}
        self.expect("checked-through-is-true")

    def test_late_report(self) -> None:
        self.versions["r1"] = {"report": report(triggerTime=at(9), settledAt=at(9))}
        self.expect("reports-are-prompt", "checked-through-is-true")

    def test_gap_that_was_once_open_covers_nothing_settled_after_it_closed(self) -> None:
        self.versions["r1"] = {"report": report(triggerTime=at(6.5), settledAt=at(9))}
        self.versions["g0"] = {"gap": gap(to=None)}
        self.add("sweep", 5, changes=[[0.5, "g0"]])
        self.expect()
        self.add("sweep", 7, changes=[[1, "g1"]])
        self.expect("reports-are-prompt", "checked-through-is-true")

    def test_server_error(self) -> None:
        self.add("rules", 30, code=500, error="oops")
        self.expect("errors-are-documented")

    def test_a_change_is_refused_only_beside_another(self) -> None:
        self.add("apply", 30, code=409, error="overtaken", text="two")
        self.expect("errors-are-documented")
        self.add("apply", 30, code=503, error="no majority", text="three")
        self.expect()

    def test_a_failed_change_overtakes_none_once_a_later_one_is_acknowledged(self) -> None:
        self.add("apply", END + 1, code=503, error="no majority", text="three")
        self.add("apply", END + 5, code=409, error="overtaken", text="two", basis=5)
        self.expect()
        self.add("apply", END + 3, text="four", basis=4)
        self.expect("errors-are-documented")

    def test_a_change_with_an_old_basis_may_be_refused(self) -> None:
        self.add("apply", END + 1, text="three", basis=4)
        self.add("apply", END + 5, code=409, error="overtaken", text="two", basis=4)
        self.expect()

    def test_a_refused_change_has_no_effect(self) -> None:
        self.add("apply", 30, code=409, error="overtaken", text="two")
        self.add("apply", 30, code=503, error="no majority", text="three")
        self.add("rules", END + 1, number=4, text="two")
        self.expect("errors-are-documented")

    def test_gap_from_long_ago(self) -> None:
        self.versions["g2"] = {"gap": gap(id="late")}
        self.add("feed", END + 1, after=2, changes=[[3, "g2"]], next=3, more=False)
        self.expect("gaps-are-prompt")

    def test_gap_may_reach_back_over_the_longest_window_of_its_rules(self) -> None:
        self.add("feed", END + 1, after=2, changes=[[3, "g2"]], next=3, more=False)
        for rules, earliest in [
            (["picked-up", "claim-closed"], 9),
            (["paid"], 29),
            (["paid-release"], 59),
            (["right-truck"], 89),
        ]:
            late = gap(id="late", rules=rules, to=at(END))
            self.versions["g2"] = {"gap": late | {"from": at(earliest + 1)}}
            self.expect()
            self.versions["g2"] = {"gap": late | {"from": at(earliest - 1)}}
            self.expect("gaps-are-prompt")

    def test_gap_may_come_long_afterwards_only_under_the_overdue_gap(self) -> None:
        self.add("feed", END + 1, after=2, changes=[[3, "g2"]], next=3, more=False)
        self.versions["g2"] = {"gap": gap(id="late")}
        self.versions["g1"] = {"gap": gap(cause="behind")}
        self.expect()
        narrower: list[Json] = [
            {"to": at(5)},
            {"from": at(5)},
            {"rules": ["x"]},
            {"keyRanges": [1]},
        ]
        for change in narrower:
            self.versions["g1"] = {"gap": gap(cause="behind") | change}
            self.expect("gaps-are-prompt")
        self.versions["g1"] = {"gap": gap(cause="behind")}
        self.versions["g3"] = {"gap": gap(cause="behind", to=at(5))}
        self.add("feed", END + 2, after=3, changes=[[4, "g3"]], next=4, more=False)
        self.expect("gaps-are-prompt")

    def test_gap_may_not_be_widened_into_the_past(self) -> None:
        self.add("feed", END + 1, after=2, changes=[[3, "g2"]], next=3, more=False)
        self.versions["g2"] = {"gap": gap(to=at(7))}
        self.expect()
        self.versions["g2"] = {"gap": gap(**{"from": at(3)})}
        self.expect("gaps-are-prompt")

    def test_faultless_run_may_have_only_close_calls(self) -> None:
        self.expect_of_faultless_run("no-gap")
        self.versions["g1"] = {"gap": gap(cause=CLOSE_CALL)}
        self.expect_of_faultless_run()

    def test_close_calls_must_be_rare(self) -> None:
        self.versions["g1"] = {"gap": gap(cause=CLOSE_CALL)}
        self.verdict["uncheckedShare"] = 0.99e-5
        self.expect_of_faultless_run()
        self.verdict["uncheckedShare"] = 1e-5
        self.expect_of_faultless_run("close-calls-are-rare")

    def test_after_an_overload_a_gap_may_name_only_old_shipments(self) -> None:
        cases: list[tuple[Json, int]] = [
            ({"to": at(30)}, 0),
            ({"keys": [{"s": 1}]}, 0),
            ({"keys": [{"s": 1}, {"s": 2}]}, 1),
            ({"keys": [{"b": 1}]}, 1),
            ({"keys": [{"s": 1}], "keyRanges": [{}]}, 1),
            ({"nodes": ["n"]}, 1),
            ({"to": None}, 1),
            ({"rules": ["ack-from-bank"]}, 1),
            ({"rules": ["ack-from-bank"], "keys": [{"s": 2}]}, 0),
            ({"rules": ["ack-from-bank"], "keys": [{"s": 2}], "to": at(62)}, 1),
        ]
        for changes, breaches in cases:
            self.versions["g1"] = {"gap": gap(to=at(40)) | changes}
            self.assertEqual(len(list(gaps_of_new_keys(self.history(), 31, END))), breaches)

    def test_gap_needs_a_fault_unless_it_is_a_close_call(self) -> None:
        self.faults = []
        self.expect("new-keys-are-checked")
        self.versions["g1"] = {"gap": gap(cause=CLOSE_CALL)}
        self.expect()

    def test_gap_ends_within_10_seconds_of_its_fault(self) -> None:
        self.faults = [(4, 5), (80, 81)]
        self.versions["g1"] = {"gap": gap(to=at(14.9))}
        self.expect()
        self.versions["g1"] = {"gap": gap(to=at(15.1))}
        self.expect("new-keys-are-checked")
        self.faults.append((14, 16))
        self.expect()

    def test_gap_ends_within_10_seconds_of_an_outage(self) -> None:
        self.faults = [(4, 5)]
        self.lose_majority()
        self.add("feed", END + 1, after=2, changes=[[3, "g2"]], next=3, more=False)
        self.versions["g2"] = {"gap": gap(id="late", to=at(79)) | {"from": at(38)}}
        self.expect()
        self.versions["g2"]["gap"]["to"] = at(81)
        self.expect("new-keys-are-checked")

    def test_next_fault_may_widen_a_gap_but_not_excuse_an_open_one(self) -> None:
        self.faults = [(4, 5), (50, 95)]
        self.add("feed", END + 1, after=2, changes=[[3, "g2"]], next=3, more=False)
        self.versions["g2"] = {"gap": gap(to=at(96))}
        self.expect()
        self.versions["g1"] = {"gap": gap(to=None)}
        self.expect("new-keys-are-checked")

    def test_messages_add_up_over_monitors_and_triggers_do_not(self) -> None:
        for call in self.calls("status", 0, END):
            call["figures"] = {"messagesCheckedTotal": 1000 * call["sent"]}
            call["triggers"] = 10 * min(50, call["sent"])
        self.assertEqual(messages_a_second(self.history(), 10, 40), 3000)
        self.assertEqual(triggers_a_second(self.history(), 10, 40), 10)
        self.assertEqual(triggers_a_second(self.history(), 60, 90), 0)

    def test_notes_are_paired_by_kind(self) -> None:
        notes = "1 outage-begins\n2 fault-begins\n\n3.5 outage-ends\n"
        self.assertEqual(noted_spans(notes, "outage"), [(1, 3.5)])
        self.assertRaisesRegex(ValueError, "0 fault-ends", noted_spans, notes, "fault")

    def test_gap_left_open(self) -> None:
        self.versions["g1"] = {"gap": gap(to=None)}
        self.expect("gaps-close", "new-keys-are-checked")

    def test_stall_needs_an_outage(self) -> None:
        self.lose_majority()
        self.expect()
        self.outages.clear()
        self.expect("checking-keeps-up")

    def test_answer_with_no_majority(self) -> None:
        self.lose_majority()
        self.add("rules", 50, number=1, text="one")
        self.expect("minority-is-silent")

    def test_checking_with_no_majority(self) -> None:
        self.lose_majority()
        self.calls("status", 50, 50)[0]["checkedThrough"] = at(49)
        self.expect("minority-is-silent")

    def test_no_reason_given(self) -> None:
        self.lose_majority()
        del self.calls("status", 60, 60)[0]["problem"]
        self.expect("minority-is-silent")

    def test_clock_step(self) -> None:
        self.calls("status", 50, 50)[0]["now"] = at(3650)
        self.expect("cluster-time-is-steady")
