import { get } from "../api.js";
import { badge, facts, html, note, part, section, table } from "../dom.js";
import { count, duration, millis, plural, utc, values } from "../format.js";
import { allGaps, incidents, KEY_RANGES, lateMark } from "../gaps.js";
import { reportTable } from "./reports.js";

const KEYS_LISTED = 100;
const PARTS_LISTED = 200;

/** @param {string} id @returns {View} */
export function gapView(id) {
  const page = part(draw);
  return {
    title: "Gap",
    element: page.element,
    async refresh(status) {
      /** @type {[Gap, Gap[]]} */
      const [gap, all] = await Promise.all([
        get(`gaps/${id}`, { chains: "false" }),
        allGaps(status),
      ]);
      const incident = gap.incident ?? gap.id;
      const others = all.filter((it) => (it.incident ?? it.id) === incident && it.id !== gap.id);
      page.update({ gap, others });
    },
  };
}

/** @param {Values[]} keys */
function listed(keys) {
  const shown = keys.slice(0, KEYS_LISTED).map((key) => `(${values(key)})`);
  const rest = keys.length - shown.length;
  return `${shown.join(", ")}${rest > 0 ? ` and ${count(rest)} more, which "causeline gaps ID --json" lists` : ""}`;
}

/** @param {Gap} gap */
function length({ from, to }) {
  return to ? duration(millis(to) - millis(from)) : "open";
}

/** @param {Gap} gap */
function extent(gap) {
  return {
    Rules: gap.rules.join(", "),
    From: gap.from,
    To: gap.to ?? "still open",
    Length: gap.to && length(gap),
  };
}

/** @param {Gap[]} others */
function drawOthers(others) {
  const rows = others
    .slice(0, PARTS_LISTED)
    .map((gap) => [
      html("time", {}, utc(gap.from, gap.wallClocksAheadMs)),
      length(gap),
      gap.rules.join(", "),
      html("div", {}, lateMark([gap]), html("a", { href: `#/gaps/${gap.id}` }, gap.reason)),
    ]);
  return section(
    `${plural(others.length, "more part")} of the same incident`,
    table(["From (UTC)", "Length", "Rules", "Why"], rows),
    others.length > rows.length &&
      note(`The first ${rows.length} are shown; "causeline gaps --json" lists all.`),
  );
}

/** @param {{gap: Gap, others: Gap[]}} incident */
function draw({ gap, others }) {
  const suspects = [gap, ...others].flatMap((it) => it.suspects ?? []);
  const [whole = gap] = incidents([gap, ...others]);
  return [
    html("h1", {}, badge(whole.to ? "Gap" : "Open gap", "doubt"), gap.reason),
    others.length > 0 && section("The whole incident", facts(extent(whole))),
    section(
      others.length > 0 ? "Triggers left unchecked by this part" : "Triggers left unchecked",
      facts({
        ...extent(gap),
        Nodes: gap.nodes?.join(", ") ?? (gap.beforeJoining ? "those that had not joined" : "all"),
        Keys: gap.keys ? listed(gap.keys) : gap.keyRanges ? "" : "all",
        "Key ranges": gap.keyRanges?.join(", "),
        "Checked late":
          gap.checkedLate && checkedLate(gap.checkedLate, gap.keyRanges?.length ?? KEY_RANGES),
        Id: html("code", {}, gap.id),
      }),
    ),
    section(
      plural(suspects.length, "suspect"),
      note(
        "A suspect looks like a violation, but what was lost could clear it. A gap may also hide violations that leave no suspect.",
      ),
      suspects.length > 0 && reportTable(suspects, (suspect) => `#/suspects/${suspect.id}`),
    ),
    others.length > 0 && drawOthers(others),
  ];
}

/**
 * @param {Record<string, number>} byRange
 * @param {number} ranges
 */
function checkedLate(byRange, ranges) {
  const counts = Object.values(byRange);
  const unchecked = counts.reduce((sum, count) => sum + count, 0);
  return `In ${counts.length} of ${ranges} key ranges, which left ${plural(unchecked, "trigger")} unchecked`;
}
