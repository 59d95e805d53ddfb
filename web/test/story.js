import assert from "node:assert/strict";
import { test } from "node:test";
import { event, staged } from "./live.js";

/** @param {Partial<Story>} more @returns {Story} */
function story(more) {
  const [from, to] = ["2027-01-04T09:00:00Z", "2027-01-04T11:00:00Z"];
  const lists = { events: [], links: [], matches: [], verdicts: [], losses: [], notes: [] };
  return { from, to, ...lists, ...more };
}

/**
 * The story of a key or actor.
 * @param {() => {page: import("playwright-core").Page, origin: string, cluster: import("./cluster.js").Cluster, picture: (name: string) => Promise<void>}} given
 */
export function storyTests(given) {
  /** @param {string} screen @param {Record<string, unknown>} answers */
  const open = (screen, answers = {}) => staged(given().page, given().origin, screen, answers);

  test("a search for a key that broke no rule shows its story, and one event's causes", async () => {
    const { page, origin, cluster, picture } = given();
    /** @type {Story} */
    const bank = JSON.parse(await cluster.run("trace", "--actor=Bank/0", "--json"));
    const reports = await cluster.run("reports", "--json");
    const key = bank.events
      .filter((it) => it.message === "Debit")
      .map((it) => it.fields.shipment)
      .find((shipment) => !reports.includes(`:${shipment}`));
    await page.goto(`${origin}/#/reports?key=${key}`);
    await page.getByRole("heading", { name: `Events of key ${key}`, exact: true }).waitFor();
    await page.getByRole("listitem").filter({ hasText: "heldack-from-bank" }).waitFor();
    await picture("story");

    const all = await page.locator(".row").count();
    await page.locator(".row", { hasText: "CaptureAck" }).first().click();
    await page.getByRole("link", { name: "Its causes" }).first().click();
    await page.getByText("Only one event and its causes").waitFor();
    assert.ok((await page.locator(".row").count()) < all);
    assert.match(String(await page.locator(".row").last().textContent()), /sends CaptureAck/);
  });

  test("a busy actor comes in pages, and bad input names its cause", async () => {
    const { page } = given();
    await page.getByRole("navigation").getByRole("link", { name: "Trace" }).click();
    await page.getByText("It need not have broken a rule").waitFor();
    await page.getByLabel("Or actor").fill("Bank/0");
    await page.getByRole("button", { name: "Trace" }).click();
    await page.locator(".row").first().waitFor();
    const first = await page.locator(".row").first().getAttribute("data-event");
    await page.getByRole("link", { name: "Older events" }).click();
    await page.locator(`.row:not([data-event="${first}"]):not(.row ~ .row)`).waitFor();

    await page.getByLabel("Since").fill("2 fortnights");
    await page.getByRole("button", { name: "Trace", exact: true }).click();
    await page.getByText("unknown unit 'fortnights'").waitFor();
  });

  test("an event's causes are sought in the time of the story that showed it", async () => {
    const shown = story({ events: [event(0, "Dock/1")] });
    const { page } = await open("trace?actor=Dock/1&since=2h", { trace: shown });
    await page.locator(".row").first().click();
    const link = await page.getByRole("link", { name: "Its causes" }).getAttribute("href");

    const query = Object.fromEntries(new URLSearchParams(link?.split("?")[1]));
    assert.deepEqual(query, { actor: "Dock/1", from: shown.from, to: shown.to, why: "e0" });
    await page.close();
  });

  test("a long search shows its progress, and a loss appears in its place", async () => {
    let done = false;
    const progress = { job: "j", searchedBackTo: "2027-01-04T10:30:00Z", waiting: true };
    const events = [event(0, "Dock/1"), event(9000, "Dock/1")];
    const [from, to] = ["2027-01-04T10:00:02Z", "2027-01-04T10:00:04Z"];
    const losses = [{ from, to, nodes: ["n"], reason: "it was switched off" }];
    const { page, refresh } = await open("trace?key=7", {
      trace: (/** @type {URLSearchParams} */ query) =>
        story(query.get("job") === "j" && done ? { events, losses } : { progress }),
    });
    await page.getByText("Searched back to 2027-01-04 10:30:00 UTC. Checking is late").waitFor();
    done = true;
    await refresh();

    await page.locator(".row + .missing:has(+ .row)", { hasText: "on n: it was" }).waitFor();
    await page.close();
  });
}
