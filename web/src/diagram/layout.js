import { millis, what, who } from "../format.js";

const ROWS_UNFOLDED = 30;
const CONTEXT_ROWS = 3;
const FOLD_LEAST = 4;
const LONG_BEFORE_MS = 1000;

/**
 * One line of a diagram: an event, or a send together with its receive.
 * @typedef {{events: [ChainEvent] | [ChainEvent, ChainEvent], hidden: boolean}} Row
 */

/** A lane names one node, so an entity that moves has several. @param {ChainEvent} event */
export function laneOf(event) {
  return `${who(event)} on ${event.node}`;
}

/** What a chain's links say, and the order in which to draw its events. */
export class Layout {
  /** @param {Drawn} report @param {Set<string>} unfolded events that must not be folded */
  constructor(report, unfolded) {
    this.report = report;
    /** @type {Map<string, Link[]>} */
    this.into = new Map(report.events.map((event) => [event.id, []]));
    for (const link of report.links) {
      this.into.get(link.to)?.push(link);
    }
    /** The events that stand out: those that led to the trigger, or a story's own. */
    this.triggerPast = report.story ? new Set(report.story.matches) : this.pastOf(report.trigger);
    /** The sends whose receive is in the chain. */
    this.received = new Set(report.links.flatMap((it) => (it.kind === "message" ? it.from : [])));
    this.forks = new Set(report.events.flatMap((event) => event.standing?.fork ?? []));
    this.rows = this.arrange();
    if (!report.story) {
      this.foldAwaitedLongBefore();
      this.foldLoops();
      this.foldStretches();
    }
    for (const row of this.rows) {
      row.hidden &&= !row.events.some(({ id }) => unfolded.has(id));
    }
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

  /** Links decide the order, and clocks only what links leave open. @returns {Row[]} */
  arrange() {
    const waiting = this.report.events
      .map((event) => ({ event, at: millis(event.time) }))
      .sort((a, b) => a.at - b.at)
      .map(({ event }) => event);
    /** @type {Set<string>} */
    const placed = new Set();
    /** @param {ChainEvent} event */
    const linksInto = (event) => this.into.get(event.id) ?? [];
    /** @param {ChainEvent} event */
    const ready = (event) => linksInto(event).every((link) => placed.has(link.from));
    /** @param {ChainEvent} event */
    const place = (event) => {
      placed.add(event.id);
      waiting.splice(waiting.indexOf(event), 1);
    };
    /** @type {Row[]} */
    const rows = [];
    for (let next = waiting.find(ready); next; next = waiting.find(ready)) {
      const send = next;
      place(send);
      const receive = waiting.find((event) =>
        linksInto(event).some((link) => link.from === send.id && link.kind === "message"),
      );
      // A receive shares its send's row only if that does not move it up its own lane.
      const level =
        receive &&
        ready(receive) &&
        laneOf(receive) !== laneOf(send) &&
        !(this.part(send) && this.part(receive)) &&
        waiting.find((event) => laneOf(event) === laneOf(receive)) === receive;
      if (level) {
        place(receive);
      }
      rows.push({ events: level ? [send, receive] : [send], hidden: false });
    }
    return rows;
  }

  /** @param {ChainEvent} event @returns {"trigger" | "match" | "fork" | undefined} */
  part(event) {
    const { story, trigger } = this.report;
    if (
      story
        ? event.id === story.focus || this.verdictsOf(event).some((it) => it.outcome === "violated")
        : event.id === trigger
    ) {
      return "trigger";
    }
    if (this.report.matches.includes(event.id)) {
      return "match";
    }
    return this.forks.has(event.id) ? "fork" : undefined;
  }

  /** @param {ChainEvent} event */
  verdictsOf(event) {
    return this.report.story?.verdicts.filter((verdict) => verdict.trigger === event.id) ?? [];
  }

  /** A report of release 0.1.0 does not say, so its links and clocks do. @param {ChainEvent} match */
  order(match) {
    if (match.standing) {
      return match.standing.order;
    }
    if (this.triggerPast.has(match.id)) {
      return "before";
    }
    if (this.pastOf(match.id).has(this.report.trigger)) {
      return "after";
    }
    const trigger = this.report.events.find(({ id }) => id === this.report.trigger) ?? match;
    return millis(match.time) > millis(trigger.time) ? "later" : "earlier";
  }

  /** Hides the first rows, if they lead on only through threads' waits and a pause follows. */
  foldAwaitedLongBefore() {
    /** @param {ChainEvent} event */
    const isWait = (event) => event.thread !== undefined && event.kind === "receive";
    const waits = new Set(this.report.events.filter(isWait).map(({ id }) => id));
    const early = new Set();
    for (const [at, { events }] of this.rows.entries()) {
      const last = events[1] ?? events[0];
      const next = this.rows[at + 1]?.events[0];
      if (!next || events.some((event) => this.part(event))) {
        return;
      }
      early.add(events[0].id).add(last.id);
      if (
        isWait(last) &&
        millis(next.time) - millis(last.time) > LONG_BEFORE_MS &&
        this.report.links.every(
          ({ from, to }) => !early.has(from) || early.has(to) || waits.has(from),
        )
      ) {
        hide(this.rows.slice(0, at + 1));
      }
    }
  }

  /** Hides the middle of each loop: rows whose like is both earlier and later in the chain. */
  foldLoops() {
    /** @param {Row} row */
    const deed = (row) => row.events.map((event) => `${laneOf(event)} ${what(event)}`).join();
    const deeds = this.rows.map(deed);
    const last = new Map(deeds.map((it, at) => [it, at]));
    const first = new Map([...deeds.entries()].reverse().map(([at, it]) => [it, at]));
    let start = 0;
    this.rows.forEach((row, at) => {
      const ends = [first, last].some((places) => places.get(deeds[at] ?? "") === at);
      if (ends || row.events.some((event) => this.part(event))) {
        hide(this.rows.slice(start, at));
        start = at + 1;
      }
    });
  }

  /** In a long chain, hides the stretches that are far from its ends and from its verdict. */
  foldStretches() {
    if (this.rows.filter((row) => !row.hidden).length <= ROWS_UNFOLDED) {
      return;
    }
    const first = this.rows.findIndex((row) => !row.hidden);
    const landmarks = this.rows.flatMap((row, at) =>
      at === first || row.events.some((event) => this.part(event)) ? [at] : [],
    );
    landmarks.push(this.rows.length - 1);
    landmarks.reduce((previous, landmark) => {
      hide(this.rows.slice(previous + CONTEXT_ROWS, Math.max(0, landmark - CONTEXT_ROWS)));
      return landmark;
    });
  }
}

/** @param {Row[]} stretch */
function hide(stretch) {
  for (const row of stretch) {
    row.hidden ||= stretch.length >= FOLD_LEAST;
  }
}
