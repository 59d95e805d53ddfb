import assert from "node:assert/strict";
import { test } from "node:test";
import { report, staged } from "./live.js";
import { ago, feed, gap } from "./truth.js";

const EVERY_RANGE = Object.fromEntries(Array.from({ length: 60 }, (_, range) => [range, 0]));

/** @param {Group["mark"]} mark @returns {Group} */
function group(mark) {
  const [first, last] = [ago(9), ago(9)];
  return {
    id: "one",
    rule: "paid",
    clause: 1,
    shape: [],
    matches: [],
    count: 1,
    first,
    last,
    example: "r1",
    mark,
  };
}

/** What lists must mark, and must not hide. @param {() => {page: import("playwright-core").Page, origin: string}} given */
export function listTests(given) {
  /** @param {string} screen @param {Record<string, unknown>} answers */
  const open = (screen, answers = {}) => staged(given().page, given().origin, screen, answers);

  test("a mute's badge goes at its end, though nothing is stored then", async () => {
    const status = { reports: 1, openGaps: 0, position: 1, now: ago(0) };
    const answers = {
      status,
      groups: [group({ state: "muted", until: ago(-30), note: "" })],
      reports: { reports: [report(1)] },
    };
    const { page, refresh } = await open("reports", answers);
    await page.getByText("Muted").waitFor();
    await page.clock.fastForward(20_000);
    await refresh();
    answers.groups = [group(undefined)];
    status.now = ago(-31);
    await refresh();

    await page.getByText("Muted").waitFor({ state: "detached" });
    await page.close();
  });

  test("a report and its group name their versions as text, and say that it is resolved", async () => {
    const version = "<img src=x>";
    /** @type {Group["versions"]} */
    const versions = {
      text: [`shop: on ${version}; not on 1, where triggers held`],
      deploys: [
        { service: "shop", version, state: "seen", reports: 1, first: ago(9), last: ago(9) },
        { service: "shop", version: "1", state: "absent" },
      ],
    };
    const own = { ...group({ state: "resolved", note: "FRT-212" }), versions };
    const { page } = await open("reports/r1", {
      "reports/r1": report(1),
      "reports/r1/context": { group: own, links: [] },
      groups: [own],
      reports: { reports: [report(1)] },
    });
    await page
      .locator(".context", { hasText: /Resolved.*FRT-212.*on <img src=x>; not on 1/ })
      .waitFor();
    await page.getByRole("link", { name: "The only report of its group" }).click();

    await page.getByRole("row", { name: "shop 1 None, and triggers held there" }).waitFor();
    await page.getByRole("row", { name: `shop ${version} 1 20` }).waitFor();
    assert.equal(await page.locator("main img").count(), 0);
    await page.close();
  });

  test("a list marks the reports that alerted nobody", async () => {
    const reports = [report(1), report(2, { triage: "shadow" }), report(3, { triage: "muted" })];
    const { page } = await open("reports", { groups: [], reports: { reports } });
    await page.getByRole("link", { name: "Dock 3 sent" }).waitFor();

    assert.deepEqual(await page.locator("tbody .badge").allInnerTexts(), ["Shadow", "Muted"]);
    await page.close();
  });

  test("an incident's row has the fault's own times, and its wider reach apart", async () => {
    const [from, to] = ["2027-01-04T10:01:12Z", "2027-01-04T10:01:32Z"];
    const wider = gap("b", { incident: "a", rules: ["slow"], from: "2027-01-04T10:00:00Z" });
    const { page } = await open("coverage", { gaps: feed("l", gap("a", { from, to }), wider) });
    await page.getByRole("cell").first().waitFor();

    const cells = await page.getByRole("cell").allInnerTexts();
    assert.deepEqual(cells.slice(0, 2), ["2027-01-04 10:01:12", "20.0 s"]);
    assert.match(String(cells[2]), /Also some triggers of slow, for .* from 2027-01-04 10:00:00/);
    await page.close();
  });

  test("the chart, the list and a search mark what was checked late, and no more", async () => {
    const gaps = feed(
      "l",
      gap("a", { checkedLate: EVERY_RANGE }),
      gap("b", { from: ago(70), checkedLate: { ...EVERY_RANGE, 3: 2 } }),
      gap("c", { from: ago(80), checkedLate: { 3: 0 } }),
      gap("d", { from: ago(90) }),
    );
    const marks = [
      "Checked late",
      "Checked late in 60 key ranges",
      "2 triggers left",
      "Checked late in 1 key range",
    ];
    const { page } = await open("coverage", { status: { gaps: 4 }, gaps });
    await page.getByRole("heading", { name: "4 gaps" }).waitFor();
    assert.deepEqual(await page.locator("tbody .badge").allInnerTexts(), marks);
    assert.equal(await page.locator("a:has(rect.late)").getAttribute("href"), "#/gaps/a");

    await page.goto(`${given().origin}/#/reports?key=none`);
    await page.getByRole("heading", { name: "4 gaps with this key" }).waitFor();
    assert.deepEqual(await page.locator("tbody .badge").allInnerTexts(), marks);
    await page.close();
  });

  test("an incident's row counts each trigger once, however many parts it lies under", async () => {
    const at = (/** @type {number} */ second) => new Date(second * 1000).toISOString();
    const start = Math.floor(Date.now() / 1000) - 100;
    const checkedLate = { ...EVERY_RANGE, 3: 7 };
    const first = gap("a", {
      rules: ["r"],
      from: at(start),
      to: at(start + 9),
      checkedLate,
      listsKeys: true,
    });
    const part = { ...first, id: "b", incident: "a", from: at(start + 5), to: at(start + 20) };
    for (const [through, says] of /** @type {const} */ ([
      [start + 30, ["9 triggers left"]],
      [start + 15, ["7 triggers left so far"]],
    ])) {
      const later = through > start + 21 && { [start + 20]: 2, [start + 21]: 100 };
      const bySecond = { [start - 1]: 100, [start + 6]: 7, ...later };
      const left = { through: at(through), rules: { r: { after: at(0), bySecond } } };
      const { page } = await open("coverage", {
        gaps: feed("l", first, part),
        "gaps/a": first,
        coverage: { running: [], removed: {}, left },
      });
      await page.getByRole("heading", { name: "1 gap" }).waitFor();
      assert.deepEqual(await page.locator("tbody .badge.doubt").allInnerTexts(), says);

      await page.getByRole("table").getByRole("link", { name: "gap a" }).click();
      await page.locator("h1").getByText(says[0]).waitFor();
      await page.getByRole("row", { name: /^r \S+ \S+ \S+ \S+ 2$/ }).waitFor();
      await page.close();
    }
  });

  test("the overdue gap is listed while the ledger stands still", async () => {
    const changes = [{ gap: gap("a", { to: null, reason: "checking fell behind" }) }];
    const stalled = { changes, next: 0, more: true, lineage: "l", stalled: true };
    const { page } = await open("coverage", { gaps: () => stalled });
    await page.getByRole("table").getByRole("link", { name: "checking fell behind" }).waitFor();
    await page.close();
  });

  test("a list of suspects or of parts that is cut says so", async () => {
    const parts = Array.from({ length: 201 }, (_, at) => gap(`p${at}`, { incident: "a" }));
    const { page } = await open("reports?actor=Dock/none", {
      suspects: { reports: [report(7)], next: "more" },
      gaps: feed("l", gap("a"), ...parts),
      "gaps/a": gap("a"),
    });
    const all = page.getByRole("link", { name: "All matching suspects" });
    assert.equal(await all.getAttribute("href"), "#/suspects?actor=Dock%2Fnone");

    await page.goto(`${given().origin}/#/gaps/a`);
    await page.getByText("The first 200 are shown").waitFor();
    await page.close();
  });

  test("a search for suspects names its mistakes, and Clear stays with the suspects", async () => {
    const { page } = await open("suspects?rule=paid-relase");
    await page.getByText('No rule is named "paid-relase"').waitFor();
    await page.goto(`${given().origin}/#/suspects?actor=Dock`);
    await page.getByText("An actor is a kind and an id").waitFor();
    await page.getByRole("link", { name: "Clear" }).click();

    await page.waitForURL(/#\/suspects\?$/);
    await page.close();
  });

  test("a suspect names its loss's time, and leads to that loss and not to a part", async () => {
    const hangsOn = {
      gap: "loss",
      reason: "near a loss",
      node: "west",
      lostFrom: "2027-01-04T09:59:58Z",
    };
    const suspect = report(7, { hangsOn, neverMatched: true, matches: [] });
    const { page } = await open("suspects/r7", {
      "suspects/r7": gap("part", { suspects: [suspect] }),
      "suspects/r7/chain": suspect,
    });

    assert.equal(
      await page.getByRole("link", { name: "its gap" }).getAttribute("href"),
      "#/gaps/loss",
    );
    await page.getByText("The loss on west began at 2027-01-04 09:59:58").waitFor();
    await page.getByText("It is misspelt, or the gap hid them").waitFor();
    await page.close();
  });

  test("the catalog finds a pattern as a rule writes it", async () => {
    const fields = [{ path: "id", type: "long" }];
    const catalog = ["SEND", "UNHANDLED"].map((event) => ({
      kind: "Dock",
      event,
      type: "a.Dock$Go",
      fields,
    }));
    const { page } = await open("catalog", { catalog });
    await page.getByRole("heading", { name: "2 patterns" }).waitFor();
    for (const pattern of ["Dock sends Go", "sends Dock.Go(id", "leaves Go(id: long) unhandled"]) {
      await page.getByLabel("Filter").fill(pattern);
      assert.equal(await page.locator("tbody tr").count(), 1, pattern);
    }
    await page.close();
  });

  test("neither a long note nor the tabs run off the side", async () => {
    const groups = [group({ state: "muted", note: "x".repeat(200) })];
    const { page } = await open("reports", { groups, reports: { reports: [report(1)] } });
    const last = await page.getByRole("link", { name: "Latest chain" }).boundingBox();
    assert.ok(last && last.x + last.width <= 700);

    await page.setViewportSize({ width: 320, height: 800 });
    const tab = await page.getByRole("link", { name: "Cluster" }).boundingBox();
    assert.ok(tab && tab.x + tab.width <= 320);
    await page.close();
  });

  test("a link to whoever found an actor gone has a label and a legend", async () => {
    const { page } = await open("reports/r1", {
      "reports/r1": report(1, { links: [{ from: "e0", to: "e2", kind: "found-gone" }] }),
    });

    await page.getByText("found gone", { exact: true }).waitFor();
    await page.getByText("A dotted line leads from an actor's end").waitFor();
    await page.close();
  });

  test("a screen says that it is loading", async () => {
    let answer = () => {};
    const promise = new Promise((resolve) => {
      answer = () => resolve({ running: [], removed: {} });
    });
    const { page } = await open("coverage", { coverage: () => promise });
    await page.getByText("Loading…").waitFor();
    answer();

    await page.getByText("Loading…").waitFor({ state: "detached" });
    await page.close();
  });
}
