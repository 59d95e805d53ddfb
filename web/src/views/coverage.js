import { badge, holder, html, note, part, patch, section, show, svg, table } from "../dom.js";
import { clipped, count, duration, idleness, millis, plural, utc } from "../format.js";
import { allGaps, incidents } from "../gaps.js";

const SPANS = {
  "5 min": 300_000,
  "10 min": 600_000,
  "1 h": 3_600_000,
  "24 h": 86_400_000,
  "30 days": 2_592_000_000,
};
const GAPS_LISTED = 200;
const NAME_WIDTH_MOST = 190;
const TICK_WIDTH = 130;
const ROW_HEIGHT = 24;
const TICKS_MOST = 5;

/** What has been checked over time, for each rule, and the gaps in it.
 * @param {string} [label] a key of SPANS @returns {View} */
export function coverageView(label = "10 min") {
  const span = Object.entries(SPANS).find(([name]) => name === label)?.[1] ?? SPANS["10 min"];
  /** @type {string | undefined} */
  let listed;
  const chart = html("div", { class: "timeline" });
  const list = part(drawGaps);
  const held = holder(list.element);
  const choice = html(
    "select",
    { "aria-label": "Time shown", change: choose },
    ...Object.entries(SPANS).map(([value, length]) =>
      html("option", { value, selected: length === span ? "" : undefined }, `Last ${value}`),
    ),
  );

  function choose() {
    location.hash = `#/coverage?${new URLSearchParams({ span: choice.value })}`;
  }

  return {
    title: "Coverage",
    element: html(
      "div",
      {},
      section("What has been checked", choice, chart, legend()),
      held.button,
      list.element,
    ),
    async refresh(status) {
      const all = await allGaps(status).catch((failure) => {
        // Without the gaps, the chart would show as checked what may not be.
        show(chart, []);
        throw failure;
      });
      const sorted = all.sort(
        (a, b) => Number(!b.to) - Number(!a.to) || millis(b.from) - millis(a.from),
      );
      const start = millis(status.now) - span;
      const isInSpan = (/** @type {Gap} */ gap) => !gap.to || millis(gap.to) > start;
      patch(chart, [
        timeline(
          status,
          sorted.filter(isInSpan),
          Math.min(span, age(status, sorted)),
          chart.clientWidth,
        ),
        idleness(status) === "Switched off" && note("Checking is switched off."),
        status.deletedThrough &&
          note(`Reports or gaps up to ${utc(status.deletedThrough)} UTC have been deleted.`),
      ]);
      const whole = incidents(sorted);
      const shown = whole.filter(isInSpan);
      const rows = { shown, earlier: whole.length - shown.length, none: noGaps(status, start) };
      const latest = JSON.stringify(rows);
      held.offer(listed && listed !== latest ? "what has changed" : "", () => {
        list.update(rows);
        listed = latest;
      });
    },
  };
}

/** What it means that no gap is listed. @param {Status} status @param {number} start */
function noGaps(status, start) {
  const idle = idleness(status);
  if (idle) {
    return `${idle}, so nothing is being checked.`;
  }
  return status.deletedThrough && millis(status.deletedThrough) > start
    ? "Nothing was left unchecked between the latest deletion and the line above."
    : "Nothing in this time, up to the line above, was left unchecked.";
}

/** How far back there is anything to show. @param {Status} status @param {Gap[]} gaps */
function age(status, gaps) {
  const starts = [...status.rules.map((rule) => rule.since), ...gaps.map((gap) => gap.from)];
  return starts.reduce((most, start) => Math.max(most, millis(status.now) - millis(start)), 10_000);
}

function legend() {
  const keys = {
    checked: "Checked",
    gap: "Gap: some triggers unchecked",
    suspected: "Gap with suspects",
    pending: "Not checked yet, or deleted",
  };
  return html(
    "div",
    { class: "legend" },
    ...Object.entries(keys).map(([tone, text]) => html("span", { class: tone }, text)),
  );
}

/** @param {Status} status @param {Gap[]} gaps @param {number} span @param {number} width */
function timeline(status, gaps, span, width) {
  if (status.rules.length === 0) {
    return note("No rules are installed, so nothing is checked.");
  }
  const now = millis(status.now);
  const right = width - 8;
  const left = Math.min(NAME_WIDTH_MOST, width * 0.35);
  /** @param {number} time */
  const x = (time) =>
    Math.max(left, Math.min(right, right - ((now - time) / span) * (right - left)));
  /** @param {string} tone @param {number} from @param {number} to @param {number} y */
  const bar = (tone, from, to, y) =>
    svg("rect", {
      class: tone,
      x: x(from),
      y,
      width: Math.max(tone === "checked" ? 0 : 3, x(to) - x(from)),
      height: ROW_HEIGHT - 6,
    });
  const through = status.checkedThrough ? millis(status.checkedThrough) : 0;

  // With no node to tell of it, no gap says since when the fleet has been off.
  const fleetOff = status.off.some(({ scope }) => scope === "fleet");

  const rows = status.rules.flatMap(({ name, since, deletedThrough }, at) => {
    const y = (at + 1) * ROW_HEIGHT;
    const start = millis(since);
    // `causeline web` also serves this page for a cluster that keeps one time for all rules.
    const deletion = status.formats.ledger < 4 ? status.deletedThrough : deletedThrough;
    const deleted = deletion ? millis(deletion) : 0;
    /** Thousands of gaps fall on the same pixels. @type {Map<string, Gap>} */
    const distinct = new Map();
    for (const gap of gaps.filter((it) => it.rules.includes(name))) {
      distinct.set(
        `${Math.round(x(millis(gap.from)))} ${Math.round(x(gap.to ? millis(gap.to) : now))} ${!gap.suspects}`,
        gap,
      );
    }
    const suspectedLast = [...distinct.values()].sort(
      (a, b) => Number(!b.suspects) - Number(!a.suspects),
    );
    // The table has the same links for the keyboard.
    const gapBars = suspectedLast.map((gap) =>
      svg(
        "a",
        { href: `#/gaps/${gap.id}`, tabindex: -1 },
        svg("title", {}, gap.reason),
        bar(gap.suspects ? "suspected" : "gap", millis(gap.from), gap.to ? millis(gap.to) : now, y),
      ),
    );
    const label = svg("text", { y: y + 13 }, clipped(name, Math.floor(left / 7.2)));
    return [
      label,
      bar("pending", start, now, y),
      !fleetOff && bar("checked", Math.max(start, deleted), through, y),
      ...gapBars,
    ];
  });

  const bottom = (status.rules.length + 1) * ROW_HEIGHT;
  const steps = Math.max(1, Math.min(TICKS_MOST, Math.floor((right - left) / TICK_WIDTH)));
  const ticks = Array.from({ length: steps + 1 }, (_, at) => {
    const time = now - (span * at) / steps;
    const text = utc(new Date(time).toISOString()).slice(span < SPANS["24 h"] ? 11 : 5);
    return svg(
      "text",
      { class: "tick", x: x(time), y: bottom + 12, "text-anchor": at ? "middle" : "end" },
      at ? text : `${text} UTC`,
    );
  });
  const marker = status.checkedThrough && [
    svg("line", { x1: x(through), x2: x(through), y1: 4, y2: bottom - 4 }),
    svg(
      "text",
      { x: x(through) - 6, y: 14, "text-anchor": "end" },
      `checked through ${utc(status.checkedThrough)}`,
    ),
  ];
  return svg("svg", { width, height: bottom + 20 }, ...rows, ...ticks, ...(marker || []));
}

/** @param {{shown: Gap[], earlier: number, none: string}} list */
function drawGaps({ shown: gaps, earlier, none }) {
  const others = earlier > 0 && note(`${plural(earlier, "gap")} ended before this time.`);
  if (gaps.length === 0) {
    return [section("No gaps", note(none), others)];
  }
  const rows = gaps
    .slice(0, GAPS_LISTED)
    .map((gap) => [
      html("time", {}, utc(gap.from)),
      gap.to ? duration(millis(gap.to) - millis(gap.from)) : badge("open", "doubt"),
      html("a", { href: `#/gaps/${gap.id}` }, gap.reason),
      gap.rules.length > 3 ? plural(gap.rules.length, "rule") : gap.rules.join(", "),
      count(gap.suspects?.length ?? 0),
    ]);
  return [
    section(
      plural(gaps.length, "gap"),
      table(["From (UTC)", "Length", "Why", "Rules", "#Suspects"], rows),
      gaps.length > rows.length &&
        note(`The latest ${rows.length} are shown; "causeline gaps" lists all.`),
      others,
    ),
  ];
}
