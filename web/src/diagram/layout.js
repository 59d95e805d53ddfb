import { millis, who } from "../format.js";

const ROWS_UNFOLDED = 30;
const CONTEXT_ROWS = 3;
const FOLD_LEAST = 4;

/**
 * One line of a diagram: an event, or a send together with its receive.
 * @typedef {{events: [ChainEvent] | [ChainEvent, ChainEvent], hidden: boolean}} Row
 */

/** Threads of one name on two nodes are two lanes. @param {ChainEvent} event */
export function laneOf(event) {
  return event.actor ?? `${who(event)} on ${event.node}`;
}

/** What a chain's links say, and the order in which to draw its events. */
export class Layout {
  /** @param {Violation} report */
  constructor(report) {
    this.report = report;
    /** @type {Map<string, Link[]>} */
    this.into = new Map(report.events.map((event) => [event.id, []]));
    for (const link of report.links) {
      this.into.get(link.to)?.push(link);
    }
    this.triggerPast = this.pastOf(report.trigger);
    this.rows = this.arrange();
    /** Matches with no path to or from the trigger in this chain, which may omit some order. */
    this.unlinked = report.matches.filter(
      (id) => !this.triggerPast.has(id) && !this.pastOf(id).has(report.trigger),
    );
    this.fork = this.findFork();
    this.fold();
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

  /** @param {ChainEvent} event @returns {"trigger" | "match" | undefined} */
  part(event) {
    if (event.id === this.report.trigger) {
      return "trigger";
    }
    return this.report.matches.includes(event.id) ? "match" : undefined;
  }

  /** The last event that the trigger and an unlinked match both come from. */
  findFork() {
    const otherPast = this.pastOf(this.unlinked[0] ?? "");
    const events = this.rows.flatMap((row) => row.events);
    // A match that comes by way of the trigger's own actor, later on, follows it and is no fork.
    const [trigger, ...later] = events.slice(
      events.findIndex((it) => it.id === this.report.trigger),
    );
    if (later.some((event) => otherPast.has(event.id) && event.actor === trigger?.actor)) {
      return undefined;
    }
    return events.findLast((event) => this.triggerPast.has(event.id) && otherPast.has(event.id))
      ?.id;
  }

  /** In a long chain, hides the stretches that are far from its ends and from its verdict. */
  fold() {
    if (this.rows.length <= ROWS_UNFOLDED) {
      return;
    }
    const landmarks = this.rows.flatMap((row, at) =>
      at === 0 || row.events.some((event) => this.part(event) || event.id === this.fork)
        ? [at]
        : [],
    );
    landmarks.push(this.rows.length - 1);
    landmarks.reduce((previous, landmark) => {
      const stretch = this.rows.slice(
        previous + CONTEXT_ROWS,
        Math.max(0, landmark - CONTEXT_ROWS),
      );
      for (const row of stretch) {
        row.hidden = stretch.length >= FOLD_LEAST;
      }
      return landmark;
    });
  }
}
