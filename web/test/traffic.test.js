import assert from "node:assert/strict";
import { rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { Cluster } from "./cluster.js";

const cluster = new Cluster();
/** @type {import("playwright-core").Page} */
let page;
/** @type {string[]} */
const faults = [];

before(async () => {
  page = await cluster.open();
  page.on("pageerror", (error) => faults.push(error.message));
  page.setDefaultTimeout(90_000);
  const rules = join(cluster.dir, "show.rules");
  await writeFile(rules, "show shipment");
  const load = ["--nodes=2", "--rate=3000", "--seconds=5", "--bug-rate=0.1"];
  await cluster.run("sim", "--truth", join(cluster.dir, "truth"), "--rules", rules, ...load);
});
afterEach(() => assert.deepEqual(faults, []));
after(() => cluster.close());

/** @param {string} name */
async function picture(name) {
  if (process.env.SCREENSHOTS) {
    await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`) });
  }
}

test("the map draws each kind, and narrows to one kind or to one message's effects", async () => {
  await page.getByRole("navigation").getByRole("link", { name: "Traffic" }).click();
  await page.getByRole("link", { name: "Ping" }).waitFor();
  await picture("map");
  await page.getByRole("button", { name: "Bank" }).click();
  for (const row of await page.locator("tbody tr").allInnerTexts()) {
    assert.match(row, /Bank/);
  }

  await page.getByRole("link", { name: "Debit", exact: true }).click();
  await page.getByText(/flows of Debit/).waitFor();
  assert.match(await page.locator("tbody tr").first().innerText(), /Payment\s+Debit\s+Bank/);
  assert.equal(await page.getByRole("link", { name: "Ping" }).count(), 0);
});

test("a suggested race has its chain, and can be tried", async () => {
  await page.getByRole("link", { name: "Suggest rules" }).click();
  await page.getByLabel("Key").fill("shipment");
  await page.getByRole("button", { name: "Suggest" }).click();
  await page.getByText("For example").first().click();
  await page.locator("details[open] [data-event]").first().waitFor();
  await picture("suggest");
  // A proposal's trial has its own figures, of more time.
  await page
    .getByText(/not in \d+ of the \d+ cases that were read/)
    .first()
    .waitFor();

  await page.getByRole("link", { name: "Edit and try it" }).first().click();
  await page.getByRole("button", { name: "Try" }).click();
  await page.getByText(/\d+ violated/).waitFor();
  await picture("try");
});

test("a rule that cannot be judged gets no count, and a bad one its place", async () => {
  await page.getByLabel("Rules").fill("rule r { never Dock sends DockRelease }");
  await page.getByRole("button", { name: "Try" }).click();
  await page.getByText("Dock sends DockRelease was not recorded").waitFor();
  assert.doesNotMatch(await page.locator("main section").innerText(), /violated|trigger/);

  await page.getByLabel("Rules").fill("rule r { <b>never }");
  await page.getByRole("button", { name: "Try" }).click();
  await page.getByText("rules:1:10").waitFor();
});

test("a trial gives the command's counts from the archives alone", async () => {
  const rule = "rule r { never Bank receives Debit(shipment: s) where s % 10 == 0 }";
  const file = join(cluster.dir, "tried.rules");
  await writeFile(file, rule);
  const { violated } = JSON.parse(await cluster.run("rules", "try", file, "--json"));
  assert.ok(violated > 0);
  await cluster.run("down");
  for (const monitor of [0, 1, 2]) {
    await rm(join(cluster.dir, `monitor-${monitor}`, "log"), { recursive: true });
  }
  await cluster.run("up");

  await page.getByLabel("Rules").fill(rule);
  await page.getByRole("button", { name: "Try" }).click();
  await page.getByText(`${violated.toLocaleString("en-US")} violated`, { exact: true }).waitFor();
});
