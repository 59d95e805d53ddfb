import { lossText, millis } from "../format.js";

/**
 * One line of a chain: an event with those that are folded into it, a stand-in for hidden events,
 * or what is missing.
 * @typedef {{event: ChainEvent, folded: ChainEvent[]}} EventLine
 * @typedef {EventLine | {text: string, folded: ChainEvent[]} | {missing: string}} Line
 */

const VIOLATIONS_NAMED = 3;
const ORDERS = {
  before: "before the trigger",
  after: "after the trigger",
  concurrent: "concurrent with the trigger",
  earlier: "earlier, but not linked",
  later: "later than the trigger",
};
const PARTS = {
  trigger: "trigger",
  match: "match",
  fork: "the chains fork here",
  leaves: "leaves the allowed path",
  furthest: "got this far",
  end: "its end",
};

/** A chain as its monitor has folded it, or whole. Its events come in reading order. */
export class Layout {
  /** @param {Drawn} report @param {boolean} whole */
  constructor(report, whole) {
    const { events, outline } = report;
    const rows = outline.rows ?? [];
    this.report = report;
    this.byId = new Map(events.map((event) => [event.id, event]));
    this.places = new Map(events.map((event, at) => [event.id, at]));
    this.marks = new Map(rows.map((row) => [row.event, row]));
    this.into = Map.groupBy(report.links, (link) => link.to);
    /** The events that stand out: those that led to the trigger, or a story's own. */
    this.triggerPast = report.story ? new Set(report.story.matches) : this.pastOf(report.trigger);
    /** @type {Path[]} */
    this.links = whole ? report.links : (outline.links ?? []);
    /** The events for which only a stand-in is shown. */
    this.leftOut = new Set(
      whole ? [] : rows.flatMap((row) => (row.event ? [] : (row.folded ?? []))),
    );
    this.lines = this.withMissing(
      whole
        ? events.map((event) => ({ event, folded: [] }))
        : rows.map(({ event, text = "", folded = [] }) => ({
            ...(event ? { event: this.get(event) } : { text }),
            folded: folded.map((id) => this.get(id)),
          })),
    );
  }

  /** @param {string} id */
  get(id) {
    return /** @type {ChainEvent} */ (this.byId.get(id));
  }

  /** From 1, as the command numbers it. @param {ChainEvent} event */
  number(event) {
    return (this.places.get(event.id) ?? 0) + 1;
  }

  /** The event and all that is linked before it. @param {string} id */
  pastOf(id) {
    const past = new Set([id]);
    for (const known of past) {
      for (const link of this.into.get(known) ?? []) {
        past.add(link.from);
      }
    }
    return past;
  }

  /** Whether one event receives what another sent. @param {ChainEvent} event @param {ChainEvent} send */
  receives(event, send) {
    return this.into
      .get(event.id)
      ?.some(({ from, kind }) => from === send.id && kind === "message");
  }

  /** What it is to the verdict, the weightiest first. @param {ChainEvent} event @returns {Part[]} */
  parts(event) {
    const { story } = this.report;
    if (!story) {
      return this.marks.get(event.id)?.parts ?? [];
    }
    const broke = this.verdictsOf(event).some((it) => it.outcome === "violated");
    return broke || event.id === story.focus ? ["trigger"] : [];
  }

  /** @param {ChainEvent} event */
  tone(event) {
    return this.parts(event)[0] ?? (this.triggerPast.has(event.id) ? "past" : "other");
  }

  /** @param {ChainEvent} event */
  verdictsOf(event) {
    return this.report.story?.verdicts.filter((verdict) => verdict.trigger === event.id) ?? [];
  }

  /** Its parts in words, or in a story its verdicts. @param {ChainEvent} event */
  role(event) {
    if (this.report.story) {
      return outcomes(this.verdictsOf(event));
    }
    return this.parts(event)
      .map((part) =>
        part === "match" && event.standing ? `match, ${ORDERS[event.standing.order]}` : PARTS[part],
      )
      .join(", ");
  }

  /** What the chain does not show of its causes. @param {ChainEvent} event */
  caveat(event) {
    return [this.marks.get(event.id)?.note, event.waitsLeftOut && "other waits not shown"]
      .filter(Boolean)
      .join(" · ");
  }

  /** For one drawing. A field that runs down the whole chain is written once, and again where it is judged. */
  newsOfFields() {
    /** @type {Map<string, string>} */
    const written = new Map();
    return (/** @type {ChainEvent[]} */ events) => {
      const judged = events.some((event) => this.parts(event)[0]);
      const fields = events
        .flatMap((event) => Object.entries(event.fields))
        .filter(([name, field]) => judged || written.get(name) !== String(field));
      for (const [name, field] of fields) {
        written.set(name, String(field));
      }
      return Object.fromEntries(fields);
    };
  }

  /** How long after the trigger, in ms. @param {ChainEvent} event */
  offset(event) {
    return millis(event.time) - millis(this.get(this.report.trigger).time);
  }

  /** A missing event is shown where it was due, and a loss where it began. @param {Line[]} lines */
  withMissing(lines) {
    const { story, missing, matches, trigger, clauseText } = this.report;
    for (const loss of story?.losses ?? []) {
      const next = lines.findIndex(
        (line) => "event" in line && millis(line.event.time) > millis(loss.from),
      );
      lines.splice(next < 0 ? lines.length : next, 0, { missing: `Missing: ${lossText(loss)}` });
    }
    if (missing) {
      const at = /^must\s+be\s+(preceded|caused)/.test(clauseText)
        ? lines.findIndex((line) => "event" in line && line.event.id === trigger)
        : lines.length;
      const lead = matches.length > 0 ? "Needed" : "Missing";
      lines.splice(at, 0, { missing: `${lead}: ${missing}` });
    }
    return lines;
  }
}

/** Such as "paid clause 2 violated, 2 held". @param {StoryVerdict[]} verdicts */
function outcomes(verdicts) {
  return [...new Set(verdicts.map((it) => it.outcome))]
    .map((outcome) => {
      const alike = verdicts.filter((it) => it.outcome === outcome);
      const clauses = new Set(alike.map((it) => `${it.rule} clause ${it.clause}`));
      const named = clauses.size <= (outcome === "violated" ? VIOLATIONS_NAMED : 1);
      return `${named ? [...clauses].join(" and ") : clauses.size} ${outcome.replace("-", " ")}`;
    })
    .join(", ");
}
