import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { Cluster } from "./cluster.js";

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
async function picture(name) {
  if (process.env.SCREENSHOTS) {
    await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`) });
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
  assert.match(await readFile(await (await download).path(), "utf8"), /^sequenceDiagram/);
});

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

test("the cluster view lists rules, monitors and nodes", async () => {
  await tab("Cluster");
  await page.getByRole("heading", { name: "3 monitors" }).waitFor();
  await page.getByRole("heading", { name: "4 application nodes" }).waitFor();
  assert.equal(await page.getByText("switched off").count(), 1);
  await picture("cluster");
});

/** The simulator makes no such chains, so the answer is made up. @param {string} id @param {string} body */
async function showMadeUp(id, body) {
  await page.route(`**/reports/${id}?*`, (route) => route.fulfill({ body }));
  await page.goto(`${origin}/#/reports/${id}`);
  await page.locator("circle.trigger").waitFor();
}

test("a chain of 1,000 hops is folded, and unfolds", async () => {
  /** @type {ChainEvent[]} */
  const events = Array.from({ length: 2000 }, (_, at) => ({
    id: `e${at}`,
    kind: at % 2 ? "receive" : "send",
    node: "node-1",
    actor: `Relay/${Math.ceil(at / 2)}`,
    message: "Pass",
    fields: {},
    time: new Date(at).toISOString(),
  }));
  const links = events.slice(1).map((event, at) => ({
    from: `e${at}`,
    to: event.id,
    kind: at % 2 ? "same-actor" : "message",
  }));
  await showMadeUp(
    "long",
    JSON.stringify({ ...(await latestReport()), events, links, trigger: "e1999", matches: [] }),
  );

  assert.equal(await page.locator(".row").count(), 7);
  await picture("long");
  await page.locator(".fold text").first().click();
  assert.equal(await page.locator(".row").count(), 32);
});

test("names stay text, and long numbers keep their digits", async () => {
  const markup = "<img src=x onerror=alert(1)>";
  const report = await latestReport();
  const events = report.events.map((event) => ({ ...event, actor: markup, fields: { markup } }));
  const body = JSON.stringify({ ...report, summary: markup, events, bindings: { s: "BIG" } });
  await showMadeUp("markup", body.replace('"BIG"', "9007199254740993"));

  assert.equal(await page.locator(".lanes b").innerText(), markup);
  assert.equal(await page.locator("main img").count(), 0);
  await page.getByText("s = 9007199254740993").waitFor();
});

test("a report shows what it assumes, and its rule as it was", async () => {
  const report = await latestReport();
  const ruleText = `rule ${report.rule} {\n  # as it was\n  ${report.clauseText}\n}`;
  const doubts = { assumptions: ["history", "no outside order"], neverMatched: true, ruleText };
  await showMadeUp("doubts", JSON.stringify({ ...report, ...doubts }));

  assert.match(await page.locator("aside").innerText(), /as it was.*history.*no outside order/s);
  await page.getByText("No event has ever matched").waitFor();
});

test("a cluster that is down does not look healthy", async () => {
  await cluster.run("down");
  await page.getByText("No contact").waitFor();
  assert.match(await page.getByRole("alert").innerText(), /no monitor can answer/);
});
