import assert from "node:assert/strict";
import { test } from "node:test";

/** @typedef {import("playwright-core").Page} Page */

const START = "2027-01-04T10:00:00Z";

/** @param {number} number @param {Partial<Violation>} more @returns {Violation} */
export function report(number, more = {}) {
  return {
    id: `r${number}`,
    rule: "paid",
    clause: 1,
    clauseText: "must be preceded by any sends Ack",
    summary: `Dock ${number} sent DockRelease for shipment ${number} with no CaptureAck before it`,
    bindings: { s: number },
    trigger: "e2",
    matches: [],
    missing: "any sends Ack",
    complete: true,
    settledAt: new Date().toISOString(),
    events: [0, 1, 2].map((at) => event(at, `Actor/${at}`)),
    links: [],
    ...more,
  };
}

/** @param {number} at @param {string} actor @returns {ChainEvent} */
export function event(at, actor) {
  const time = new Date(Date.parse(START) + at).toISOString();
  return { id: `e${at}`, kind: "send", node: "n", actor, message: "Go", fields: {}, time };
}

/**
 * A chain with an outline that folds nothing, unless it has one.
 * @template {Partial<Outlined>} T @param {T} chain
 */
export function outlined(chain) {
  const rows = chain.events?.map(({ id }) => ({
    event: id,
    parts: id === chain.trigger ? ["trigger"] : [],
  }));
  return rows ? { outline: { rows, links: chain.links }, ...chain } : chain;
}

/**
 * Opens a screen whose data the test changes. Its clock is driven by hand, so nothing waits.
 * @param {Page} first @param {string} origin @param {string} screen
 * @param {Record<string, unknown>} answers by path, read anew for each request. That for "status" is
 *   laid over the real one. A function is given the query, and a number is a failure's status
 */
export async function staged(
  first,
  origin,
  screen,
  answers,
  viewport = { width: 700, height: 900 },
) {
  const browser = first.context().browser();
  assert.ok(browser);
  const page = await browser.newPage({
    storageState: await first.context().storageState(),
    viewport,
  });
  await page.clock.install();
  let polls = 0;
  await page.route("**/api/v1/**", async (route) => {
    const url = new URL(route.request().url());
    const path = url.pathname.replace("/api/v1/", "");
    const given = answers[path];
    const answer = typeof given === "function" ? await given(url.searchParams) : given;
    if (path === "status") {
      // This request is not the page's, so it outlasts a test that closes its page meanwhile.
      const { authorization = "" } = route.request().headers();
      const status = await (await fetch(url, { headers: { authorization } })).json();
      await route.fulfill({ json: { ...status, reports: polls++, gaps: 1, ...answer } });
    } else if (typeof answer === "number") {
      await route.fulfill({ status: answer, json: { error: `refused with ${answer}` } });
    } else {
      await (answer
        ? route.fulfill({ json: url.searchParams.has("outline") ? outlined(answer) : answer })
        : route.continue());
    }
  });
  await page.goto(`${origin}/#/${screen}`);
  /** Returns once the page has polled three times more. */
  async function refresh() {
    for (const wanted = polls + 3; polls < wanted; ) {
      await page.clock.runFor(500);
    }
  }
  return { page, refresh };
}

/** What must stay put while data comes. @param {() => {page: Page, origin: string, picture: (name: string, of: Page) => Promise<void>}} given */
export function liveTests(given) {
  /** @param {string} screen @param {Record<string, unknown>} answers */
  const open = (screen, answers = {}) => staged(given().page, given().origin, screen, answers);

  test("a new report moves no row that has the pointer, the focus or a selection", async () => {
    const answers = { groups: [], reports: { reports: [report(1)] } };
    const { page, refresh } = await open("reports", answers);
    const link = page.getByRole("link", { name: "Dock 1 sent" });
    const uses = [() => link.hover(), () => link.focus(), () => link.selectText()];
    for (const [at, use] of uses.entries()) {
      await use();
      const place = await link.boundingBox();
      answers.reports.reports.unshift(report(at + 2));
      await refresh();
      assert.deepEqual(await link.boundingBox(), place);
      await page.getByRole("button", { name: /^Show .*new report/ }).click();
      await page.getByRole("link", { name: `Dock ${at + 2} sent` }).waitFor();
    }
    assert.match(await page.evaluate(() => String(getSelection())), /^Dock 1 sent/);
    await page.close();
  });

  test("a refresh keeps the focus and the sideways scroll", async () => {
    const gap = { id: "g", rules: ["paid-release"], from: START, to: null, reason: "why" };
    const { page, refresh } = await open("coverage", { gaps: { changes: [{ gap }], next: 1 } });
    await page.locator(".timeline a").focus();
    await refresh();
    assert.equal(await page.locator(".timeline a:focus").count(), 1);

    await page.getByRole("link", { name: "Cluster" }).click();
    await page.getByRole("heading", { name: /^\d+ rules?$/ }).waitFor();
    await page.getByRole("link", { name: "paid-release", exact: true }).focus();
    // A width on the table itself would go whenever a count changes and it is drawn again.
    await page.evaluate(() => {
      const sheet = new CSSStyleSheet();
      sheet.replaceSync("section table { width: 2000px !important }");
      document.adoptedStyleSheets = [sheet];
    });
    await page
      .locator("section")
      .first()
      .evaluate((it) => it.scrollTo(50, 0));
    await refresh();
    assert.equal(await page.locator(":focus").innerText(), "paid-release");
    assert.equal(
      await page
        .locator("section")
        .first()
        .evaluate((it) => it.scrollLeft),
      50,
    );
    await page.close();
  });

  test("Space selects a row, which stays selected when the report grows by a folded loop", async () => {
    /** @type {Record<string, unknown>} */
    const answers = { "reports/r1": report(1) };
    const { page, refresh } = await open("reports/r1", answers);
    await page.locator(".row").first().press("Space");
    const loop = Array.from({ length: 20 }, (_, at) => event(at + 3, "Clock/1"));
    const line = { text: "20 events that repeat", folded: loop.map(({ id }) => id) };
    const rows = [...report(1).events.map(({ id }) => ({ event: id })), line];
    answers["reports/r1"] = {
      ...report(1, { events: [...report(1).events, ...loop] }),
      outline: { rows },
    };
    await refresh();
    await page.getByText("20 events that repeat").waitFor();

    assert.equal(await page.locator(".selected:focus").getAttribute("data-event"), "e0");
    await page.getByRole("heading", { name: "Actor/0 sends Go" }).waitFor();
    await page.close();
  });

  test("suspects have groups, and each names its loss", async () => {
    const hangsOn = { gap: "g", reason: "west fell silent", node: "west" };
    const group = { rule: "paid", clause: 1, shape: [], matches: [], first: START, last: START };
    const { page } = await open("suspects", {
      "suspects/groups": [{ ...group, id: "one", count: 31, example: "r7" }],
      suspects: (/** @type {URLSearchParams} */ query) => ({
        reports: [report(query.get("group") === "one" ? 8 : 7, { hangsOn })],
      }),
    });
    await page.getByRole("heading", { name: "31 suspects in 1 group" }).waitFor();
    const loss = page.getByRole("link", { name: "Records of west" });
    assert.equal(await loss.getAttribute("href"), "#/gaps/g");
    await page.getByRole("link", { name: "31", exact: true }).click();
    await page.getByRole("link", { name: "Dock 8 sent" }).waitFor();
    await page.close();
  });

  test("a search finds a suspect", async () => {
    const suspects = [report(7)];
    const gap = { id: "g", suspects };
    const { page } = await open("reports?key=none", {
      suspects: { reports: suspects },
      "suspects/r7": gap,
      "suspects/r7/chain": report(7),
    });
    await page.getByRole("link", { name: "Dock 7 sent" }).click();
    await page.getByRole("link", { name: "its gap" }).waitFor();
    await page.close();
  });

  test("a suspect that becomes a report is shown as one, until that is deleted", async () => {
    const old = report(7, { settledAt: START });
    /** @type {Record<string, unknown>} */
    const answers = { "suspects/r7": { id: "g", suspects: [old] }, "suspects/r7/chain": old };
    const { page, refresh } = await open("suspects/r7", answers);
    await page.getByText("Not a report").waitFor();
    Object.assign(answers, { "suspects/r7": 404, "suspects/r7/chain": 404, "reports/r7": old });
    await refresh();
    await page.getByRole("heading", { name: /^Violation/ }).waitFor();
    assert.equal(await page.getByText("Not a report").count(), 0);

    answers["reports/r7"] = 404;
    await refresh();
    await page.getByText("It was cleared, or deleted").waitFor();
    await page.getByRole("heading", { name: /^Violation/ }).waitFor({ state: "hidden" });
    await page.close();
  });

  test("the table of gaps follows the span, which Back keeps, and an incident is one row", async () => {
    const ended = new Date(Date.now() - 1_800_000).toISOString();
    const gap = { id: "g", rules: ["paid-release"], from: ended, to: ended, reason: "long ago" };
    const changes = [{ gap }, { gap: { ...gap, id: "part", incident: "g", reason: "a part" } }];
    const { page } = await open("coverage", { gaps: { changes, next: 1 }, "gaps/g": gap });
    await page.getByText("1 gap ended before this time").waitFor();
    await page.getByLabel("Time shown").selectOption("1 h");
    await page.getByRole("table").getByRole("link", { name: "long ago" }).click();
    await page.getByRole("link", { name: "a part" }).waitFor();
    await page.goBack();

    await page.getByRole("heading", { name: "1 gap", exact: true }).waitFor();
    assert.equal(await page.getByLabel("Time shown").inputValue(), "1 h");
    await page.close();
  });

  test("a phone cuts off no summary, and its time labels do not overlap", async () => {
    const { page } = await open("reports");
    await page.setViewportSize({ width: 390, height: 800 });
    await page.getByRole("heading", { name: "Latest reports" }).waitFor();
    await given().picture("phone", page);
    assert.ok(
      await page
        .locator("section")
        .evaluateAll((all) => all.every((it) => it.scrollWidth <= it.clientWidth)),
    );

    await page.getByRole("link", { name: "Coverage" }).click();
    await page.locator(".tick").first().waitFor();
    const boxes = await page
      .locator(".tick")
      .evaluateAll((all) => all.map((it) => it.getBoundingClientRect().toJSON()));
    await given().picture("phone-coverage", page);
    assert.ok(boxes.length > 1 && boxes.slice(1).every((box, at) => box.right < boxes[at].left));
    await page.close();
  });

  test("the catalog can be filtered", async () => {
    const fields = [{ path: "id", type: "long" }];
    const catalog = ["Go", "Halt"].map((name) => ({
      kind: "Dock",
      event: "SEND",
      type: `a.Dock$${name}`,
      fields,
    }));
    const { page } = await open("catalog", { catalog });
    await page.getByRole("heading", { name: "2 patterns" }).waitFor();
    await page.getByLabel("Filter").fill("halt");
    assert.deepEqual(await page.getByRole("cell").allInnerTexts(), [
      "Dock",
      "sends",
      "a.Dock.Halt",
      "id: long",
    ]);
    await page.close();
  });
}
