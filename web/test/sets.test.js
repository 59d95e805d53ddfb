import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { Cluster } from "./cluster.js";

const RULE = "rule released { never Dock sends DockRelease(shipment: s) where s % 20 == 0 }";
const LABELS = 'label team "<b>docks</b>", runbook "https://wiki.example/a", x "javascript:1"';

const cluster = new Cluster();
/** @type {import("playwright-core").Page} */
let page;
/** @type {string[]} */
const faults = [];

before(async () => {
  page = await cluster.open();
  page.on("pageerror", (error) => faults.push(error.message));
});
afterEach(() => assert.deepEqual(faults, []));
after(() => cluster.close());

/** @param {string} text */
async function apply(text) {
  const file = join(cluster.dir, "docks.rules");
  await writeFile(file, text);
  return cluster.run("rules", "apply", file, "--set=docks");
}

/** @param {string} name */
async function picture(name) {
  if (process.env.SCREENSHOTS) {
    await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`) });
  }
}

test("a set appears with its labels and webhooks, and no secret", async () => {
  await page.getByRole("navigation").getByRole("link", { name: "Rules" }).click();
  await page.getByRole("heading", { name: "No rules are installed" }).waitFor();
  await apply(`${LABELS}\nshadow ${RULE}`);
  const { host, origin } = new URL(page.url());
  const added = await cluster.run("webhooks", "add", `${origin}/secret`, "--set=docks");

  await page.getByText(host).waitFor();
  await picture("sets");
  assert.match(await page.locator("tbody").innerText(), /Shadow[\s\S]*team <b>docks<\/b>/);
  assert.deepEqual(await page.locator("tbody a").allInnerTexts(), [
    "released",
    "https://wiki.example/a",
  ]);
  assert.doesNotMatch(await page.content(), /secret/);
  await cluster.run("webhooks", "remove", added.split(" ")[3] ?? "");
  await page.getByText(host).waitFor({ state: "detached" });
});

test("a set's history shows each text, and follows a revert", async () => {
  assert.match(await apply("rule other { never Dock fails }"), /version 2 of the set docks/);
  await page.getByRole("link", { name: "Version 2" }).click();
  await page.getByText("never Dock fails").waitFor();
  await page.getByRole("link", { name: "Version 1" }).click();
  await page.getByText("causeline rules revert --set docks 1").waitFor();
  assert.ok((await page.locator("pre").innerText()).includes(RULE));

  await cluster.run("rules", "revert", "--set", "docks", "1");
  await page.getByRole("row", { name: "Version 3 Installed" }).waitFor();
  await picture("history");

  await page.getByRole("navigation").getByRole("link", { name: "Changes" }).click();
  await page.getByRole("row", { name: "rules revert" }).waitFor();
  await page.goBack();
});

test("a group shows its mark, and a report why it was quiet", async () => {
  const load = ["--nodes=3", "--rate=2000", "--seconds=3", "--bug-rate=0"];
  await cluster.run("sim", "--truth", join(cluster.dir, "truth"), ...load);
  await page.getByRole("navigation").getByRole("link", { name: "Rules" }).click();
  await page.getByRole("link", { name: "released", exact: true }).click();
  const id = await page.getByTitle("causeline groups mute").first().innerText();
  await page.mouse.move(0, 0);

  await cluster.run("groups", "mute", id, "--for=7d", "--note=FRT-212");
  await page.getByRole("row", { name: /Muted until .* FRT-212/ }).waitFor();
  await picture("muted");
  await cluster.run("groups", "resolve", id);
  await page.getByRole("row", { name: "Resolved" }).getByText("Latest chain").click();
  await page.getByText("Its rule was a shadow rule").waitFor();
});

test("a cleared set still leads to its history", async () => {
  await cluster.run("rules", "clear", "--set=docks");
  await page.getByRole("navigation").getByRole("link", { name: "Rules" }).click();
  await page.locator("section", { hasText: "Cleared sets" }).getByText("docks").click();

  await page.getByRole("heading", { name: "Version 4 of docks" }).waitFor();
});
