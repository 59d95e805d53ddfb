import assert from "node:assert/strict";
import { test } from "node:test";
import { event, report, staged } from "./live.js";

/** @param {number} seconds */
export const ago = (seconds) => new Date(Date.now() - seconds * 1000).toISOString();

/** @param {string} id @param {Partial<Gap>} more @returns {Gap} */
export function gap(id, more = {}) {
  return { id, rules: ["paid-release"], from: ago(60), to: ago(50), reason: `gap ${id}`, ...more };
}

/** A feed that holds these gaps at the positions from 1. @param {string} lineage @param {Gap[]} gaps */
export function feed(lineage, ...gaps) {
  return (/** @type {URLSearchParams} */ query) => {
    const changes = gaps.slice(Number(query.get("after"))).map((gap) => ({ gap }));
    return { changes, next: gaps.length, more: changes.length > 0, lineage };
  };
}

/** What the page must not get wrong. @param {() => {page: import("playwright-core").Page, origin: string}} given */
export function truthTests(given) {
  /** @param {string} screen @param {Record<string, unknown>} answers */
  const open = (screen, answers = {}) => {
    answers.coverage ??= { running: [{ from: ago(86_400) }], removed: {} };
    return staged(given().page, given().origin, screen, answers);
  };

  /** How many green bars a rule has that was installed so long ago. @param {number} seconds @param {object} coverage @param {object} status */
  async function greenBars(seconds, coverage, status = {}) {
    const rules = [{ name: "a", since: ago(seconds), counts: { errors: [] }, neverMatched: [] }];
    const { page } = await open("coverage", {
      status: { rules, ...status },
      gaps: feed("l"),
      coverage,
    });
    await page.locator("rect.pending").waitFor();
    return { page, bars: await page.locator("rect.checked").count() };
  }

  test("the time between a rule's removal and its return is unchecked, and earlier time stays green", async () => {
    const removed = { a: [{ from: ago(100), to: ago(46) }] };
    const { page, bars } = await greenBars(30, { running: [{ from: ago(200) }], removed });

    assert.equal(bars, 2);
    await page.getByText(/For 16\.\d s from .* a was not installed/).waitFor();
    await page.close();
  });

  test("only time in which an application ran is green, also while the fleet is off", async () => {
    const none = await greenBars(100, { running: [], removed: {} }, { nodes: [], off: [] });
    assert.equal(none.bars, 0);
    await none.page.locator("#health").getByText("No application").waitFor();
    await none.page.close();

    const coverage = { running: [{ from: ago(90), to: ago(50) }], removed: {} };
    const off = await greenBars(100, coverage, { off: [{ scope: "fleet", name: "" }] });
    assert.equal(off.bars, 1);
    const [life, green] = await off.page
      .locator("rect.pending, rect.checked")
      .evaluateAll((all) => all.map((it) => it.getBoundingClientRect().toJSON()));
    assert.equal(Math.round((40 * (green.left - life.left)) / green.width), 10);
    assert.ok(life.right - green.right > green.width, "the last 50 s are not green");
    await off.page.close();
  });

  test("a search for a key that a gap lists leads to that gap", async () => {
    const gaps = (/** @type {URLSearchParams} */ query) =>
      feed("l", ...(query.get("key") === "none" ? [gap("a")] : []))(query);
    const { page } = await open("reports?key=none", { gaps, "gaps/a": gap("a") });
    await page.getByRole("link", { name: "gap a" }).click();

    await page.getByRole("heading", { name: "Triggers left unchecked" }).waitFor();
    await page.close();
  });

  test("a report names its traces, and each leads to its reports", async () => {
    const trace = {
      id: "0af7651916cd43dd8448eb211c80319c",
      span: "b7ad6b7169203331",
      sampled: false,
    };
    const events = report(1).events.map((it, at) => (at < 2 ? { ...it, trace } : it));
    const { page } = await open("reports/r1", { "reports/r1": report(1, { events }) });
    await page.getByRole("link", { name: `${trace.id} (not sampled)` }).click();

    await page.getByRole("heading", { name: "No report fits" }).waitFor();
    assert.equal(await page.getByLabel("Trace id").inputValue(), trace.id);
    await page.close();
  });

  test("a time filter keeps the group", async () => {
    const { page } = await open("reports?group=g");
    await page.getByLabel("From").fill("2027-01-04T10:00");
    await page.getByRole("button", { name: "Search" }).click();

    await page.waitForURL(/from=.*group=g/);
    await page.close();
  });

  test("new reports move no row of a list that is scrolled down, wherever the pointer is", async () => {
    const reports = Array.from({ length: 25 }, (_, at) => report(at));
    const { page, refresh } = await open("reports", { groups: [], reports: { reports } });
    const link = page.getByRole("link", { name: "Dock 24 sent" });
    await link.scrollIntoViewIfNeeded();
    reports.splice(0, 25, ...reports.map((_, at) => report(at + 100)));
    await refresh();

    await page.getByRole("button", { name: /^Show / }).waitFor();
    assert.equal(await link.count(), 1);
    await page.close();
  });

  test("a search has no filter that its form does not show", async () => {
    const { page } = await open("reports?group=g");
    await page.getByRole("link", { name: "Show all groups" }).waitFor();
    await page.getByLabel("Rule").fill("paid-release");
    await page.getByRole("button", { name: "Search" }).click();

    await page.getByRole("heading", { name: "Matching reports" }).waitFor();
    await page.close();
  });

  test("Coverage forgets the gaps of another cluster, and those that were deleted", async () => {
    const answers = { status: { gaps: 1 }, gaps: feed("old", gap("a")) };
    const { page, refresh } = await open("coverage", answers);
    const listed = page.getByRole("table").getByRole("link");
    await listed.getByText("gap a").waitFor();

    answers.status.gaps = 2;
    answers.gaps = feed("new", gap("b"), gap("c"));
    await refresh();
    await listed.getByText("gap b").waitFor();
    assert.deepEqual((await listed.allInnerTexts()).sort(), ["gap b", "gap c"]);

    answers.status.gaps = 1;
    answers.gaps = feed("new", gap("c"));
    await refresh();
    await listed.getByText("gap b").waitFor({ state: "detached" });
    await page.close();
  });

  test("a screen starts again when the cluster is another", async () => {
    const answers = { status: { lineage: "old" }, rules: { version: 1, text: "# the old file" } };
    const { page, refresh } = await open("cluster", answers);
    await page.getByText("the old file").waitFor();
    answers.status.lineage = "new";
    answers.rules.text = "# the new file";
    await refresh();

    await page.getByText("the new file").waitFor();
    await page.close();
  });

  test("an incident has the same extent in its row and on its own screen", async () => {
    const at = (/** @type {number} */ second) => new Date(start + second * 1000).toISOString();
    const start = Date.now() - 700_000;
    const first = gap("a", { from: at(0), to: at(1) });
    const part = gap("b", { incident: "a", from: at(150), to: at(600) });
    const { page } = await open("coverage", { gaps: feed("l", first, part), "gaps/a": first });
    await page.getByRole("cell", { name: "10 min" }).waitFor();
    await page.getByRole("table").getByRole("link").click();

    await page.locator("section", { hasText: "The whole incident" }).getByText("10 min").waitFor();
    await page.close();
  });

  test("the badge is not green with the fleet off, or with no rule", async () => {
    for (const [status, says] of /** @type {const} */ ([
      [{ off: [{ scope: "fleet", name: "" }] }, "Switched off"],
      [{ rules: [] }, "No rules"],
    ])) {
      const { page } = await open("coverage", {
        status: { ...status, openGaps: 0 },
        gaps: feed("l"),
        coverage: { running: [], removed: {} },
      });
      await page.getByText(`${says}, so nothing is being checked`).waitFor();

      assert.equal(await page.locator("#health").innerText(), says);
      assert.equal(await page.locator("#health .good, rect.checked").count(), 0);
      await page.close();
    }
  });

  test("a list that could not be loaded has an error until it is right", async () => {
    /** @type {{status: {reports: number, openGaps: number}, groups: [], reports: unknown}} */
    const answers = {
      status: { reports: 1, openGaps: 0 },
      groups: [],
      reports: { reports: [report(1)] },
    };
    const { page, refresh } = await open("reports", answers);
    await page.getByRole("link", { name: "Dock 1 sent" }).waitFor();
    answers.status.reports = 2;
    answers.reports = 503;
    await refresh();
    await page.getByText("refused with 503").waitFor();
    await page.clock.fastForward(20_000);
    await refresh();
    answers.reports = { reports: [report(2)] };
    await refresh();

    await page.getByRole("link", { name: "Dock 2 sent" }).waitFor();
    await page.close();
  });

  test("a download that fails says so", async () => {
    /** @type {Record<string, unknown>} */
    const answers = { "reports/r1": report(1, { settledAt: ago(600) }) };
    const { page } = await open("reports/r1", answers);
    await page.locator("circle.trigger").waitFor();
    answers["reports/r1"] = 404;
    await page.getByRole("button", { name: "JSON" }).click();

    await page.getByText("Nothing was downloaded: refused with 404").waitFor();
    await page.close();
  });

  test("an entity that moved has each event under its own node", async () => {
    const events = ["a", "a", "b"].map((node, at) => ({ ...event(at, "Dock/1"), node }));
    const { page } = await open("reports/r1", { "reports/r1": report(1, { events }) });
    await page.locator("circle.trigger").waitFor();

    assert.deepEqual(await page.locator(".lanes span:last-child").allInnerTexts(), ["a", "b"]);
    const [one, two, three] = await page
      .locator(".row circle")
      .evaluateAll((all) => all.map((it) => Number(it.getAttribute("cx"))));
    assert.ok(one === two && Number(two) < Number(three));
    await page.close();
  });

  test("the count of violated triggers says how it differs from that of reports", async () => {
    const { page } = await open("cluster");
    await page.getByText("concurrent with each other share one report").waitFor();
    await page.close();
  });

  test("the chart hides no suspects and has no tab stops, and its span keeps the focus", async () => {
    const gaps = feed("l", gap("a", { suspects: [report(1)] }), gap("b", { from: ago(90) }));
    const { page } = await open("coverage", { status: { gaps: 2 }, gaps });
    await page.locator("rect.suspected").waitFor();
    assert.equal(await page.locator(".timeline a rect").last().getAttribute("class"), "suspected");

    await page.getByLabel("Time shown").press("ArrowDown");
    await page
      .locator("select:focus option[selected]", { hasText: "1 h" })
      .waitFor({ state: "attached" });
    await page.locator("rect.suspected").waitFor();
    await page.keyboard.press("Tab");
    await page.locator("table a:focus").waitFor();
    await page.close();
  });

  test("deleting one report leaves some rule's time checked", async () => {
    const counts = { triggers: 1, held: 1, violated: 0, unchecked: 0, matched: [], errors: [] };
    const rules = ["a", "b"].map((name) => ({ name, since: ago(100), counts, neverMatched: [] }));
    const { page } = await open("coverage", { status: { rules, deletedThrough: ago(20) } });
    const start = await page.locator(".timeline rect.pending").first().getAttribute("x");
    const whole = await page.locator(`.timeline rect.checked[x="${start}"]`).count();
    await page.close();

    assert.ok(whole > 0);
  });

  test("a deletion greys its own rule, and in an older cluster every rule", async () => {
    const counts = { triggers: 1, held: 1, violated: 0, unchecked: 0, matched: [], errors: [] };
    const [since, deletedThrough] = [ago(100), ago(20)];
    const rule = { name: "a", since, counts, neverMatched: [] };
    const rules = [rule, { ...rule, name: "b", deletedThrough }];
    for (const ledger of [3, 4]) {
      const status = { rules, deletedThrough, formats: { ledger } };
      const { page } = await open("coverage", { status });
      const start = await page.locator(".timeline rect.pending").first().getAttribute("x");
      const whole = await page.locator(`.timeline rect.checked[x="${start}"]`).count();
      await page.close();

      assert.equal(whole, ledger === 4 ? 1 : 0);
    }
  });

  test("a new report is listed though it pushes an old one out", async () => {
    const status = { reports: 1, openGaps: 0, position: 1 };
    const answers = { status, groups: [], reports: { reports: [report(1)] } };
    const { page, refresh } = await open("reports", answers);
    await page.getByRole("link", { name: "Dock 1 sent" }).waitFor();
    await page.clock.fastForward(20_000);
    await refresh();
    answers.reports.reports = [report(2)];
    status.position = 2;
    await refresh();

    await page.getByRole("link", { name: "Dock 2 sent" }).waitFor();
    await page.close();
  });

  test("Coverage forgets each gap that a new one pushes out", async () => {
    let at = 1;
    const gaps = (/** @type {URLSearchParams} */ query) => {
      const changes = Number(query.get("after")) < at ? [{ gap: gap(`g${at}`) }] : [];
      return { changes, next: at, more: false, lineage: "l" };
    };
    const { page, refresh } = await open("coverage", { gaps });
    const listed = page.getByRole("table").getByRole("link");
    for (; at <= 3; at++) {
      await refresh();
      await listed.getByText(`gap g${at}`).waitFor();
      await listed.getByText(`gap g${at - 1}`).waitFor({ state: "detached" });
    }
    await page.close();
  });

  test("the button for news waits to be pressed, and an odd address shows the reports", async () => {
    const answers = { groups: [], reports: { reports: [report(1)] } };
    const { page, refresh } = await open("/", answers);
    await page.getByRole("link", { name: "Dock 1 sent" }).focus();
    answers.reports.reports.unshift(report(2));
    await refresh();
    await page.getByRole("button", { name: /^Show / }).focus();
    await refresh();

    assert.equal(await page.getByRole("link", { name: "Dock 2 sent" }).count(), 0);
    await page.close();
  });
}
