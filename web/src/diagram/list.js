// A chain as a list, with its links drawn beside it as a history's branches are. However many
// actors it has, it needs no more width than the window has.

import { button, html, svg } from "../dom.js";
import {
  clippedInside,
  crossingPlace,
  lines,
  offsetText,
  plural,
  values,
  what,
  who,
} from "../format.js";

/** @typedef {import("./layout.js").Layout} Layout */
/** @typedef {import("./layout.js").Line} Line */
/** @typedef {import("./chain.js").Actions} Actions */

const LINE_LEAST = 16;
const LINE_MOST = 22;
const NODE_WIDTH = 20;
const COLUMN_WIDTH = 11;
const RAILS_WIDTH_MOST = 110;

/** Its lines move closer together if all then fit. @param {Layout} layout @param {number} room @param {Actions} actions */
export function drawList(layout, room, actions) {
  /** For each line, how many lines of text come before it. */
  const tops = [0];
  for (const line of layout.lines) {
    tops.push((tops.at(-1) ?? 0) + ("event" in line && hasSecondLine(line.event, layout) ? 2 : 1));
  }
  const fitting = Math.floor(room / (tops.at(-1) || 1));
  const height = fitting < LINE_LEAST ? LINE_MOST : Math.min(LINE_MOST, fitting);
  const { rails, width } = drawRails(layout, tops, height);
  const news = layout.newsOfFields();
  const drawn = layout.lines.map((line) => drawLine(line, layout, news, actions));
  const list = html("div", { class: "listed" }, rails, ...drawn);
  const longest = Math.max(...layout.lines.map((it) => ("event" in it ? who(it.event).length : 0)));
  list.style.cssText = `--rails: ${width}px; --row: ${height}px; --who: min(28%, ${longest + 1}ch)`;
  return list;
}

/** @param {Line} line @param {Layout} layout @param {(events: ChainEvent[]) => Values} news @param {Actions} actions */
function drawLine(line, layout, news, actions) {
  if ("missing" in line) {
    return html("div", { class: "missing", title: line.missing }, html("span", {}, line.missing));
  }
  if ("text" in line) {
    const first = line.folded[0]?.id ?? "";
    return html(
      "div",
      {
        class: "fold",
        title: "Show all events",
        "data-event": first,
        ...button(() => actions.open(first)),
      },
      html("span", {}, `⋯ ${line.text}`),
    );
  }
  return drawEvent(line, layout, news, actions);
}

/** It is for a part in the verdict, or a caveat, and then the line of code too. @param {ChainEvent} event @param {Layout} layout */
function hasSecondLine(event, layout) {
  return layout.parts(event).length > 0 || layout.caveat(event) !== "";
}

/**
 * @param {import("./layout.js").EventLine} line @param {Layout} layout
 * @param {(events: ChainEvent[]) => Values} news @param {Actions} actions
 */
function drawEvent({ event, folded }, layout, news, { selected, select, open }) {
  const marked = layout.parts(event).length > 0;
  const to = event.to ? ` → ${event.to.join(", ")}` : "";
  const receives = folded.filter((it) => layout.receives(it, event));
  const detail = crossingPlace([event, ...receives]) ?? values(news([event]));
  const step = event.kind === "receive" && event.step ? `in step ${event.step} ` : "";
  const hidden = folded.length - receives.length;
  const [role, source, caveat] = [layout.role(event), lines(event), layout.caveat(event)];
  const remarks = [
    role && html("span", { class: "badge" }, role),
    source && html("code", {}, source),
    caveat && html("i", {}, caveat),
  ];
  /** @param {Event} click */
  function openHere(click) {
    click.stopPropagation();
    open(event.id);
  }
  const more = { title: `${plural(hidden, "event")} folded here`, class: "more", click: openHere };
  return html(
    "div",
    {
      class: `row ${layout.tone(event)}${marked ? " marked" : ""}${event.id === selected ? " selected" : ""}`,
      title: [`${who(event)} ${what(event)}${to}`, `on ${event.node}`, role, source, caveat]
        .filter(Boolean)
        .join("\n"),
      "data-event": event.id,
      ...button(() => select(event.id)),
    },
    html(
      "div",
      {},
      html("small", {}, String(layout.number(event))),
      html("time", {}, offsetText(layout.offset(event))),
      html("span", { class: "who" }, who(event)),
      html(
        "span",
        { class: "what" },
        html("b", {}, what(event)),
        to,
        html("i", {}, ` ${step}${detail}`),
      ),
      ...(hasSecondLine(event, layout) ? [] : remarks),
      hidden > 0 && html("small", more, `+${hidden}`),
      html("small", { class: "node" }, clippedInside(event.node, NODE_WIDTH)),
    ),
    hasSecondLine(event, layout) && html("div", { class: "remarks" }, ...remarks),
  );
}

/**
 * An event keeps its column until its last link has ended, and the event there may take it over.
 * @param {Layout} layout @param {number[]} tops @param {number} lineHeight
 */
function drawRails(layout, tops, lineHeight) {
  const rows = new Map(
    layout.lines.flatMap((line, at) => ("event" in line ? [[line.event.id, at]] : [])),
  );
  const links = layout.links.filter(({ from, to }) => rows.has(from) && rows.has(to));
  const outOf = Map.groupBy(links, (link) => link.from);
  const into = Map.groupBy(links, (link) => link.to);
  /** @type {Map<string, number>} */
  const columns = new Map();
  /** For each column, the row through which it is taken. @type {number[]} */
  const taken = [];
  for (const [id, at] of rows) {
    const ending = (into.get(id) ?? [])
      .map(({ from }) => columns.get(from) ?? 0)
      .filter((column) => taken[column] === at);
    const free = taken.findIndex((through) => through < at);
    const column = ending.length > 0 ? Math.min(...ending) : free < 0 ? taken.length : free;
    columns.set(id, column);
    taken[column] = Math.max(at, ...(outOf.get(id) ?? []).map(({ to }) => rows.get(to) ?? at));
  }
  const step = Math.min(COLUMN_WIDTH, RAILS_WIDTH_MOST / taken.length);
  const x = (/** @type {string} */ id) => COLUMN_WIDTH + (columns.get(id) ?? 0) * step;
  const y = (/** @type {string} */ id) => ((tops[rows.get(id) ?? 0] ?? 0) + 0.5) * lineHeight;
  // Where lines overlap, that to the trigger is on top.
  links.sort((a, b) => Number(layout.triggerPast.has(a.to)) - Number(layout.triggerPast.has(b.to)));
  const paths = links.map(({ from, to, kind, via = [] }) =>
    svg("path", {
      class: `${via.some((id) => layout.leftOut.has(id)) ? "skips" : kind} ${layout.triggerPast.has(to) ? "past" : "other"}`,
      d: `M${x(from)} ${y(from)}V${y(to) - lineHeight / 2}Q${x(from)} ${y(to)} ${x(to)} ${y(to)}`,
    }),
  );
  const dots = [...rows.keys()].map((id) => {
    const event = layout.get(id);
    const r = layout.parts(event).length > 0 ? 5.5 : 3;
    return svg("circle", { class: layout.tone(event), cx: x(id), cy: y(id), r });
  });
  const width = Math.ceil(COLUMN_WIDTH + taken.length * step);
  const height = (tops.at(-1) ?? 0) * lineHeight;
  return {
    rails: svg("svg", { class: "rails", width, height, "aria-hidden": "true" }, ...paths, ...dots),
    width,
  };
}
