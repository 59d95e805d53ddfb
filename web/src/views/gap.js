import { get } from "../api.js";
import { badge, facts, html, note, part, section, table } from "../dom.js";
import { count, duration, millis, plural, utc, values } from "../format.js";
import { allGaps, incidents, KEY_RANGES, lateMark, leftBadge, leftCounter } from "../gaps.js";
import { spanOf } from "../spans.js";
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
      /** @type {[Gap, Gap[], import("../spans.js").CheckedTimes]} */
      const [gap, all, times] = await Promise.all([
        get(`gaps/${id}`, { chains: "false" }),
        allGaps(status),
        get("coverage"),
      ]);
      const incident = gap.incident ?? gap.id;
      const others = all.filter((it) => (it.incident ?? it.id) === incident && it.id !== gap.id);
      const whole = incidents(all);
      const own = whole.find((it) => (it.incident ?? it.id) === incident);
      page.update({ gap, others, left: own && leftCounter(whole, times.left)(own) });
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

/** An incident may have hundreds of parts. @param {Gap[]} parts */
function drawByRule(parts) {
  const named = parts.flatMap((part) => part.rules.map((rule) => ({ rule, span: spanOf(part) })));
  const time = (/** @type {number} */ at) =>
    at === Infinity
      ? "still open"
      : html("time", {}, utc(new Date(at).toISOString(), parts[0]?.wallClocksAheadMs));
  const rows = [...Map.groupBy(named, ({ rule }) => rule)]
    .toSorted(([a], [b]) => a.localeCompare(b))
    .map(([rule, own]) => [
      rule,
      time(own.reduce((least, { span }) => Math.min(least, span[0]), Infinity)),
      time(own.reduce((most, { span }) => Math.max(most, span[1]), 0)),
      count(own.length),
    ]);
  return table(["Rule", "From (UTC)", "To (UTC)", "#Parts"], rows);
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

/** @param {{gap: Gap, others: Gap[], left: import("../gaps.js").Left | undefined}} incident */
function draw({ gap, others, left }) {
  const [whole = gap] = incidents([gap, ...others]);
  const suspects = whole.suspects ?? [];
  return [
    html("h1", {}, badge(whole.to ? "Gap" : "Open gap", "doubt"), leftBadge(left), gap.reason),
    others.length > 0 &&
      section("The whole incident", facts(extent(whole)), drawByRule([gap, ...others])),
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
