import { get } from "./api.js";
import { badge, html } from "./dom.js";
import { plural } from "./format.js";
import { spanOf } from "./spans.js";

export const KEY_RANGES = 60;

/** What has been read of one lineage's feed. */
const unread = () => ({
  /** @type {Map<string, Gap>} */
  gaps: new Map(),
  position: 0,
  lineage: "",
});
let known = unread();
let surplusSeen = "";

/** Every gap, without its keys or its suspects' chains. @param {Status} status @returns {Promise<Gap[]>} */
export async function allGaps(status) {
  // The feed does not tell of deletions, but the total does.
  const held = new Set([...known.gaps.values()].map((gap) => gap.incident ?? gap.id)).size;
  // Under a retention, each new gap can bring the same two numbers again.
  const surplus = `${held} ${status.gaps} ${[...known.gaps.keys()].at(-1)}`;
  if (held > status.gaps && surplusSeen !== surplus) {
    surplusSeen = surplus;
    known = unread();
  }
  const own = known;
  for (let more = true; more; ) {
    /** @type {GapPage} */
    const page = await get("gaps", feedAfter(own.position));
    if (own.lineage && own.lineage !== page.lineage) {
      known = unread();
      return allGaps(status);
    }
    for (const { gap } of page.changes) {
      own.gaps.set(gap.id, gap);
    }
    ({ next: own.position, lineage: own.lineage, more } = page);
  }
  return [...own.gaps.values()];
}

/** Gives a function that finds the gaps which list a key. It reads only what is new. @param {string} key */
export function gapsListing(key) {
  /** @type {Map<string, Gap>} */
  const gaps = new Map();
  let position = 0;
  return async () => {
    for (let more = true; more; ) {
      /** @type {GapPage} */
      const page = await get("gaps", { ...feedAfter(position), key });
      for (const { gap } of page.changes) {
        gaps.set(gap.id, gap);
      }
      ({ next: position, more } = page);
    }
    return [...gaps.values()];
  };
}

/** @param {number} position */
function feedAfter(position) {
  return { after: String(position), limit: "500", chains: "false", keys: "false" };
}

/** One fault's gaps as one, under the id and reason of the first. @param {Gap[]} gaps @returns {Incident[]} */
export function incidents(gaps) {
  return [...Map.groupBy(gaps, (gap) => gap.incident ?? gap.id)].map(([id, all]) => {
    const left = all.filter((gap) => !isWithdrawn(gap));
    const parts = left.length > 0 ? left : all.slice(0, 1);
    const head = /** @type {Gap} */ (parts.find((gap) => gap.id === id) ?? parts[0]);
    const first = parts.reduce((one, other) => (spanOf(other)[0] < spanOf(one)[0] ? other : one));
    const last = parts.reduce((one, other) => (spanOf(other)[1] > spanOf(one)[1] ? other : one));
    return {
      ...head,
      rules: [...new Set(parts.flatMap((gap) => gap.rules))],
      from: first.from,
      to: last.to,
      suspects: parts.flatMap((gap) => gap.suspects ?? []),
      head,
      parts,
    };
  });
}

/** Whether it said that reports may come late, and none did. @param {Gap} gap */
function isWithdrawn(gap) {
  return gap.cause === "behind" && gap.from === gap.to;
}

/** Whether nothing under the gap is still unchecked. @param {Gap} gap */
export function isCheckedLate({ checkedLate = {}, keyRanges, suspects }) {
  const done = Object.values(checkedLate).filter((left) => left === 0);
  return !suspects?.length && done.length >= (keyRanges?.length ?? KEY_RANGES);
}

/**
 * What late checking has made of some gaps. One that lists keys does not say which ranges they are
 * in, so it cannot be known to be done.
 * @param {Gap[]} gaps
 */
export function lateMark(gaps) {
  const ranges = gaps.flatMap((gap) => Object.entries(gap.checkedLate ?? {}));
  const left = ranges.reduce((sum, [, triggers]) => sum + triggers, 0);
  const where = plural(new Set(ranges.map(([range]) => range)).size, "key range");
  const partly = gaps.every((gap) => gap.checkedLate)
    ? `Checked late in ${where}`
    : "Partly checked late";
  const words = gaps.every(isCheckedLate) ? "Checked late" : partly;
  return (
    ranges.length > 0 &&
    html(
      "span",
      {},
      badge(words, "late"),
      // A part that says nothing may have any number left.
      left > 0 &&
        gaps.every((gap) => gap.checkedLate) &&
        badge(`${plural(left, "trigger")} left`, "doubt"),
    )
  );
}
