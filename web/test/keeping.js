import assert from "node:assert/strict";
import { test } from "node:test";
import { event, report, staged } from "./live.js";
import { story } from "./story.js";
import { ago, feed, gap } from "./truth.js";

/** Drives its page's clock until something shows. @param {import("playwright-core").Locator} wanted */
async function runUntil(wanted) {
  for (let left = 40; left > 0 && !(await wanted.isVisible()); left--) {
    await wanted.page().clock.runFor(500);
  }
  await wanted.waitFor();
}

/**
 * What the page says is of the present and of what is shown, and a reader's work is kept.
 * @param {() => {page: import("playwright-core").Page, origin: string}} given
 */
export function keepingTests(given) {
  /** @param {string} screen @param {Record<string, unknown>} answers */
  const open = (screen, answers = {}) => {
    answers.coverage ??= { running: [{ from: ago(86_400) }], removed: {} };
    return staged(given().page, given().origin, screen, answers);
  };
  const period = { from: "2027-01-04T10:00:00Z", to: "2027-01-04T10:05:00Z", notes: [] };

  test("neither a stop nor another event of the message passes for the one that is missing", async () => {
    const owed = report(7, {
      clauseText: "must cause Truck receives Load(shipment: s) within 1s",
      missing: "Truck receives Load(shipment: s)",
      settledAt: "2027-01-04T10:00:01Z",
    });
    const { message: _message, ...stop } = { ...event(3_000, "Truck/7"), kind: "stop" };
    const events = [stop, { ...event(4_000, "Dock/7"), message: "Load" }];
    const { page, refresh } = await open("reports/r7", {
      status: { now: "2027-01-04T11:00:00Z" },
      "reports/r7": owed,
      gaps: feed("l", gap("g", { cause: "node-silent", nodes: ["n"], ...period })),
      trace: { ...story({ matches: events.map(({ id }) => id) }), events },
    });
    await page.getByText("n was silent").waitFor();
    await refresh();

    assert.doesNotMatch(await page.locator("main").innerText(), /with 7 came/);
    await page.close();
  });

  test("a search that found nothing hides no later report after Back", async () => {
    const reports = (/** @type {URLSearchParams} */ query) => ({
      reports: query.get("key") === "8" && !query.has("to") ? [report(8)] : [],
    });
    const { page } = await open("reports?key=7", { groups: [], reports, trace: story({}) });
    await page.getByRole("heading", { name: "No events of key 7" }).waitFor();
    await page.locator("main").getByRole("link", { name: "Coverage" }).click();
    await page.getByRole("heading", { name: "What has been checked" }).waitFor();
    await page.goBack();
    await page.getByLabel("Key").fill("8");
    await page.getByRole("button", { name: "Search" }).click();

    await page.getByRole("heading", { name: "Matching reports" }).waitFor();
    await page.close();
  });

  test("only a monitor that is checking looks well, and none does without contact", async () => {
    const monitors = ["checking", "catching up", "overloaded", "starting"].map((state) => ({
      name: `a ${state[1]}`,
      state,
      up: true,
      voter: true,
    }));
    const { page, refresh } = await open("cluster", { status: { monitors } });
    await page.getByText("catching up").waitFor();
    assert.deepEqual(
      await page.locator(".pair section:first-child .good").first().textContent(),
      "checking",
    );
    assert.equal(await page.locator("tr", { hasText: "voter" }).locator(".good").count(), 1);
    await refresh();

    await page.route("**/api/v1/status?*", (route) => route.abort());
    await runUntil(page.getByText("No contact"));
    assert.equal(await page.locator("main .good").count(), 0);
    assert.doesNotMatch(await page.locator("main").innerText(), /\bchecking\b|leader|voter/i);
    await page.close();
  });

  test("a story in flight gains its later events and verdicts, and so does its address", async () => {
    let hasEnded = false;
    const trace = (/** @type {URLSearchParams} */ query) => {
      const isLater = hasEnded && !query.has("to");
      return story({
        events: (isLater ? [0, 1] : [0]).map((at) => event(at, "Dock/1")),
        verdicts: [{ trigger: "e0", rule: "paid", clause: 1, outcome: isLater ? "held" : "open" }],
      });
    };
    const { page } = await open("trace?key=7&since=1h", { trace });
    await page.locator(".verdicts", { hasText: "open" }).waitFor();
    hasEnded = true;
    await runUntil(page.locator(".verdicts", { hasText: "held" }));

    await page.reload();
    await page.locator(".verdicts", { hasText: "held" }).waitFor();
    assert.equal(await page.locator(".row").count(), 2);
    await page.close();
  });

  test("a trial's result is marked after an edit, and is there after Back", async () => {
    let trials = 0;
    const rule = { rule: "r", gaps: [], notes: [], groups: [] };
    const tried = () => ({ ...period, rules: [{ ...rule, triggers: 40 + ++trials }] });
    const { page } = await open("traffic/try", { "rules/try": tried });
    await page.getByLabel("Rules").fill("rule r {}");
    await page.getByRole("button", { name: "Try" }).click();
    await page.getByText("41 triggers").waitFor();
    await page.getByRole("navigation").getByRole("link", { name: "Changes" }).click();
    await page.getByRole("heading", { name: "Changes" }).waitFor();
    await page.goBack();

    await page.getByText("41 triggers").waitFor();
    assert.equal(await page.getByText("before this edit").isVisible(), false);
    await page.getByLabel("Rules").fill("rule other {}");
    await page.getByText("before this edit").waitFor();
    await page.close();
  });

  test("a trial shows the catalog's warnings", async () => {
    const warnings = ["rules:1:9: 'Go' does not have 'shipmnt'; did you mean 'shipment'?"];
    const { page } = await open("traffic/try", { "rules/try": { ...period, rules: [], warnings } });
    await page.getByRole("button", { name: "Try" }).click();

    await page.getByText("did you mean 'shipment'").waitFor();
    await page.close();
  });

  test("proposals are there after Back, show no backtick, and open in a new tab", async () => {
    let studies = 0;
    const proposal = { kind: "always", rule: "r", text: "rule r {}" };
    const suggested = () => ({
      ...period,
      declarations: "show k",
      proposals: [{ ...proposal, evidence: [`\`A sends B\` in study ${++studies}`] }],
    });
    const { page } = await open("traffic/suggest?key=k", { "rules/suggest": suggested });
    const address = await page.getByRole("link", { name: "Edit and try it" }).getAttribute("href");
    await page.getByRole("link", { name: "Edit and try it" }).click();
    await page.getByLabel("Rules").waitFor();
    await page.goBack();
    await page.getByText("A sends B in study 1").waitFor();
    await page.close();

    const { page: other } = await open(String(address).slice(2));
    assert.equal(await other.getByLabel("Rules").inputValue(), "show k\nrule r {}");
    await other.close();
  });

  test("a rule that is being typed goes along to another monitor", async () => {
    const { page } = await open("traffic/try");
    await page.getByLabel("Rules").fill("rule half {");
    const carried = await page.evaluate(
      'import("./address.js").then((it) => it.addressToCarry(0))',
    );
    await page.close();

    const { page: other } = await open(String(carried).slice(2));
    assert.equal(await other.getByLabel("Rules").inputValue(), "rule half {");
    await other.close();
  });

  test("the catalog writes valid patterns, and keeps its filter after Back", async () => {
    const catalog = [
      { kind: "Payment", event: "FAIL", type: "a.Declined", fields: [] },
      { kind: "pay-desk", event: "UNHANDLED", type: "a.Pay", fields: [] },
      { kind: "Dock", event: "SEND", type: "a.Go", fields: [] },
    ];
    const { page } = await open("catalog", { catalog });
    await page.getByLabel("Filter").fill("pay");
    await page.getByRole("navigation").getByRole("link", { name: "Changes" }).click();
    await page.getByRole("heading", { name: "Changes" }).waitFor();
    await page.goBack();
    await page.getByRole("heading", { name: "2 patterns" }).waitFor();

    const rows = await page.locator("tbody tr").allInnerTexts();
    assert.deepEqual(
      rows.map((row) => row.replace(/\s+/g, " ").trim()),
      ["Payment fails # with a.Declined", '"pay-desk" leaves a.Pay unhandled'],
    );
    await page.close();
  });

  test("a map says that its drawing lacks kinds, and its address keeps its time", async () => {
    const edges = Array.from({ length: 70 }, (_, at) => ({
      from: "Hub",
      message: "Go",
      to: `Kind${at}`,
      count: 1,
    }));
    const { page } = await open("traffic/?since=5m", { map: { ...period, shareRead: 1, edges } });

    await page.getByText("The drawing has 60 of the 71 kinds").waitFor();
    const query = Object.fromEntries(new URLSearchParams(page.url().split("?")[1]));
    assert.deepEqual(query, { from: period.from, to: period.to });
    await page.close();
  });

  test("a list shows nodes, a diagram the ends of long ids, and a link keeps the form", async () => {
    const events = [0, 1, 2].map((at) => ({
      ...event(at, `Cart/${"customer-in-region-europe-".repeat(3)}${at}00`),
      node: `shop-${at}`,
    }));
    const rows = [{ event: "e2", parts: ["trigger"], folded: ["e0", "e1"] }];
    const answers = { "reports/r1": { ...report(1, { events }), outline: { rows, links: [] } } };
    const { page } = await open("reports/r1", answers);
    await page.getByRole("button", { name: "List" }).click();
    await page.getByRole("button", { name: "Show all 3 events" }).click();
    await page.reload();

    await page.locator(".listed .row").nth(2).waitFor();
    assert.deepEqual(await page.locator(".row .node").allInnerTexts(), [
      "shop-0",
      "shop-1",
      "shop-2",
    ]);
    await page.getByRole("button", { name: "Diagram" }).click();
    const isWhole = (/** @type {Element[]} */ heads) =>
      heads.every((it) => it.scrollHeight <= it.clientHeight && it.scrollWidth <= it.clientWidth);
    assert.ok(await page.locator(".lanes b").evaluateAll(isWhole));
    assert.match(await page.locator(".lanes b").last().innerText(), /200$/);
    await page.close();
  });

  test("Coverage is in the order of the times that it shows", async () => {
    const gaps = feed(
      "l",
      gap("older", { from: ago(300), to: ago(290) }),
      gap("its-part", { incident: "older", from: ago(20), to: ago(10) }),
      gap("newer", { from: ago(100), to: ago(90) }),
    );
    const { page } = await open("coverage", { gaps, status: { gaps: 2 } });
    await page.getByRole("heading", { name: "2 gaps" }).waitFor();

    assert.deepEqual(await page.locator("tbody a").allInnerTexts(), ["gap newer", "gap older"]);
    await page.close();
  });

  test("an incident has the command's id though its first part is withdrawn, or is deleted", async () => {
    const warned = ago(300);
    const gaps = feed(
      "l",
      gap("a", { cause: "behind", from: warned, to: warned }),
      gap("a2", { cause: "behind", incident: "a", from: ago(290), to: ago(280) }),
      gap("b2", { incident: "b", from: ago(100), to: ago(90) }),
      gap("b3", { incident: "b", from: ago(80), to: ago(70) }),
    );
    const { page } = await open("coverage", { gaps, status: { gaps: 2 } });
    await page.getByRole("heading", { name: "2 gaps" }).waitFor();

    const links = await page.locator("tbody a").all();
    const addresses = await Promise.all(links.map((it) => it.getAttribute("href")));
    assert.deepEqual(addresses, ["#/gaps/b2", "#/gaps/a"]);
    await page.close();
  });

  test("a set with no history offers no revert, and a change's date is one line in UTC", async () => {
    const audit = [
      { number: 1, at: period.to, by: "ana", action: "off", detail: "x ".repeat(200) },
    ];
    const answers = { "sets/default/history": [], "sets/default": { text: "" }, audit };
    const { page } = await open("rules/default", answers);
    await page.getByText("It has never had rules").waitFor();
    assert.doesNotMatch(await page.locator("main").innerText(), /revert/);

    await page.getByRole("navigation").getByRole("link", { name: "Changes" }).click();
    await page.getByText("At (UTC)").waitFor({ state: "attached" });
    assert.equal(await page.locator("td time").evaluate((it) => it.getClientRects().length), 1);
    await page.close();
  });

  test("a link with a wrong token logs nobody out", async () => {
    const { page } = await open("catalog");
    await page.goto(`${given().origin}/#token=wrong`);
    await page.reload();
    await page.getByRole("navigation").getByRole("link", { name: "Changes" }).click();

    await page.getByRole("heading", { name: "Changes" }).waitFor();
    await page.close();
  });
}
