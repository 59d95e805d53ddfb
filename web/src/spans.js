import { millis } from "./format.js";

/** @typedef {[from: number, to: number]} Span in milliseconds */
/** @typedef {{from: string, to?: string | null}} Times */
/** @typedef {{running: Times[], removed: Record<string, Times[]>, left?: LeftTriggers}} CheckedTimes of GET /coverage */

/** @param {Times} times @returns {Span} */
export function spanOf({ from, to }) {
  return [millis(from), to ? millis(to) : Infinity];
}

/** The time that two lists of spans have in common. @param {Span[]} some @param {Span[]} others */
export function common(some, others) {
  return some
    .flatMap(([from, to]) =>
      others.map((it) => /** @type {Span} */ ([Math.max(from, it[0]), Math.min(to, it[1])])),
    )
    .filter(([from, to]) => from < to);
}

/** When a rule of this name has been installed, earliest first. @param {RuleStatus} rule @param {CheckedTimes} times */
export function installed({ name, since }, { removed }) {
  const earlier = Object.hasOwn(removed, name) ? (removed[name] ?? []) : [];
  return [...earlier, { from: since }].map(spanOf);
}

/** The times between some spans, which are in order. @param {Span[]} spans @returns {Span[]} */
export function between(spans) {
  return spans
    .map(([, to], at) => /** @type {Span} */ ([to, spans[at + 1]?.[0] ?? to]))
    .filter(([from, to]) => from < to);
}
