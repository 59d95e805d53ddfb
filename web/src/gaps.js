import { get } from "./api.js";
import { badge, html } from "./dom.js";
import { millis, plural } from "./format.js";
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
      // The feed keeps only the end of a gap whose class has come.
      if (gap.id.startsWith("unknown-class-") && gap.from === gap.to) {
        own.gaps.delete(gap.id);
      }
    }
    if (page.stalled) {
      // Only the overdue gap can be read, and it must be shown at once.
      break;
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
      position = page.next;
      more = page.more && !page.stalled;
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
 * The triggers that an incident's parts name, which were seen and are left unchecked, each once.
 * Undefined if not all of that time has been counted.
 * @param {Incident} incident @param {LeftTriggers} [left]
 */
export function triggersLeft({ parts, to }, left) {
  if (!left || (to && millis(to) >= millis(left.through))) {
    return undefined;
  }
  /** @type {Map<string, number>} */
  const counted = new Map();
  for (const part of parts) {
    const [from, end] = spanOf(part);
    const namesTriggers = (part.keys || part.keyRanges) && part.cause !== "behind";
    const stands = namesTriggers && !isCheckedLate({ ...part, suspects: [] });
    for (const name of part.rules) {
      const rule = left.rules[name];
      if (!rule || from <= millis(rule.after)) {
        return undefined;
      }
      for (const [second, triggers] of Object.entries(stands ? rule.bySecond : {})) {
        if (Number(second) >= Math.floor(from / 1000) && Number(second) * 1000 <= end) {
          counted.set(`${name} ${second}`, triggers);
        }
      }
    }
  }
  return [...counted.values()].reduce((sum, triggers) => sum + triggers, 0);
}

/**
 * What late checking has made of a gap, or of an incident's parts.
 * @param {Gap[]} gaps @param {number} [counted] as `triggersLeft` gives it
 */
export function lateMark(gaps, counted) {
  const ranges = gaps.flatMap((gap) => Object.entries(gap.checkedLate ?? {}));
  // Parts overlap, so their own numbers cannot be added.
  const own = gaps.length === 1 ? ranges.reduce((sum, [, triggers]) => sum + triggers, 0) : 0;
  const left = counted ?? own;
  const where = plural(new Set(ranges.map(([range]) => range)).size, "key range");
  const partly = gaps.every((gap) => gap.checkedLate)
    ? `Checked late in ${where}`
    : "Partly checked late";
  const words = gaps.every(isCheckedLate) ? "Checked late" : partly;
  return (
    (ranges.length > 0 || left > 0) &&
    html(
      "span",
      {},
      ranges.length > 0 && badge(words, "late"),
      left > 0 && badge(`${plural(left, "trigger")} left`, "doubt"),
    )
  );
}
