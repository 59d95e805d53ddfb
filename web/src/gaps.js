import { get } from "./api.js";
import { millis } from "./format.js";

/** @type {Map<string, Gap>} */
const gaps = new Map();
let position = 0;

/** Every gap that this page has read, without its keys or its suspects' chains. */
export const feed = {
  all: () => [...gaps.values()],
  async catchUp() {
    for (let more = true; more; ) {
      /** @type {GapPage} */
      const page = await get("gaps", {
        after: String(position),
        limit: "500",
        chains: "false",
        keys: "false",
      });
      for (const { gap } of page.changes) {
        gaps.set(gap.id, gap);
      }
      ({ next: position, more } = page);
    }
  },
};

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
