import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import { Cluster } from "./cluster.js";

const PATIENCE_MS = 120_000;

const cluster = new Cluster();
/** @type {import("playwright-core").Page} */
let page;

before(async () => {
  page = await cluster.open();
  const load = ["--nodes=4", "--rate=1000", "--seconds=20", "--bug-rate=0.2"];
  const faults = ["--pause=2=2", "--pause-seconds=12", "--kill=1=17", "--witness-seconds=3"];
  await cluster.run("sim", "--truth", join(cluster.dir, "truth"), ...load, ...faults);
});
after(() => cluster.close());

/** @param {string | undefined} text */
const number = (text = "0") => Number(text.replaceAll(",", ""));

/** @param {string} screen @param {RegExp} heading */
async function open(screen, heading) {
  await page.goto(`${new URL(page.url()).origin}/#/${screen}`);
  await page.reload();
  await page.getByRole("heading", { name: heading }).first().waitFor();
  return page.getByRole("heading", { name: heading }).first().innerText();
}

/**
 * Counts trail the checking, so the two are read until they agree.
 * @template T @param {() => Promise<T>} ofPage @param {() => Promise<T>} ofCommand
 */
async function agreed(ofPage, ofCommand) {
  for (const end = Date.now() + PATIENCE_MS; ; await setTimeout(1_000)) {
    const [shown, printed] = [await ofPage(), await ofCommand()];
    if (isDeepStrictEqual(shown, printed) || Date.now() > end) {
      assert.deepEqual(shown, printed);
      return shown;
    }
  }
}

/** @param {string} text */
const leftIn = (text) =>
  text
    .match(/((?:at most )?[\d,]+) triggers? (?:left|of its rules)/i)?.[1]
    ?.replaceAll(",", "")
    .toLowerCase();

/**
 * By each incident's id, the triggers that it has left.
 * @param {boolean} [ofRows] a row with no count shows what late checking left of a single gap
 */
async function printedGaps(ofRows) {
  const blocks = (await cluster.run("gaps")).split(/^(?:OPEN )?GAP /m).slice(1);
  const own = (/** @type {string} */ block) =>
    ofRows && !block.includes("also unchecked")
      ? block.match(/which left ([1-9][\d,]*) trigger/)?.[1]?.replaceAll(",", "")
      : undefined;
  return Object.fromEntries(
    blocks.map((it) => [it.match(/^ +id +(\S+)/m)?.[1], leftIn(it) ?? own(it)]),
  );
}

async function listedGaps() {
  await open("coverage?span=24+h", /\d gaps?/);
  const rows = await page.locator("tbody tr").all();
  return Promise.all(
    rows.map(async (row) => ({
      id: String(await row.getByRole("link").first().getAttribute("href")).replace("#/gaps/", ""),
      left: leftIn(await row.innerText()),
      suspects: number(await row.getByRole("cell").last().innerText()),
    })),
  );
}

test("after a pause and a kill, Coverage and each gap's screen have the command's gaps and counts", async () => {
  const gaps = await agreed(
    async () => Object.fromEntries((await listedGaps()).map(({ id, left }) => [id, left])),
    () => printedGaps(true),
  );
  assert.ok(Object.keys(gaps).length >= 2 && Object.values(gaps).some(Boolean));

  for (const id of Object.keys(gaps)) {
    await agreed(
      async () => {
        await open(`gaps/${id}`, /\d suspects?/);
        return leftIn(await page.locator("h1").innerText());
      },
      async () => (await printedGaps())[id],
    );
  }
});

test("Suspects and Coverage have the command's suspects", async () => {
  const [total] = await agreed(
    async () => [
      number((await open("suspects", /suspects? in/)).split(" ")[0]),
      (await listedGaps()).reduce((sum, { suspects }) => sum + suspects, 0),
    ],
    async () => {
      const lines = (await cluster.run("suspects", "--json", "--limit=100000")).trim().split("\n");
      return [lines.length, lines.length];
    },
  );
  assert.ok(Number(total) > 1);
});

test("Reports and Cluster have the command's totals", async () => {
  await agreed(
    async () => {
      const reports = number((await open("reports", /reports? in/)).split(" ")[0]);
      await open("cluster", /\d rules/);
      const rows = await page.locator("table").first().locator("tbody tr").allInnerTexts();
      return {
        reports,
        counts: rows.map((row) => row.trim().split(/\s+/).slice(1, 5).map(number)),
      };
    },
    async () => {
      /** @type {Status} */
      const { reports, rules } = JSON.parse(await cluster.run("status", "--json"));
      const counts = rules.map(({ counts: it }) => [
        it.triggers,
        it.held,
        it.violated,
        it.unchecked,
      ]);
      return { reports, counts };
    },
  );
});
