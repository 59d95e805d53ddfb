import { get, getText } from "../api.js";
import { diagram } from "../diagram/diagram.js";
import { badge, facts, html, note, part, section, show } from "../dom.js";
import { duration, millis, reportsAddress, utc, value, what, who } from "../format.js";

/** @type {Record<string, string>} */
const ASSUMPTIONS = {
  history: "the rule's history statement",
  "no outside order": "no outside order: nothing unseen, such as a database, ordered the events",
  "single incarnation":
    "a single incarnation: the entity did not also run on a node whose records are missing",
};

/** @param {string} id @returns {View} */
export function reportView(id) {
  return chainView(() => get(`reports/${id}`));
}

/** @param {string} gapId @param {string} id @returns {View} */
export function suspectView(gapId, id) {
  return chainView(async () => {
    /** @type {Gap} */
    const gap = await get(`gaps/${gapId}`);
    const suspect = gap.suspects?.find((candidate) => candidate.id === id);
    if (!suspect) {
      throw new Error("This is no longer a suspect: it was cleared, or it became a report.");
    }
    return suspect;
  }, gapId);
}

/** @param {() => Promise<Violation>} load @param {string} [gapId] for a suspect */
function chainView(load, gapId) {
  let ruleText = "";
  let settled = false;
  const page = part((/** @type {Violation} */ report) => draw(report, ruleText, gapId));
  /** @type {View} */
  const view = {
    title: "Report",
    element: page.element,
    async refresh(status) {
      if (settled) {
        return;
      }
      ruleText ||= /** @type {RuleFile} */ (await get("rules")).text;
      const report = await load();
      view.title = report.summary;
      page.update(report);
      // A report may still grow for a short while.
      settled = !gapId && millis(status.now) - millis(report.settledAt) > 60_000;
    },
  };
  return view;
}

/** @param {Violation} report @param {string} ruleText @param {string} [gapId] */
function draw(report, ruleText, gapId) {
  const details = html("div", { class: "details" });
  const chain = diagram(report, (events) => show(details, events.map(drawEvent)));
  const heading = html(
    "div",
    { class: "heading" },
    html("h1", {}, gapId ? badge("Suspect", "doubt") : badge("Violation", "bad"), report.summary),
    !gapId && html("div", { class: "actions" }, ...exportButtons(report.id)),
  );
  return [
    heading,
    gapId &&
      note(
        "Not a report: what was lost in ",
        html("a", { href: `#/gaps/${gapId}` }, "its gap"),
        " could clear it.",
      ),
    !report.complete && note("The chain is incomplete: its earliest causes are not known."),
    report.neverMatched === true &&
      note("No event has ever matched ", html("code", {}, report.missing), ". Is it misspelt?"),
    html("div", { class: "report" }, chain, html("aside", {}, drawRule(report, ruleText), details)),
  ];
}

/** @param {Violation} report @param {string} ruleText */
function drawRule(report, ruleText) {
  const delay = report.acknowledgedAt && millis(report.acknowledgedAt) - millis(report.settledAt);
  const variables = Object.entries(report.bindings).map(([name, bound]) =>
    html(
      "a",
      { href: reportsAddress({ key: String(bound) }), title: "Find reports with this key" },
      `${name} = ${value(bound)}`,
    ),
  );
  return section(
    `Clause ${report.clause} of ${report.rule}`,
    html("pre", {}, ...ruleAround(report, report.ruleText ?? ruleText)),
    facts({
      Variables: variables.length > 0 && html("code", { class: "list" }, ...variables),
      Settled: `${utc(report.settledAt)} UTC`,
      Reported: typeof delay === "number" && `${duration(delay)} later`,
      Assumes: report.assumptions?.map((name) => ASSUMPTIONS[name] ?? name).join("; "),
      Id: html("a", { href: location.hash, title: "Permanent link" }, html("code", {}, report.id)),
    }),
  );
}

/**
 * The rule with the broken clause marked, or the clause alone if the text does not have it.
 * @param {Violation} report @param {string} ruleText
 */
function ruleAround(report, ruleText) {
  /** @param {string} text */
  const pattern = (text) =>
    text
      .trim()
      .replace(/[^\w\s]/g, "\\$&")
      .replace(/\s+/g, "\\s+");
  const block = new RegExp(`^[ \\t]*rule\\s+${pattern(report.rule)}\\s*\\{[^]*?\\}[ \\t]*$`, "m");
  const rule = ruleText.match(block)?.[0] ?? "";
  const clause = new RegExp(`${pattern(report.clauseText)}(?=\\s*(must|#|\\}))`).exec(rule);
  if (!clause) {
    return [html("mark", {}, report.clauseText)];
  }
  const end = clause.index + clause[0].length;
  return [rule.slice(0, clause.index), html("mark", {}, clause[0]), rule.slice(end)];
}

/** @param {ChainEvent} event */
function drawEvent(event) {
  const fields = Object.entries(event.fields).map(([name, field]) =>
    html("span", {}, `${name}: ${value(field)}`),
  );
  return section(
    `${who(event)} ${what(event)}`,
    facts({
      Fields: fields.length > 0 && html("code", { class: "list" }, ...fields),
      Causes: event.causesCutShort === true && "The earlier ones are not shown",
      Class: event.actorClass && html("code", {}, event.actorClass),
      Step:
        event.step !== undefined && `${event.step}${event.continuation ? ", in a callback" : ""}`,
      Node: event.node,
      Time: event.time.replace("T", " ").replace("Z", " UTC"),
    }),
    event.actor &&
      note(html("a", { href: reportsAddress({ actor: event.actor }) }, "Reports with this actor")),
  );
}

/** @param {string} id */
function exportButtons(id) {
  const endings = { JSON: "json", Mermaid: "mmd", OTLP: "otlp.json" };
  return Object.entries(endings).map(([format, ending]) => {
    async function click() {
      const href = URL.createObjectURL(new Blob([await getText(`reports/${id}`, { format })]));
      html("a", { href, download: `${id}.${ending}` }).click();
      URL.revokeObjectURL(href);
    }
    return html("button", { click, title: `Download the chain as ${format}` }, `↓ ${format}`);
  });
}
