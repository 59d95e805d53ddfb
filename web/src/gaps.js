import { get } from "./api.js";
import { millis } from "./format.js";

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

/** One fault's gaps as one, under the id and reason of the first. @param {Gap[]} gaps @returns {Gap[]} */
export function incidents(gaps) {
  /** @type {Map<string, Gap>} */
  const merged = new Map();
  for (const gap of gaps) {
    const id = gap.incident ?? gap.id;
    const known = merged.get(id) ?? { ...gap, suspects: [] };
    merged.set(id, {
      ...(gap.id === id ? gap : known),
      rules: [...new Set([...known.rules, ...gap.rules])],
      from: millis(gap.from) < millis(known.from) ? gap.from : known.from,
      to: gap.to && known.to && (millis(gap.to) > millis(known.to) ? gap.to : known.to),
      suspects: [...(known.suspects ?? []), ...(gap.suspects ?? [])],
    });
  }
  return [...merged.values()];
}
