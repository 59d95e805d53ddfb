import assert from "node:assert/strict";
import { test } from "node:test";
import { event, report, staged } from "./live.js";

/** @param {Partial<Story>} more @returns {Story} */
export function story(more) {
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
    const times = page.getByText(/^From .* UTC/);
    const begins = (await times.innerText()).slice(5, 24);
    await page.getByRole("link", { name: "Older events" }).click();
    await page.locator(`.row:not([data-event="${first}"]):not(.row ~ .row)`).waitFor();
    // Matches go by slice before clock, so the two pages can overlap by a moment.
    const ends = (await times.innerText()).slice(28, 47);
    assert.ok(Date.parse(`${ends}Z`) - Date.parse(`${begins}Z`) <= 1_000);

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

  test("Back and a copied address show the same story", async () => {
    let latest = 0;
    const trace = (/** @type {URLSearchParams} */ query) =>
      story({
        events: [event(query.has("to") ? 0 : latest++, "Dock/1")],
        focus: query.get("why") ?? undefined,
      });
    const { page } = await open("trace?actor=Dock/1", { trace });
    await page.getByRole("link", { name: "Its causes" }).click();
    await page.getByText("Only one event and its causes").waitFor();
    await page.goBack();
    await page.getByText("Only one event and its causes").waitFor({ state: "detached" });

    assert.equal(await page.locator(".row").getAttribute("data-event"), "e0");
    assert.equal(new URLSearchParams(page.url().split("?")[1]).get("to"), story({}).to);
    await page.close();
  });

  test("a story's end is in its form, and stays for another Since but not another actor", async () => {
    const { from, to } = story({});
    const { page } = await open(`trace?actor=Dock/1&from=${from}&to=${to}`, { trace: story({}) });
    assert.equal(await page.getByLabel("Until").inputValue(), to);
    await page.getByLabel("Since").fill("3h");
    await page.getByRole("button", { name: "Trace", exact: true }).click();
    await page.waitForURL((url) =>
      url.hash.endsWith(`?${new URLSearchParams({ actor: "Dock/1", since: "3h", to })}`),
    );
    await page.getByLabel("From").waitFor({ state: "detached" });

    await page.getByLabel("Or actor").fill("Dock/2");
    assert.equal(await page.getByLabel("Until").inputValue(), "");
    await page.close();
  });

  test("effects on other actors are not said to be no trigger", async () => {
    const events = [event(0, "Gate/1"), event(1, "Dock/1")];
    const { page } = await open("trace?actor=Gate/1&after=e0", {
      trace: story({ events, matches: ["e0"], focus: "e0" }),
    });

    await page.getByText("Only the events of Gate/1 have their verdicts here").waitFor();
    await page.close();
  });

  test("a key's events reach back to its old report, and from there to all records", async () => {
    const recordsFrom = "2027-01-01T00:00:00Z";
    const trace = (/** @type {URLSearchParams} */ query) => {
      const from = query.get("from") ?? new Date().toISOString();
      const events = [event(-86_400_000, "Dock/1"), event(0, "Dock/1")];
      return story({ from, recordsFrom, events: events.filter((it) => it.time > from) });
    };
    const reports = [report(7, { settledAt: event(5_000, "").time })];
    const { page } = await open("reports?key=7", { groups: [], reports: { reports }, trace });
    await page.getByRole("link", { name: "All events of 7" }).click();
    await page.locator('[data-event="e0"]').waitFor();
    await page.getByRole("link", { name: "Search the older records too" }).click();

    await page.locator('[data-event="e-86400000"]').waitFor();
    await page.close();
  });

  test("the same search again gives the present story", async () => {
    /** @type {StoryVerdict} */
    const verdict = { trigger: "e0", rule: "paid", clause: 1, outcome: "open" };
    const trace = story({ events: [event(0, "Dock/1")], verdicts: [verdict] });
    const { page } = await open("reports?key=none", { trace });
    await page.getByRole("listitem").getByText("open").waitFor();
    verdict.outcome = "held";
    await page.getByRole("button", { name: "Search" }).click();

    await page.getByRole("listitem").getByText("held").waitFor();
    await page.close();
  });

  test("a search's story is the same under its copied address", async () => {
    const answers = { groups: [], reports: { reports: [] }, trace: story({}) };
    const { page } = await open("reports?key=7", answers);
    await page.getByRole("heading", { name: "No events of key 7" }).waitFor();

    await page.close();

    const trace = (/** @type {URLSearchParams} */ query) =>
      story({ events: query.get("from") === story({}).from ? [event(0, "Dock/1")] : [] });
    const copied = await open(page.url().split("#/")[1] ?? "", { ...answers, trace });
    await copied.page.getByRole("heading", { name: "Events of key 7", exact: true }).waitFor();
    await copied.page.close();
  });

  test("a search says that its key ends with a space", async () => {
    const answers = { groups: [], reports: { reports: [] }, trace: story({}) };
    const { page } = await open("reports?key=7+", answers);
    await page.getByRole("link", { name: "Search without it" }).click();

    await page.getByRole("heading", { name: "No events of key 7", exact: true }).waitFor();
    await page.close();
  });

  test("a page of a story has its own times, and Until takes a time as it is shown", async () => {
    const events = [event(0, "Dock/1"), event(5000, "Dock/1")];
    const trace = story({ events, matches: ["e0", "e5000"], next: "more" });
    const { page } = await open("trace?actor=Dock/1", { trace });
    await page.getByText("from 2027-01-04 10:00:00 to 2027-01-04 10:00:05").waitFor();
    await page.getByLabel("Until").fill("2027-01-04 10:00:00");
    await page.getByRole("button", { name: "Trace" }).click();

    await page.waitForURL(/to=2027-01-04T10%3A00%3A00Z/);
    await page.close();
  });

  test("a report of a missing event tells that it came late, and who was silent", async () => {
    const owed = report(7, {
      clauseText: "must be followed by any sends Ack(shipment: s) within 1s",
      missing: "any sends Ack(shipment: s)",
      settledAt: "2027-01-04T10:00:01Z",
    });
    const silence = { id: "g", rules: [], reason: "", cause: "node-silent", nodes: ["sim-1"] };
    const gap = { ...silence, from: "2027-01-04T09:59:50Z", to: "2027-01-04T10:00:15Z" };
    const ack = { ...event(15_002, "Payment/7"), message: "Ack" };
    const { page } = await open("reports/r7", {
      status: { now: "2027-01-04T11:00:00Z" },
      "reports/r7": owed,
      gaps: { changes: [{ gap }], next: 1, lineage: "l", more: false },
      trace: (/** @type {URLSearchParams} */ query) =>
        story(query.get("key") === "7" ? { events: [ack], matches: [ack.id] } : {}),
    });

    await page.getByText("The wait ended at 2027-01-04 10:00:01 UTC").waitFor();
    await page.getByText(/Ack with 7 came 15(\.0)? s after the trigger/).waitFor();
    await page.getByRole("link", { name: /sim-1 was silent for 25/ }).waitFor();
    await page.close();
  });

  test("a report whose mute has ended says so", async () => {
    const answers = {
      "reports/r7": report(7, { triage: "muted" }),
      "reports/r7/context": { group: { id: "g", count: 1, first: story({}).to }, links: [] },
    };
    const { page } = await open("reports/r7", answers);

    await page.getByText("Mute ended").waitFor();
    await page.close();
  });

  test("a key keeps its spaces, and cannot reorder the text around it", async () => {
    const trace = (/** @type {URLSearchParams} */ query) =>
      story({ events: query.get("key") === " \u202Eevil " ? [event(0, "Dock/\u202E1")] : [] });
    const { page } = await open("trace", { trace });
    await page.getByLabel("Key").fill(" \u202Eevil ");
    await page.getByRole("button", { name: "Trace" }).click();

    await page
      .getByRole("heading", { name: 'Events of key " \\u202eevil "', exact: true })
      .waitFor();
    await page.locator(".row").waitFor();
    assert.doesNotMatch(await page.locator(".report").innerHTML(), /\u202E/);
    await page.close();
  });

  test("violations head the verdicts, and each leads to its event", async () => {
    const events = Array.from({ length: 150 }, (_, at) => ({
      ...event(at, "Dock/1"),
      fields: { s: at },
    }));
    /** @type {StoryVerdict[]} */
    const verdicts = events.map(({ id }) => ({
      trigger: id,
      rule: "paid",
      clause: 2,
      outcome: id === "e99" ? "violated" : "held",
    }));
    const { page } = await open("trace?actor=Dock/1", { trace: story({ events, verdicts }) });
    await page
      .getByRole("listitem")
      .first()
      .getByRole("button", { name: "10:00:00.099 sends Go s: 99" })
      .click();

    await page.locator('.selected[data-event="e99"]').getByText("paid clause 2 violated").waitFor();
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
