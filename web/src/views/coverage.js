import { get } from "../api.js";
import { badge, holder, html, note, part, patch, section, show, svg, table } from "../dom.js";
import { clipped, count, duration, idleness, millis, plural, utc } from "../format.js";
import { allGaps, incidents, isCheckedLate, lateMark, leftCounter } from "../gaps.js";
import { between, common, installed, spanOf } from "../spans.js";

/** @typedef {import("../spans.js").CheckedTimes} CheckedTimes */

const SPANS = {
  "5 min": 300_000,
  "10 min": 600_000,
  "1 h": 3_600_000,
  "24 h": 86_400_000,
  "30 days": 2_592_000_000,
};
const TONES = ["late", "late-in-part", "gap", "suspected"];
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
      /** @type {[Gap[], CheckedTimes]} */
      const [all, times] = await Promise.all([allGaps(status), get("coverage")]).catch(
        (failure) => {
          // Without the gaps, the chart would show as checked what may not be.
          show(chart, []);
          throw failure;
        },
      );
      const sorted = all.sort(
        (a, b) => Number(!b.to) - Number(!a.to) || millis(b.from) - millis(a.from),
      );
      const start = millis(status.now) - span;
      const isInSpan = (/** @type {Gap} */ gap) => !gap.to || millis(gap.to) > start;
      patch(chart, [
        timeline(
          status,
          times,
          sorted.filter(isInSpan),
          Math.min(span, age(status, times, sorted)),
          chart.clientWidth,
        ),
        idleness(status) === "Switched off" && note("Checking is switched off."),
        ...removals(status, times, start).map((text) => note(text)),
        status.deletedThrough &&
          note(`Reports or gaps up to ${utc(status.deletedThrough)} UTC have been deleted.`),
      ]);
      const shownFrom = (/** @type {Incident} */ { head }) =>
        millis(head.from) + (head.wallClocksAheadMs ?? 0);
      const whole = incidents(sorted).sort(
        (a, b) => Number(!b.to) - Number(!a.to) || shownFrom(b) - shownFrom(a),
      );
      const leftBy = leftCounter(whole, times.left);
      const shown = whole
        .filter(isInSpan)
        .map((it, at) => ({ ...it, left: at < GAPS_LISTED ? leftBy(it) : undefined }));
      const rows = {
        shown,
        earlier: whole.length - shown.length,
        none: noGaps(status, times, start),
      };
      const latest = JSON.stringify(rows);
      held.offer(listed && listed !== latest ? "what has changed" : "", () => {
        list.update(rows);
        listed = latest;
      });
    },
  };
}

/** A sentence for each time in which rules were removed. @param {Status} status @param {CheckedTimes} times @param {number} start */
function removals(status, times, start) {
  /** @type {Map<string, string[]>} */
  const byTime = new Map();
  for (const rule of status.rules) {
    for (const [from, to] of between(installed(rule, times)).filter(([, end]) => end > start)) {
      const time = `For ${duration(to - from)} from ${utc(new Date(from).toISOString())} UTC`;
      byTime.set(time, [...(byTime.get(time) ?? []), rule.name]);
    }
  }
  return [...byTime].map(
    ([time, names]) =>
      `${time}, ${names.length > 1 ? `${plural(names.length, "rule")} were` : `${names[0]} was`} not installed, and so not checked.`,
  );
}

/** What it means that no gap is listed. @param {Status} status @param {CheckedTimes} times @param {number} start */
function noGaps(status, times, start) {
  const idle = idleness(status);
  if (idle) {
    return `${idle}, so nothing is being checked.`;
  }
  if (removals(status, times, start).length > 0) {
    return "Nothing was left unchecked while its rule was installed.";
  }
  return status.deletedThrough && millis(status.deletedThrough) > start
    ? "Nothing was left unchecked between the latest deletion and the line above."
    : "Nothing in this time, up to the line above, was left unchecked.";
}

/** How far back there is anything to show. @param {Status} status @param {CheckedTimes} times @param {Gap[]} gaps */
function age(status, times, gaps) {
  const starts = [
    ...status.rules.flatMap((rule) => installed(rule, times).map(([from]) => from)),
    ...gaps.map((gap) => millis(gap.from)),
  ];
  return starts.reduce((most, start) => Math.max(most, millis(status.now) - start), 10_000);
}

/** @param {Gap} gap */
function toneOf(gap) {
  if (gap.suspects) {
    return "suspected";
  }
  const left = Object.values(gap.checkedLate ?? {});
  return isCheckedLate(gap)
    ? "late"
    : left.length > 0 && !left.some(Boolean)
      ? "late-in-part"
      : "gap";
}

function legend() {
  const keys = {
    checked: "Checked",
    gap: "Gap: some triggers unchecked",
    suspected: "Gap with suspects",
    late: "Gap that was checked late",
    "late-in-part": "The same, in some or all of its key ranges",
    pending: "Not checked: no application, no rule, not yet, or deleted",
  };
  return html(
    "div",
    { class: "legend" },
    ...Object.entries(keys).map(([tone, text]) => html("span", { class: tone }, text)),
  );
}

/** @param {Status} status @param {CheckedTimes} times @param {Gap[]} gaps @param {number} span @param {number} width */
function timeline(status, times, gaps, span, width) {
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

  const rows = status.rules.flatMap((rule, at) => {
    const { name, deletedThrough } = rule;
    const y = (at + 1) * ROW_HEIGHT;
    const lives = installed(rule, times);
    // `causeline web` also serves this page for a cluster that keeps one time for all rules.
    const deletion = status.formats.ledger < 4 ? status.deletedThrough : deletedThrough;
    const deleted = deletion ? millis(deletion) : 0;
    /** Thousands of gaps fall on the same pixels. @type {Map<string, Gap>} */
    const distinct = new Map();
    for (const gap of gaps.filter((it) => it.rules.includes(name))) {
      distinct.set(
        `${Math.round(x(millis(gap.from)))} ${Math.round(x(gap.to ? millis(gap.to) : now))} ${toneOf(gap)}`,
        gap,
      );
    }
    const worstLast = [...distinct.values()].sort(
      (a, b) => TONES.indexOf(toneOf(a)) - TONES.indexOf(toneOf(b)),
    );
    // The table has the same links for the keyboard.
    const gapBars = worstLast.map((gap) =>
      svg(
        "a",
        { href: `#/gaps/${gap.id}`, tabindex: -1 },
        svg("title", {}, gap.reason),
        bar(toneOf(gap), millis(gap.from), gap.to ? millis(gap.to) : now, y),
      ),
    );
    // A node that is switched off has a gap, which is drawn over this.
    const checked = common(
      common(lives, [[Math.max(deleted, now - span), through]]),
      times.running.map(spanOf),
    );
    const label = svg("text", { y: y + 13 }, clipped(name, Math.floor(left / 7.2)));
    return [
      label,
      bar("pending", lives[0]?.[0] ?? now, now, y),
      ...checked.map(([from, to]) => bar("checked", from, to, y)),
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

/** The rules whose triggers the fault left unchecked outside its own time. @param {Incident} incident */
function widerReach({ head, parts, from, to }) {
  const [first, last] = spanOf(head);
  const wider = parts.filter((gap) => spanOf(gap)[0] < first || spanOf(gap)[1] > last);
  const rules = rulesText([...new Set(wider.flatMap((gap) => gap.rules))]);
  const length = to ? `for ${duration(millis(to) - millis(from))} ` : "";
  return wider.length > 0 && note(`Also some triggers of ${rules}, ${length}from ${utc(from)}.`);
}

/** @param {string[]} names */
function rulesText(names) {
  return names.length > 3 ? plural(names.length, "rule") : names.join(", ");
}

/** @param {{shown: (Incident & {left: import("../gaps.js").Left | undefined})[], earlier: number, none: string}} list */
function drawGaps({ shown: gaps, earlier, none }) {
  const others = earlier > 0 && note(`${plural(earlier, "gap")} ended before this time.`);
  if (gaps.length === 0) {
    return [section("No gaps", note(none), others)];
  }
  const rows = gaps
    .slice(0, GAPS_LISTED)
    .map((gap) => [
      html("time", {}, utc(gap.head.from, gap.head.wallClocksAheadMs)),
      gap.to && gap.head.to
        ? duration(millis(gap.head.to) - millis(gap.head.from))
        : badge("open", "doubt"),
      html(
        "div",
        {},
        lateMark(gap.parts, gap.left),
        html("a", { href: `#/gaps/${gap.id}` }, gap.reason),
        widerReach(gap),
      ),
      rulesText(gap.rules),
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
