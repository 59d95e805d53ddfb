import { amendAddress, go, typedInto } from "../address.js";
import { get } from "../api.js";
import { chainPart } from "../diagram/chain.js";
import { badge, html, note, part, section, show } from "../dom.js";
import {
  clipped,
  lossText,
  millis,
  showingSpaces,
  storyAddress,
  utc,
  values,
  what,
} from "../format.js";
import { drawEvent } from "./report.js";

const FIELDS_WIDTH = 80;

/** A story with an open verdict is read again after the first time, and then ever less often. */
const [AGAIN_LEAST_MS, AGAIN_MOST_MS] = [3_000, 60_000];

/** @typedef {{from?: string, to?: string}} Pinned the times that a story's address must gain */

/** The worst come first. */
const TONES = /** @type {const} */ ({
  violated: "bad",
  suspect: "doubt",
  unchecked: "doubt",
  unknown: "doubt",
  open: "plain",
  held: "good",
  "not-violated": "good",
});

/** The story of any key or actor. @param {Record<string, string>} query of GET /trace @returns {View} */
export function storyView(query) {
  const subject = query.actor ?? query.key;
  const pin = (/** @type {Pinned} */ times) =>
    amendAddress({ ...times, ...(times.from && { since: "" }) });
  const story = subject ? storyPart(query, pin) : undefined;
  const body =
    story?.element ??
    note("Give a key, such as a shipment's number, or an actor. It need not have broken a rule.");
  return {
    title: subject ? `Trace of ${subject}` : "Trace",
    element: html("div", {}, form(query), body),
    refresh: async () => story?.load(),
  };
}

/** @param {Record<string, string>} query */
function form(query) {
  /** @param {string} label @param {string} name @param {string} placeholder @param {string[]} outdated */
  const field = (label, name, placeholder, ...outdated) =>
    html(
      "label",
      {},
      label,
      html("input", { name, placeholder, value: query[name], input: () => forget(outdated) }),
    );
  const element = html(
    "form",
    { class: "search", submit },
    field("Key", "key", "such as 4711", "from", "to"),
    field("Field", "field", "any"),
    field("Or actor", "actor", "such as Dock/D-12", "from", "to"),
    field("Since", "since", query.from ? "" : "10m", "from"),
    query.from && field("From", "from", ""),
    field("Until", "to", "now"),
    html("button", { class: "primary" }, "Trace"),
  );

  /** Empties these fields, unless the reader has typed into them. @param {string[]} names */
  function forget(names) {
    for (const input of element.querySelectorAll("input")) {
      if (names.includes(input.name) && input.value === query[input.name]) {
        input.value = "";
      }
    }
  }

  /** @param {Event} event */
  function submit(event) {
    event.preventDefault();
    const given = [...element.querySelectorAll("input")].filter(typedInto);
    go(storyAddress(Object.fromEntries(given.map((it) => [it.name, asParameter(it)]))));
  }
  return element;
}

/** A time may be typed as the page shows it. @param {HTMLInputElement} input */
function asParameter(input) {
  const shown = /^(\d{4}-\d\d-\d\d)[ T](\d\d:\d\d:\d\d(?:\.\d+)?)(?: UTC)?$/;
  const isTime = input.name === "from" || input.name === "to";
  return isTime ? typedInto(input).replace(shown, "$1T$2Z") : typedInto(input);
}

/**
 * So that Back and a copied link show the same events. An actor's latest are soon others, so it
 * needs its end. A key's story, and one with an open verdict, needs its start, and may go on.
 * @param {Story} story @param {Record<string, string>} query @returns {Pinned}
 */
function pinned(story, query) {
  const ends = story.next || (query.actor && !isOpen(story));
  return query.to ? {} : ends ? { to: story.to } : query.from ? {} : { from: story.from };
}

/** @param {Story} story */
function isOpen({ verdicts }) {
  return verdicts.some(({ outcome }) => outcome === "open");
}

/**
 * One story. Call `load` again and again.
 * @param {Record<string, string>} query @param {(times: Pinned) => void} [onShown]
 */
export function storyPart(query, onShown) {
  const element = html("div", {}, note("Searching the records…"));
  let asked = query;
  let job = "";
  let drawn = "";
  let dueAt = 0;
  let pause = AGAIN_LEAST_MS;
  async function load() {
    if (performance.now() < dueAt) {
      return;
    }
    try {
      /** @type {Story} */
      const story = await get("trace", { ...asked, job, outline: "true" });
      job = story.progress?.job ?? "";
      if (!story.progress) {
        take(story);
      } else if (!drawn) {
        show(element, [progress(story, story.progress)]);
      }
    } catch (failure) {
      const { cause, message } = /** @type {Error} */ (failure);
      if (cause !== 400) {
        throw failure;
      }
      dueAt = Number.POSITIVE_INFINITY;
      show(element, [html("p", { class: "finding" }, badge("No trace", "bad"), message)]);
    }
  }

  /** @param {Story} story */
  function take(story) {
    const latest = JSON.stringify([story.events, story.verdicts, story.losses]);
    if (latest !== drawn) {
      show(element, draw(story, query));
    }
    if (!drawn) {
      const times = pinned(story, query);
      const { since: _since, ...rest } = query;
      asked = { ...(times.from ? rest : query), ...times };
      if (element.isConnected) {
        onShown?.(times);
      }
    }
    drawn = latest;
    dueAt = isOpen(story) ? performance.now() + pause : Number.POSITIVE_INFINITY;
    pause = Math.min(AGAIN_MOST_MS, 1.5 * pause);
  }
  return { element, load };
}

/** @param {Story} story @param {NonNullable<Story["progress"]>} reached */
function progress({ from, to }, { searchedBackTo, waiting }) {
  return note(
    html("progress", {
      max: millis(to) - millis(from),
      value: millis(to) - millis(searchedBackTo),
    }),
    ` Searched back to ${utc(searchedBackTo)} UTC.`,
    waiting && " Checking is late, and goes first.",
  );
}

/** @param {Story} story @param {Record<string, string>} query */
function draw(story, query) {
  const { why, after, since, ...asked } = query;
  // A busy actor's latest events are soon others, so links keep this story's time.
  const whole = { ...asked, from: story.from, to: story.to };
  const subject = query.actor
    ? showingSpaces(query.actor)
    : `${query.field ?? "key"} ${showingSpaces(query.key ?? "")}`;
  return [
    html("h1", {}, `${story.events.length > 0 ? "Events" : "No events"} of ${subject}`),
    note(
      `From ${utc(story.from)} to ${utc(story.to)} UTC. `,
      (story.next || query.page) && pageSpan(story),
      story.recordsFrom
        ? `Records reach back to ${utc(story.recordsFrom)}.`
        : "The monitors keep no records.",
    ),
    story.focus &&
      note(
        `Only one event and its ${why && !after ? "causes" : "effects"} are shown. `,
        html("a", { href: storyAddress(whole) }, "Show the whole story"),
      ),
    ...story.losses.map((loss) =>
      html("p", { class: "finding" }, badge("Loss", "doubt"), `Missing: ${lossText(loss)}`),
    ),
    ...story.notes.map((text) => note(text)),
    drawEvents(story, whole, subject),
    older(story, whole),
  ];
}

/** @param {Story} story */
function pageSpan({ events, matches }) {
  const times = events
    .filter(({ id }) => matches.includes(id))
    .map(({ time }) => time)
    .toSorted((a, b) => millis(a) - millis(b));
  const [first, last] = [times[0], times.at(-1)];
  return first && last && `This page has those from ${utc(first)} to ${utc(last)}. `;
}

/** The next page, or else the records before the story's time. @param {Story} story @param {Record<string, string>} query */
function older({ next, from, recordsFrom }, { page: _page, ...query }) {
  const link = (/** @type {Record<string, string>} */ more, /** @type {string} */ text) =>
    note(html("a", { href: storyAddress({ ...query, ...more }) }, text));
  if (next) {
    return link({ page: next }, "Older events →");
  }
  const hasOlder = recordsFrom && millis(recordsFrom) < millis(from);
  return hasOlder && link({ from: recordsFrom }, "Search the older records too →");
}

/** @param {Story} story @param {Record<string, string>} whole its query, with no one event in focus @param {string} subject */
function drawEvents(story, whole, subject) {
  const { events, links } = story;
  if (!events[0]) {
    return undefined;
  }
  const details = part((/** @type {ChainEvent[]} */ selected) =>
    selected.map((event) =>
      drawEvent(
        event,
        html("a", { href: storyAddress({ ...whole, why: event.id }) }, "Its causes"),
        html("a", { href: storyAddress({ ...whole, after: event.id }) }, "Its effects"),
      ),
    ),
  );
  const chain = chainPart(details.update, { inAddress: true });
  const trigger =
    story.focus ?? story.outline?.rows?.find((row) => row.event)?.event ?? events[0].id;
  chain.update({
    events,
    links,
    outline: story.outline ?? {},
    trigger,
    matches: [],
    clauseText: "",
    story,
  });
  return html(
    "div",
    { class: "report" },
    chain.element,
    html("aside", {}, drawVerdicts(story, subject, chain.select), details.element),
  );
}

/** @param {Story} story @param {string} subject @param {(event: string) => void} select */
function drawVerdicts({ verdicts, events, matches }, subject, select) {
  const urgency = Object.keys(TONES);
  const sorted = verdicts.toSorted(
    (a, b) => urgency.indexOf(a.outcome) - urgency.indexOf(b.outcome),
  );
  const rows = sorted.map(({ trigger, rule, clause, outcome, id, bindings }) => {
    const event = events.find((it) => it.id === trigger);
    const screen = outcome === "violated" ? "reports" : outcome === "suspect" ? "suspects" : "gaps";
    const name = `${rule} clause ${clause}`;
    return html(
      "li",
      {},
      badge(outcome.replace("-", " "), TONES[outcome]),
      id ? html("a", { href: `#/${screen}/${id}` }, name) : name,
      bindings && Object.keys(bindings).length > 0 && ` with ${values(bindings)}`,
      event &&
        html(
          "div",
          {},
          html(
            "button",
            { click: () => select(trigger), title: "Show it in the chain" },
            `${event.time.slice(11, 23).replace("Z", "")} ${what(event)} ${clipped(values(event.fields), FIELDS_WIDTH)}`,
          ),
        ),
    );
  });
  return section(
    "What the rules decided",
    rows.length > 0
      ? html("ul", { class: "verdicts scrolls" }, ...rows)
      : note(`No event of ${subject} that is shown here is a trigger of a rule as it is now.`),
    matches.length < events.length &&
      note(
        `Only the events of ${subject} have their verdicts here. Another may have broken a rule.`,
      ),
  );
}
