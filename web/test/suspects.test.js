import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { Cluster } from "./cluster.js";

const cluster = new Cluster();
/** @type {import("playwright-core").Page} */
let page;

before(async () => {
  page = await cluster.open();
});
after(() => cluster.close());

test("a lost machine's suspects are listed, and each leads to its chain and its gap", async () => {
  await page.getByRole("navigation").getByRole("link", { name: "Suspects" }).click();
  await page.getByRole("heading", { name: "No suspects" }).waitFor();
  const load = ["--nodes=4", "--rate=2000", "--seconds=6", "--bug-rate=0.2", "--kill=1=3"];
  await cluster.run("sim", "--truth", join(cluster.dir, "truth"), ...load);
  await page.getByRole("heading", { name: /suspects? in \d+ groups?/ }).waitFor();

  /** @type {Violation} */
  const suspect = JSON.parse(await cluster.run("suspects", "--json", "--limit=1"));
  await page.getByLabel("Key").fill(String(Object.values(suspect.bindings)[0]));
  await page.getByLabel("Rule").fill(suspect.rule);
  await page.getByRole("button", { name: "Search" }).click();
  await page.getByRole("heading", { name: "Matching suspects" }).waitFor();
  await page.locator(`a[href="#/suspects/${suspect.id}"]`, { hasText: suspect.summary }).click();
  await page.locator("circle.trigger").waitFor();
  assert.match(await page.locator("h1").innerText(), /^Suspect/i);
  assert.equal(await page.locator("mark").innerText(), suspect.clauseText);

  await page.getByRole("link", { name: "its gap" }).click();
  await page.getByRole("heading", { name: /\d suspects?/ }).waitFor();
  assert.ok((await page.locator("dl").last().innerText()).includes(suspect.rule));
});
