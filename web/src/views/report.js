import { get, getText, ifAbsent } from "../api.js";
import { chainPart } from "../diagram/chain.js";
import { badge, facts, html, note, part, section } from "../dom.js";
import {
  duration,
  lines,
  millis,
  reportsAddress,
  storyAddress,
  utc,
  value,
  what,
  who,
} from "../format.js";
import { triage } from "../marks.js";
import { aftermathPart, lacksLaterEvent } from "./aftermath.js";
import { drawContext } from "./context.js";

const FINDINGS_SHOWN = 8;
const OUTLINED = { outline: "true" };

/** @type {Record<string, string>} */
const ASSUMPTIONS = {
  history: "the rule's history statement",
  "no outside order": "no outside order: nothing unseen, such as a database, ordered the events",
  "no unmonitored JVM":
    "no unmonitored JVM: none beyond a call, a topic or a journal had the missing event",
  "nodes gone": "nodes gone: a silent node that was declared gone had really stopped",
  "single incarnation":
    "a single incarnation: the entity did not also run on a node whose records are missing",
};

/** @param {string} id @returns {View} */
export function reportView(id) {
  return chainView(async () => ({ report: await get(`reports/${id}`, OUTLINED) }));
}

/** @param {string} id @returns {View} */
export function suspectView(id) {
  return chainView(async () => {
    /** @type {[Gap | undefined, Outlined | undefined]} */
    const [gap, suspect] = await Promise.all([
      get(`suspects/${id}`, { chains: "false" }).catch(ifAbsent),
      get(`suspects/${id}/chain`, OUTLINED).catch(ifAbsent),
    ]);
    if (gap && suspect) {
      return { report: suspect, gapId: gap.id };
    }
    /** @type {Outlined | undefined} */
    const report = await get(`reports/${id}`, OUTLINED).catch(ifAbsent);
    if (!report) {
      throw new Error(`no suspect has the id ${id}. It was cleared, or deleted.`, { cause: 404 });
    }
    return { report };
  });
}

/** @typedef {{report: Outlined, gapId?: string}} Shown a suspect has a gap */

/** @param {() => Promise<Shown>} load */
function chainView(load) {
  let settled = false;
  let loadedAt = "";
  /** @type {Shown | undefined} */
  let shown;
  /** @type {Group | undefined} */
  let group;
  const exportTrouble = html("p", { class: "finding", role: "alert", hidden: "" });
  const heading = part((/** @type {Shown} */ shown) => drawHeading(shown, exportTrouble));
  const aftermath = aftermathPart();
  const around = part((/** @type {ReportContext} */ context) => [drawContext(context)]);
  const rule = part((/** @type {{report: Violation, group?: Group}} */ { report, group }) => [
    drawRule(report, group),
  ]);
  const details = part((/** @type {ChainEvent[]} */ events) =>
    events.map((event) => drawEvent(event)),
  );
  const chain = chainPart(details.update, { inAddress: true });
  const body = html(
    "div",
    { class: "report", hidden: "" },
    chain.element,
    html("aside", {}, rule.element, details.element),
  );
  /** @type {View} */
  const view = {
    title: "Report",
    element: html(
      "div",
      {},
      heading.element,
      aftermath.element,
      around.element,
      exportTrouble,
      body,
    ),
    async refresh(status) {
      // One of these changes with each deletion.
      const stored = `${status.reports} ${status.deletedThrough}`;
      if (settled && stored === loadedAt) {
        await tellAround(status);
        return;
      }
      shown = await load().catch((failure) => {
        if (failure.cause === 404) {
          heading.element.hidden = aftermath.element.hidden = body.hidden = true;
          around.element.hidden = true;
        }
        throw failure;
      });
      const { report, gapId } = shown;
      loadedAt = stored;
      view.title = report.summary;
      heading.element.hidden = body.hidden = false;
      heading.update({ report, gapId });
      aftermath.element.hidden = !lacksLaterEvent(report);
      rule.update({ report, group });
      // A report may still grow for a short while.
      settled = !gapId && millis(status.now) - millis(report.settledAt) > 60_000;
      await tellAround(status);
    },
  };
  return view;

  /** A mute can end, and a link be set, with no change of the report. @param {Status} status */
  async function tellAround(status) {
    if (!shown) {
      return;
    }
    const { report, gapId } = shown;
    /** @type {ReportContext | undefined} */
    const context = await get(`${gapId ? "suspects" : "reports"}/${report.id}/context`).catch(
      ifAbsent,
    );
    group = context?.group;
    around.element.hidden = !context;
    around.update(context ?? { links: [] });
    rule.update({ report, group });
    // It takes the room that the lines above it leave.
    chain.update(report);
    if (!gapId && lacksLaterEvent(report)) {
      await aftermath.load(report, status);
      chain.update(report);
    }
  }
}

/** @param {Shown} shown @param {HTMLElement} exportTrouble */
function drawHeading({ report, gapId }, exportTrouble) {
  const pattern = html("code", {}, report.missing);
  return [
    html(
      "div",
      { class: "heading" },
      html("h1", {}, gapId ? badge("Suspect", "doubt") : badge("Violation", "bad"), report.summary),
      !gapId && html("div", { class: "actions" }, ...exportButtons(report.id, exportTrouble)),
    ),
    html("p", { class: "finding" }, findings(report)),
    gapId &&
      note(
        "Not a report: what was lost in ",
        html("a", { href: `#/gaps/${report.hangsOn?.gap ?? gapId}` }, "its gap"),
        " could clear it.",
        report.hangsOn && ` Reason: ${report.hangsOn.reason}.`,
        report.hangsOn?.lostFrom &&
          ` The loss${report.hangsOn.node ? ` on ${report.hangsOn.node}` : ""} began at ${utc(report.hangsOn.lostFrom, report.wallClocksAheadMs)} UTC.`,
      ),
    !report.complete && note(incomplete(report)),
    report.neverMatched === true &&
      report.matches.length === 0 &&
      (gapId
        ? note("No event had matched ", pattern, " by then. It is misspelt, or the gap hid them.")
        : note("No event has ever matched ", pattern, ". Is it misspelt?")),
  ];
}

/** A report of a release before 0.8.0 does not say where. @param {Violation} report */
function incomplete({ events }) {
  const cuts = events.flatMap(({ remarks = [] }, at) =>
    remarks.filter(({ kind }) => kind === "cut").map(({ text }) => [text, at + 1]),
  );
  // The latest event with each reason is the one that is sure to be shown.
  const places = Object.entries(Object.fromEntries(cuts)).map(
    ([text, row]) => `row ${row}: ${text}`,
  );
  return places.length > 0
    ? `The chain is incomplete at ${places.join("; at ")}.`
    : "The chain is incomplete: its earliest causes are not known.";
}

/** Why the clause is broken. A later event may have come since. @param {Outlined} report */
function findings(report) {
  const why = [...new Set(report.outline.why)].slice(0, FINDINGS_SHOWN);
  const until = `The wait ended at ${utc(report.settledAt, report.wallClocksAheadMs)} UTC.`;
  return [...why, ...(lacksLaterEvent(report) ? [until] : [])].join(" ");
}

/** @param {Violation} report @param {Group} [group] */
function drawRule(report, group) {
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
    html("pre", {}, ...ruleAround(report)),
    facts({
      Variables: variables.length > 0 && html("code", { class: "list" }, ...variables),
      Traces: traces(report.events),
      Settled: `${utc(report.settledAt, report.wallClocksAheadMs)} UTC`,
      Reported: typeof delay === "number" && `${duration(delay)} later`,
      Assumes: report.assumptions?.map((name) => ASSUMPTIONS[name] ?? name).join("; "),
      Losses: report.noLossDiscounted === true && "The history discounted none",
      Triage: triage(report, group),
      Id: html(
        "a",
        { href: location.hash.split("?")[0], title: "Permanent link" },
        html("code", {}, report.id),
      ),
    }),
  );
}

/** The OpenTelemetry traces that some events were in. @param {ChainEvent[]} events */
function traces(events) {
  const sampled = new Map(
    events.flatMap(({ trace }) => (trace ? [[trace.id, trace.sampled]] : [])),
  );
  const links = [...sampled].map(([trace, kept]) =>
    html(
      "a",
      { href: reportsAddress({ trace }), title: "Find reports of this trace" },
      trace,
      !kept && " (not sampled)",
    ),
  );
  return links.length > 0 && html("code", { class: "list" }, ...links);
}

/**
 * The rule as it was, with the broken clause marked. A report of release 0.1.0 has only its clause.
 * @param {Violation} report
 */
function ruleAround({ ruleText = "", clauseText }) {
  const pattern = clauseText
    .trim()
    .replace(/[^\w\s]/g, "\\$&")
    .replace(/\s+/g, "(?:\\s|#.*)+");
  const clause = new RegExp(`${pattern}(?=\\s*(must|#|\\}))`).exec(ruleText);
  if (!clause) {
    return [ruleText || html("mark", {}, clauseText)];
  }
  const end = clause.index + clause[0].length;
  return [ruleText.slice(0, clause.index), html("mark", {}, clause[0]), ruleText.slice(end)];
}

/** @param {ChainEvent} event @param {Child[]} links to other screens about it */
export function drawEvent(event, ...links) {
  const fields = Object.entries(event.fields).map(([name, field]) =>
    html("span", {}, `${name}: ${value(field)}`),
  );
  return section(
    event.kind === "dead-letter" && !event.actor ? what(event) : `${who(event)} ${what(event)}`,
    facts({
      Fields: fields.length > 0 && html("code", { class: "list" }, ...fields),
      To: event.to?.join(", "),
      Line: lines(event) && html("code", {}, lines(event)),
      Remarks: event.remarks?.map(({ text }) => text).join("; "),
      Causes: event.causesCutShort === true && "The earlier ones are not shown",
      Waits: event.waitsLeftOut === true && "Those for other work are not shown",
      Class: event.actorClass && html("code", {}, event.actorClass),
      Step:
        event.step !== undefined && `${event.step}${event.continuation ? ", in a callback" : ""}`,
      Trace: traces([event]),
      Span: event.trace && html("code", {}, event.trace.span),
      Node: [event.node, event.service, event.version].filter(Boolean).join(", "),
      Time: event.time.replace("T", " ").replace("Z", " UTC"),
    }),
    html(
      "p",
      { class: "note list" },
      ...links,
      event.actor &&
        html("a", { href: reportsAddress({ actor: event.actor }) }, "Reports with this actor"),
      event.actor &&
        html(
          "a",
          { href: storyAddress({ actor: event.actor, to: event.time }) },
          "This actor until then",
        ),
    ),
  );
}

/** @param {string} id @param {HTMLElement} trouble */
function exportButtons(id, trouble) {
  const endings = { JSON: "json", Mermaid: "mmd", OTLP: "otlp.json" };
  return Object.entries(endings).map(([format, ending]) => {
    async function click() {
      try {
        const href = URL.createObjectURL(new Blob([await getText(`reports/${id}`, { format })]));
        html("a", { href, download: `${id}.${ending}` }).click();
        URL.revokeObjectURL(href);
        trouble.hidden = true;
      } catch (failure) {
        trouble.textContent = `Nothing was downloaded: ${/** @type {Error} */ (failure).message}`;
        trouble.hidden = false;
      }
    }
    return html("button", { click, title: `Download the chain as ${format}` }, `↓ ${format}`);
  });
}
