import assert from "node:assert/strict";
import { test } from "node:test";
import { event, report, staged } from "./live.js";

/** @typedef {import("playwright-core").Page} Page */

const EVENTS = 312;
const ROWS = 24;

/** The text of all that fits a selector, and is hidden or cut off by the window or a box. @param {Page} page @param {string} selector */
export function outOfView(page, selector) {
  return page.locator(selector).evaluateAll(async (all) => {
    /** @param {Element} element @returns {Promise<number>} */
    const share = (element) =>
      new Promise((resolve) =>
        new IntersectionObserver(([seen]) => resolve(seen?.intersectionRatio ?? 0)).observe(
          element,
        ),
      );
    const shares = await Promise.all(all.map(share));
    return all
      .filter((it, at) => Number(shares[at]) < 0.99 || it.scrollWidth > it.clientWidth + 1)
      .map((it) => it.textContent);
  });
}

/** As long as an outline gets, with a new actor in each row, and the verdict's events at both ends. @returns {Outlined} */
function longRace() {
  const step = EVENTS / ROWS;
  const events = Array.from({ length: EVENTS }, (_, at) => ({
    ...event(at, `CachingPolicyEnforcerProviderActor/${Math.floor(at / step)}`),
    message: "SudoRetrievePolicyResponse",
    fields: { "dittoHeaders.getCorrelationId()": `probe-${at}` },
    source: `AbstractPersistenceSupervisor.java:${at}`,
  }));
  /** @type {Record<number, Part>} */
  const parts = { 0: "fork", 7: "leaves", [ROWS - 2]: "match", [ROWS - 1]: "trigger" };
  const rows = Array.from({ length: ROWS }, (_, at) => {
    const ids = events.slice(at * step, (at + 1) * step).map(({ id }) => id);
    const part = parts[at];
    return at === 3
      ? { text: "13 events of other work", folded: ids }
      : { event: ids[0], parts: part ? [part] : [], folded: ids.slice(1) };
  });
  const shown = rows.flatMap((row) => row.event ?? []);
  /** @type {Path[]} */
  const paths = shown.slice(1).map((to, at) => {
    const from = shown[at] ?? "";
    const via = events.slice(Number(from.slice(1)) + 1, Number(to.slice(1))).map(({ id }) => id);
    return { from, to, kind: "path", via };
  });
  /** @type {Link[]} */
  const links = events
    .slice(1)
    .map(({ id }, at) => ({ from: `e${at}`, to: id, kind: "same-actor" }));
  const summary = `${report(1).summary}, by a path that keeps to the allowed actors, within 10s`;
  const why = ["The match came before the trigger, but by another way. ".repeat(4)];
  const [match = "", trigger = ""] = shown.slice(-2);
  return {
    ...report(1, { events, links, summary, trigger, matches: [match] }),
    outline: { rows, links: paths, why },
  };
}

/** A chain on one screen. @param {() => {page: Page, origin: string, picture: (name: string, of: Page) => Promise<void>}} given */
export function chainTests(given) {
  async function openLongRace() {
    const versions = { text: ["things: on 2.4.1 (all 171); not on 2.4.0, where triggers held"] };
    const group = { id: "g", count: 171, first: report(1).settledAt, everyMs: 400, versions };
    const answers = { "reports/r1": longRace(), "reports/r1/context": { group, links: [] } };
    const { page } = await staged(given().page, given().origin, "reports/r1", answers, {
      width: 1280,
      height: 800,
    });
    await page.locator(".marked").first().waitFor();
    return page;
  }

  test("at 1280 by 800, a long chain has the verdict's events and their lines in view", async () => {
    const page = await openLongRace();
    await given().picture("long", page);

    assert.equal(await page.locator(".marked code").count(), 4);
    assert.deepEqual(await outOfView(page, ".marked :is(code, .badge, .who), .marked b"), []);
    await page.close();
  });

  test("a click on a fold shows every event, from there, and Fold goes back", async () => {
    const page = await openLongRace();
    for (const form of ["List", "Diagram"]) {
      await page.getByRole("button", { name: form }).click();
      assert.equal(await page.locator(".row").count(), ROWS - 1);
      assert.equal(await page.locator(".skips").count(), 1);
      await page.getByText("13 events of other work").first().click();

      assert.equal(await page.locator(".row").count(), EVENTS);
      assert.equal(await page.locator(".selected").getAttribute("data-event"), "e39");
      assert.deepEqual(await outOfView(page, ".selected :is(b, circle)"), []);
      await page.getByRole("button", { name: "Fold", exact: true }).click();
    }
    await page.close();
  });

  test("an incomplete chain names the row at which it stops, and why", async () => {
    const remarks = [{ kind: "cut", text: "its causes have expired" }];
    const events = report(1).events.map((it, at) => (at < 2 ? { ...it, remarks } : it));
    const answers = { "reports/r1": report(1, { events, complete: false }) };
    const { page } = await staged(given().page, given().origin, "reports/r1", answers);

    await page.getByText("The chain is incomplete at row 2: its causes have expired.").waitFor();
    await page.close();
  });

  test("a message that is overtaken arrives below the one that overtook it", async () => {
    const kinds = /** @type {const} */ (["send", "send", "receive", "receive"]);
    const events = kinds.map((kind, at) => ({ ...event(at, ["A/1", "B/1"][at] ?? "C/1"), kind }));
    /** @type {Link[]} */
    const links = [
      { from: "e1", to: "e2", kind: "message" },
      { from: "e0", to: "e3", kind: "message" },
      { from: "e2", to: "e3", kind: "same-actor" },
    ];
    const rows = [
      { event: "e0", folded: ["e3"] },
      { event: "e1", parts: ["trigger"], folded: ["e2"] },
    ];
    const chain = { ...report(1, { events, links, trigger: "e1" }), outline: { rows } };
    const { page } = await staged(given().page, given().origin, "reports/r1", {
      "reports/r1": chain,
    });
    await page.locator(".lanes").waitFor();

    const ids = await page
      .locator(".row")
      .evaluateAll((all) => all.map((it) => it.getAttribute("data-event")));
    assert.deepEqual(ids, ["e0", "e1", "e3"]);
    assert.equal(await page.locator(".message").count(), 2);
    await page.close();
  });
}
