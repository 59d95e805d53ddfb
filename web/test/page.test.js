import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import { chainTests, outOfView } from "./chain.js";
import { Cluster } from "./cluster.js";
import { keepingTests } from "./keeping.js";
import { listTests } from "./lists.js";
import { liveTests, outlined } from "./live.js";
import { storyTests } from "./story.js";
import { truthTests } from "./truth.js";

const cluster = new Cluster();
/** @type {import("playwright-core").Page} */
let page;
let origin = "";
/** @type {string[]} */
const faults = [];

before(async () => {
  page = await cluster.open();
  origin = new URL(page.url()).origin;
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("request", (request) => {
    if (!request.url().includes(origin)) {
      faults.push(`a request left the monitor: ${request.url()}`);
    }
  });
});
afterEach(() => assert.deepEqual(faults, []));
after(() => cluster.close());

/** With SCREENSHOTS set to a folder, keeps a picture there. @param {string} name */
async function picture(name, of = page) {
  if (process.env.SCREENSHOTS) {
    await of.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`) });
  }
}

/** @param {string} name */
function tab(name) {
  return page.getByRole("navigation").getByRole("link", { name }).click();
}

/** @returns {Promise<Violation>} */
async function latestReport() {
  return JSON.parse(await cluster.run("reports", "--json", "--rule=paid-release", "--limit=1"));
}

test("reports appear without a reload, in groups", async () => {
  await page.getByRole("heading", { name: "No reports" }).waitFor();
  const load = ["--nodes=4", "--rate=3000", "--seconds=4", "--bug-rate=0.2"];
  await cluster.run("sim", "--truth", join(cluster.dir, "truth"), ...load);
  const { reports } = JSON.parse(await cluster.run("status", "--json"));

  await page
    .getByRole("heading", { name: `${reports.toLocaleString("en-US")} reports in` })
    .waitFor();
  await page.getByTitle("Lately").first().waitFor();
  await picture("reports");
  await page.getByRole("link", { name: "Latest chain" }).first().click();
  await page.locator("circle.trigger").waitFor();
});

test("a search by key leads to a chain with a permanent link", async () => {
  const report = await latestReport();
  await tab("Reports");
  await page.getByLabel("Key").fill(String(report.bindings.s));
  await page.getByLabel("Rule").fill(report.rule);
  await page.getByRole("button", { name: "Search" }).click();
  await page.getByRole("heading", { name: "Matching reports" }).waitFor();
  await page.getByRole("link", { name: report.summary }).click();
  assert.equal(page.url(), `${origin}/#/reports/${report.id}`);

  await page.reload();
  await page.locator("circle.trigger").waitFor();
  await page.getByRole("button", { name: "Diagram" }).click();
  const lanes = await page.locator(".lanes b").allTextContents();
  assert.ok(
    lanes.includes(report.events.find((event) => event.id === report.trigger)?.actor ?? ""),
  );
  assert.equal(await page.locator("mark").innerText(), report.clauseText);
  assert.match(await page.locator("pre").innerText(), /^rule paid-release/);
  assert.equal(await page.locator(".missing text").count(), 1);
  await picture("report");

  const download = page.waitForEvent("download");
  await page.getByRole("button", { name: "Mermaid" }).click();
  const drawn = await mermaid(await readFile(await (await download).path(), "utf8"));
  assert.ok(drawn.includes(`BROKEN paid-release - ${report.clauseText}`));
  assert.ok(
    report.events.every(
      (event) => !event.actor || drawn.includes(`${event.actor} on ${event.node}`),
    ),
  );
});

test("an alert's link opens a report, which leads to its logs and its group", async () => {
  await cluster.run("links", "set", "logs", "https://logs.example/?q={key}&pod={node}");
  await page.goto(`${origin}/#/alerted?rule=paid-release`);
  await page.waitForURL(/#\/reports\/\w{32}$/);
  /** @type {Violation} */
  const report = JSON.parse(await cluster.run("reports", page.url().slice(-32), "--json"));
  const node = report.events.find(({ id }) => id === report.trigger)?.node;

  assert.equal(report.rule, "paid-release");
  assert.equal(
    await page.getByRole("link", { name: /^logs/ }).first().getAttribute("href"),
    `https://logs.example/?q=${report.bindings.s}&pod=${node}`,
  );
  await page.getByText(/first seen \d{4}-.* lately every/).waitFor();
  await page.getByRole("link", { name: /^One of [\d,]+ like it/ }).click();
  await page.getByRole("heading", { name: /reports in 1 group/ }).waitFor();
  await page.getByRole("cell", { name: /^first \d{4}-.* last \d{4}-/ }).waitFor();

  await page.goto(`${origin}/#/alerted?rule=payd`);
  await page.getByText('No rule is named "payd"').waitFor();
});

/** The text of what Mermaid itself draws from this source. @param {string} source */
async function mermaid(source) {
  assert.ok(cluster.browser);
  const blank = await cluster.browser.newPage();
  await blank.addScriptTag({
    path: fileURLToPath(new URL("../node_modules/mermaid/dist/mermaid.min.js", import.meta.url)),
  });
  await blank.evaluate(
    `mermaid.render("drawn", ${JSON.stringify(source)}).then(({ svg }) => { document.body.innerHTML = svg; })`,
  );
  assert.equal(await blank.locator("img, b, a").count(), 0);
  const text = (await blank.locator("text").allTextContents()).join("\n");
  await blank.close();
  return text;
}

test("Mermaid draws hostile names as they are written", async () => {
  const sample = new URL("../../api/src/test/resources/hostile.mmd", import.meta.url);
  assert.match(await mermaid(await readFile(sample, "utf8")), /%%\{init\}%%;<b>#1/);
});

test("a race marks its fork, and each report says how its match stands", async () => {
  /** @type {Violation[]} */
  const all = (await cluster.run("reports", "--json", "--rule=paid-release"))
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));
  await page.setViewportSize({ width: 1280, height: 800 });
  for (const [order, remark] of /** @type {const} */ ([
    ["after", "after the trigger"],
    ["concurrent", "the chains fork here"],
  ])) {
    const report = all.find((it) => it.events.some((event) => event.standing?.order === order));
    await page.goto(`${origin}/#/reports/${report?.id}`);
    await page.locator(".marked", { hasText: remark }).waitFor();
    await page.locator(".finding", { hasText: order }).waitFor();
    assert.deepEqual(await outOfView(page, ".marked"), []);
  }
  await page.getByRole("button", { name: "Diagram" }).click();
  await picture("race");
  assert.ok(await page.locator(".diagram").evaluate((it) => it.scrollLeft > 0));
  const [times, frame] = await Promise.all(
    [".times svg", ".diagram"].map((it) => page.locator(it).boundingBox()),
  );
  assert.equal(times?.x, frame?.x);
  await page.setViewportSize({ width: 1500, height: 900 });
});

test("a search has its own groups and total, includes To, and names its mistakes", async () => {
  const report = await latestReport();
  const second = report.settledAt.slice(0, 19).replace(/:00$/, "");
  await tab("Reports");
  await page.getByLabel("Key").fill(String(report.bindings.s));
  await page.getByLabel("Rule").fill(report.rule);
  await page.getByLabel("From").fill(second);
  await page.getByLabel("To (UTC)").fill(second);
  await page.getByRole("button", { name: "Search" }).click();
  await page.getByRole("heading", { name: "1 report in 1 group" }).waitFor();
  await page.keyboard.press("Tab");
  assert.equal(await page.locator(":focus").innerText(), report.summary);
  assert.equal(await page.getByTitle("Lately").count(), 0, "the pace is the whole group's");

  await page.goto(`${origin}/#/reports?rule=payd`);
  await page.getByText('No rule is named "payd"').waitFor();
  await page.goto(`${origin}/#/reports?from=2027-01-02T00:00:00Z&to=2027-01-01T00:00:00Z`);
  await page.getByText("From is later than To").waitFor();
});

test("Back returns to the same place in the list", async () => {
  await tab("Reports");
  const link = page.locator("tbody").last().getByRole("link").last();
  await page.getByRole("heading", { name: "Latest reports" }).waitFor();
  await link.scrollIntoViewIfNeeded();
  const place = await page.evaluate(() => scrollY);
  assert.ok(place > 0);
  await link.click();
  await page.locator("circle.trigger").waitFor();
  await page.goBack();
  await page.waitForFunction((wanted) => scrollY === wanted, place);
  await link.and(page.locator(":focus")).waitFor();
});

test("older reports begin at the top of the window", async () => {
  await page.getByRole("link", { name: "Older reports" }).click();
  const heading = page.getByRole("heading", { name: "Matching reports" });
  assert.ok(Number((await heading.boundingBox())?.y) < 300);
});

storyTests(() => ({ page, origin, cluster, picture }));

test("the timeline leads to a gap", async () => {
  await cluster.run("off", "rule", "paid-release");
  await tab("Coverage");
  await page.getByText("1 open gap").waitFor();
  await page.locator(".timeline a").first().waitFor();
  await picture("coverage");
  await page.locator(".timeline a").first().click();

  await page.getByRole("heading", { name: "Open gap" }).waitFor();
  assert.match(await page.locator("dl").innerText(), /paid-release/);
  await picture("gap");
});

test("a key's story keeps its violation while the rule is off, and Rules marks that rule", async () => {
  const report = await latestReport();
  await page.goto(`${origin}/#/trace?key=${report.bindings.s}&since=1h`);
  await page.locator(`.verdicts a[href="#/reports/${report.id}"]`).waitFor();
  await page.getByText(/Rules were switched off.*paid-release/).waitFor();

  await tab("Rules");
  await page.getByRole("row", { name: "paid-release switched off" }).waitFor();
  assert.equal(await page.locator("main").getByText("switched off").count(), 1);
  await page.getByText("concurrent with each other share one report").waitFor();
});

test("a rule that was off and is on again keeps its past", async () => {
  await cluster.run("on", "rule", "paid-release");
  await tab("Coverage");
  await page.locator("#health").getByText("open gap").waitFor({ state: "detached" });
  await page.getByRole("link", { name: "the operator switched the rule off" }).last().waitFor();
  const bars = [".timeline rect.checked", ".timeline a[href*=rule-off] rect"];
  const [checked, gap] = await Promise.all(
    bars.map((it) => page.locator(it).first().boundingBox()),
  );
  assert.ok(checked && gap && checked.x + 100 < gap.x);
  await picture("coverage-again");
  await tab("Cluster");
  const cells = page
    .getByRole("row")
    .filter({ has: page.getByText("paid-release", { exact: true }) })
    .getByRole("cell");
  assert.notEqual(await cells.nth(1).innerText(), "0");
  assert.doesNotMatch(await cells.last().innerText(), /never matched/);
  await cluster.run("off", "rule", "paid-release");
});

test("the cluster view lists rules, monitors and nodes", async () => {
  await tab("Cluster");
  await page.getByRole("heading", { name: "3 monitors" }).waitFor();
  await page.getByRole("heading", { name: "4 application nodes" }).waitFor();
  await page.getByText("switched off").waitFor();
  await picture("cluster");
});

/** The simulator makes no such chains, so the answer is made up. @param {string} id @param {string} body */
async function showMadeUp(id, body) {
  await page.route(`**/reports/${id}?*`, (route) => route.fulfill({ body }));
  await page.goto(`${origin}/#/reports/${id}`);
  await page.locator(`aside a[href$="/${id}"]`).waitFor();
  await page.getByRole("button", { name: "Diagram" }).click();
}

test("a chain says where it leaves a thread's waits out", async () => {
  const report = await latestReport();
  const events = report.events.map((it) => ({ ...it, waitsLeftOut: it.id === report.trigger }));
  await showMadeUp("waits", JSON.stringify(outlined({ ...report, events })));

  assert.equal(await page.locator(".remark", { hasText: "other waits not shown" }).count(), 1);
  await page.getByText("Those for other work are not shown").waitFor();
});

test("a crossing shows its topic and offset, its sequence number or its host", async () => {
  const report = await latestReport();
  const crossings = [
    {
      message: "(Kafka record)",
      fields: { topic: "paid", partition: 1, offset: 0 },
      place: "paid-1@0",
    },
    {
      message: "(journal event)",
      fields: { persistenceId: "Payment|3", sequenceNr: 2 },
      place: "Payment|3 #2",
    },
    { message: "(HTTP response)", fields: { host: "bank" }, place: "bank" },
  ];
  for (const [at, { place, ...crossing }] of crossings.entries()) {
    const events = report.events.map((it) => ({ ...it, ...crossing }));
    await showMadeUp(`crossing${at}`, JSON.stringify(outlined({ ...report, events })));

    await page
      .locator("text.label", { hasText: `${crossing.message} ${place}` })
      .first()
      .waitFor();
  }
});

test("names stay text, and long numbers keep their digits", async () => {
  const markup = "<img src=x onerror=alert(1)>";
  const report = await latestReport();
  const events = report.events.map((event) => ({ ...event, actor: markup, fields: { markup } }));
  const body = JSON.stringify(
    outlined({ ...report, summary: markup, events, bindings: { s: "BIG" } }),
  );
  await showMadeUp("markup", body.replace('"BIG"', "9007199254740993"));

  assert.deepEqual(new Set(await page.locator(".lanes b").allInnerTexts()), new Set([markup]));
  assert.equal(await page.locator("main img").count(), 0);
  await page.getByText("s = 9007199254740993").waitFor();
});

test("a report shows what it assumes, and its rule as it was", async () => {
  const report = await latestReport();
  const ruleText = `rule ${report.rule} {\n  # as it was\n  ${report.clauseText}\n}`;
  const doubts = {
    assumptions: ["history", "no outside order"],
    neverMatched: true,
    matches: [],
    ruleText,
  };
  await showMadeUp("doubts", JSON.stringify(outlined({ ...report, ...doubts })));

  assert.match(await page.locator("aside").innerText(), /as it was.*history.*no outside order/s);
  await page.getByText("No event has ever matched").waitFor();
});

liveTests(() => ({ page, origin, picture }));
chainTests(() => ({ page, origin, picture }));
truthTests(() => ({ page, origin }));
listTests(() => ({ page, origin }));
keepingTests(() => ({ page, origin }));

test("an election brings no advice to recover", async () => {
  /** @returns {Promise<number>} */
  async function leader() {
    /** @type {Status} */
    const { monitors } = JSON.parse(await cluster.run("status", "--json"));
    return monitors.findIndex((it) => it.leader);
  }
  await page.goto(`${origin}/#/cluster`);
  /** @type {Promise<string>[]} */
  const told = [];
  /** @param {import("playwright-core").Response} response */
  const listen = (response) => told.push(response.text().catch(() => ""));
  page.on("response", listen);
  const old = await leader();
  cluster.signal(old, "SIGSTOP");
  try {
    await page.getByText("1 monitor down").waitFor();
    while ([old, -1].includes(await leader())) {}
  } finally {
    cluster.signal(old, "SIGCONT");
  }
  page.off("response", listen);

  assert.doesNotMatch((await Promise.all(told)).join(), /monitors recover/);
  await cluster.run("up");
});

test("a page that a monitor serves moves on when that monitor freezes", async () => {
  /** @type {Status} */
  const status = JSON.parse(await cluster.run("status", "--json"));
  const origins = status.monitors.map(
    ({ name }) => `https://${name.replace(/\d+$/, (port) => String(Number(port) + 3))}`,
  );
  const direct = await cluster.openDirectly(origins);
  const learnt = direct.waitForResponse(/api\/v1\/pages/);
  await direct.goto(`${origins[0]}/#/reports`);
  await (await learnt).finished();
  await direct.getByRole("heading", { name: "Latest reports" }).waitFor();
  await direct.getByLabel("Key").fill("half typ");
  await direct.evaluate(() => scrollTo(0, 300));

  cluster.signal(0, "SIGSTOP");
  try {
    await direct.waitForURL((url) => url.origin !== origins[0] && url.hash === "#/reports");
    await direct.getByText("1 monitor down").waitFor();
    await direct.waitForFunction(() => scrollY > 200);
    assert.equal(await direct.getByLabel("Key").inputValue(), "half typ");

    // Back loads the page from the browser's cache, with no monitor to ask for the others.
    await direct.route(`${origins[0]}/**`, (route) => {
      const url = new URL(route.request().url());
      return /^\/(api\/|ready\.svg)/.test(url.pathname)
        ? route.abort()
        : route.fulfill({
            path: fileURLToPath(
              new URL(`../src${url.pathname.replace(/\/$/, "/index.html")}`, import.meta.url),
            ),
          });
    });
    await direct.goto(`${origins[0]}/#/catalog`, { waitUntil: "commit" });
    await direct.waitForURL((url) => url.origin !== origins[0] && url.hash === "#/catalog");
  } finally {
    cluster.signal(0, "SIGKILL");
  }
});

test("a story keeps its violation with a monitor down", async () => {
  const report = await latestReport();
  await page.goto(`${origin}/#/trace?key=${report.bindings.s}&since=1h`);

  await page.locator(`.verdicts a[href="#/reports/${report.id}"]`).waitFor();
});

test("a cluster that is down does not look healthy", async () => {
  await cluster.run("down");
  await page.getByText("No contact").waitFor();
  assert.match(await page.getByRole("alert").innerText(), /no monitor can answer/);
});
