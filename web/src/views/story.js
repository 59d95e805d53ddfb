import { get } from "../api.js";
import { diagram } from "../diagram/diagram.js";
import { badge, html, note, part, section, show } from "../dom.js";
import { lossText, millis, storyAddress, utc, values, what } from "../format.js";
import { drawEvent } from "./report.js";

const TONES = /** @type {const} */ ({
  held: "good",
  "not-violated": "good",
  violated: "bad",
  suspect: "doubt",
  unchecked: "doubt",
  unknown: "doubt",
  open: "plain",
});

/** The story of any key or actor. @param {Record<string, string>} query of GET /trace @returns {View} */
export function storyView(query) {
  const subject = query.actor ?? query.key;
  const body = html(
    "div",
    {},
    note("Give a key, such as a shipment's number, or an actor. It need not have broken a rule."),
  );
  let load = async () => {};
  function begin() {
    const story = storyPart(query);
    show(body, [story.element]);
    load = story.load;
  }
  if (subject) {
    begin();
  }
  return {
    title: subject ? `Trace of ${subject}` : "Trace",
    element: html("div", {}, form(query, begin), body),
    refresh: () => load(),
  };
}

/** @param {Record<string, string>} query @param {() => void} again for a search that is the same */
function form(query, again) {
  /** @param {string} label @param {string} name @param {string} placeholder */
  const field = (label, name, placeholder) =>
    html("label", {}, label, html("input", { name, placeholder, value: query[name] }));
  const element = html(
    "form",
    { class: "search", submit },
    field("Key", "key", "such as 4711"),
    field("Field", "field", "any"),
    field("Or actor", "actor", "such as Dock/D-12"),
    field("Since", "since", "10m"),
    html("button", { class: "primary" }, "Trace"),
  );

  /** @param {Event} event */
  function submit(event) {
    event.preventDefault();
    const given = [...element.querySelectorAll("input")].filter((input) => input.value.trim());
    const address = storyAddress(Object.fromEntries(given.map((it) => [it.name, it.value.trim()])));
    if (address === location.hash) {
      again();
    }
    location.hash = address;
  }
  return element;
}

/** One story. Call `load` until it has come. @param {Record<string, string>} query */
export function storyPart(query) {
  const element = html("div", {}, note("Searching the records…"));
  let job = "";
  let done = false;
  async function load() {
    if (done) {
      return;
    }
    try {
      /** @type {Story} */
      const story = await get("trace", { ...query, job });
      job = story.progress?.job ?? "";
      done = !story.progress;
      show(element, story.progress ? [progress(story, story.progress)] : draw(story, query));
    } catch (failure) {
      const { cause, message } = /** @type {Error} */ (failure);
      done = cause === 400;
      if (!done) {
        throw failure;
      }
      show(element, [html("p", { class: "finding" }, badge("No trace", "bad"), message)]);
    }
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
  const subject = query.actor ?? `${query.field ?? "key"} ${query.key}`;
  return [
    html("h1", {}, `${story.events.length > 0 ? "Events" : "No events"} of ${subject}`),
    note(
      `From ${utc(story.from)} to ${utc(story.to)} UTC. `,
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
    drawEvents(story, whole),
    story.next &&
      note(html("a", { href: storyAddress({ ...whole, page: story.next }) }, "Older events →")),
  ];
}

/** @param {Story} story @param {Record<string, string>} whole its query, with no one event in focus */
function drawEvents(story, whole) {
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
  const chain = diagram(details.update);
  const trigger = story.focus ?? events[0].id;
  chain.update({ events, links, trigger, matches: [], clauseText: "", story });
  return html(
    "div",
    { class: "report" },
    chain.element,
    html("aside", {}, drawVerdicts(story), details.element),
  );
}

/** @param {Story} story */
function drawVerdicts({ verdicts, events }) {
  const rows = verdicts.map(({ trigger, rule, clause, outcome, id, bindings }) => {
    const event = events.find((it) => it.id === trigger);
    const screen = outcome === "violated" ? "reports" : outcome === "suspect" ? "suspects" : "gaps";
    const name = `${rule} clause ${clause}`;
    return html(
      "li",
      {},
      badge(outcome.replace("-", " "), TONES[outcome]),
      id ? html("a", { href: `#/${screen}/${id}` }, name) : name,
      bindings && Object.keys(bindings).length > 0 && ` with ${values(bindings)}`,
      html("span", { class: "note" }, event && ` ${what(event)}`),
    );
  });
  return section(
    "What the rules decided",
    rows.length > 0
      ? html("ul", { class: "verdicts scrolls" }, ...rows)
      : note("None of these events is a trigger of a rule as it is now."),
  );
}
