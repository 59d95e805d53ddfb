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
    const first = earliest(parts);
    const head = parts.find((gap) => gap.id === id) ?? first;
    const last = parts.reduce((one, other) => (spanOf(other)[1] > spanOf(one)[1] ? other : one));
    return {
      ...head,
      // As the command has it, even if that part is withdrawn.
      id: (all.find((gap) => gap.id === id) ?? earliest(all)).id,
      rules: [...new Set(parts.flatMap((gap) => gap.rules))],
      from: first.from,
      to: last.to,
      // What 0.8.0 has stored may list one under several parts.
      suspects: [
        ...new Map(all.flatMap((gap) => gap.suspects ?? []).map((it) => [it.id, it])).values(),
      ],
      head,
      parts,
    };
  });
}

/** @param {Gap[]} gaps */
function earliest(gaps) {
  return gaps.reduce((one, other) => (spanOf(other)[0] < spanOf(one)[0] ? other : one));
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

/** @typedef {{triggers: number, isShared: boolean, isWhole: boolean}} Left as `causeline gaps` has it */

/**
 * Gives a function that counts the triggers which an incident's parts name, and which were seen and
 * are left unchecked so far. It gives nothing if the counts of the incident's start are not kept.
 * @param {Incident[]} all @param {LeftTriggers} [left]
 */
export function leftCounter(all, left) {
  const cells = new Map(all.map((it) => [it.id, left ? cellsOf(it, left) : new Map()]));
  const owners = Map.groupBy(
    [...cells.values()].flatMap((own) => [...own.keys()]),
    (cell) => cell,
  );
  /** @param {Incident} incident @returns {Left | undefined} */
  return ({ id, parts, to }) => {
    const isKept = (/** @type {Gap} */ part) =>
      part.rules.every((name) => millis(part.from) > millis(left?.rules[name]?.after ?? ""));
    const own = [...(cells.get(id) ?? [])];
    return left && parts.every(isKept)
      ? {
          triggers: own.reduce((sum, [, triggers]) => sum + triggers, 0),
          isShared: own.some(([cell]) => (owners.get(cell)?.length ?? 0) > 1),
          isWhole: !!to && millis(to) < millis(left.through),
        }
      : undefined;
  };
}

/** By rule and second, the triggers that its parts name. @param {Incident} incident @param {LeftTriggers} left */
function cellsOf({ parts }, left) {
  /** @type {Map<string, number>} */
  const counted = new Map();
  for (const part of parts.filter(namesTriggers)) {
    const [from, end] = spanOf(part);
    for (const name of part.rules) {
      for (const [second, triggers] of Object.entries(left.rules[name]?.bySecond ?? {})) {
        if (Number(second) >= Math.floor(from / 1000) && Number(second) * 1000 <= end) {
          counted.set(`${name} ${second}`, triggers);
        }
      }
    }
  }
  return counted;
}

/** @param {Gap} part */
function namesTriggers(part) {
  const isOfSome = part.keys || part.listsKeys || part.keyRanges;
  return isOfSome && part.cause !== "behind" && !isCheckedLate({ ...part, suspects: [] });
}

/** @param {Left | undefined} left */
export function leftBadge(left) {
  const most = left?.isShared ? "at most " : "";
  return (
    !!left?.triggers &&
    badge(
      `${most}${plural(left.triggers, "trigger")} left${left.isWhole ? "" : " so far"}`,
      "doubt",
    )
  );
}

/**
 * What late checking has made of a gap, or of an incident's parts.
 * @param {Gap[]} gaps @param {Left} [counted]
 */
export function lateMark(gaps, counted) {
  const ranges = gaps.flatMap((gap) => Object.entries(gap.checkedLate ?? {}));
  // Parts overlap, so their own numbers cannot be added.
  const own = gaps.length === 1 ? ranges.reduce((sum, [, triggers]) => sum + triggers, 0) : 0;
  const isWhole = ranges.length >= (gaps[0]?.keyRanges?.length ?? KEY_RANGES);
  const left = leftBadge(counted?.triggers ? counted : { triggers: own, isShared: false, isWhole });
  const where = plural(new Set(ranges.map(([range]) => range)).size, "key range");
  const partly = gaps.every((gap) => gap.checkedLate)
    ? `Checked late in ${where}`
    : "Partly checked late";
  const words = gaps.every(isCheckedLate) ? "Checked late" : partly;
  return (
    (ranges.length > 0 || left) && html("span", {}, ranges.length > 0 && badge(words, "late"), left)
  );
}
