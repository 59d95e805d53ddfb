// Draws kinds of actor in columns, by how many hops they are from where messages enter.

import { button, svg } from "../dom.js";
import { clipped, count } from "../format.js";

export const KINDS_MOST = 60;
const [WIDTH, HEIGHT, COLUMN, ROW, MARGIN] = [160, 28, 250, 56, 30];

/** @typedef {{x: number, y: number}} Place */

/** @param {MapEdge[]} edges @returns {Map<string, Place>} */
function place(edges) {
  const kinds = [...new Set(edges.flatMap((it) => [it.from, it.to]))].slice(0, KINDS_MOST);
  const isEntrance = (/** @type {string} */ kind) =>
    /^\((?!unknown|stream)/.test(kind) && edges.some((it) => it.from === kind);
  /** @type {Map<string, number>} */
  const columns = new Map(kinds.filter(isEntrance).map((kind) => [kind, 0]));
  // A map's iterator also gives what is added meanwhile, which makes this a breadth-first walk.
  for (const first of kinds.toSorted((a, b) => Number(a[0] === "(") - Number(b[0] === "("))) {
    for (const [kind, column] of columns) {
      for (const { from, to } of edges) {
        if (from === kind && kinds.includes(to) && !columns.has(to)) {
          columns.set(to, column + 1);
        }
      }
    }
    columns.set(first, columns.get(first) ?? 0);
  }
  const byColumn = Map.groupBy(columns.keys(), (kind) => columns.get(kind) ?? 0);
  const tallest = Math.max(...[...byColumn.values()].map((it) => it.length));
  return new Map(
    [...byColumn].flatMap(([column, own]) =>
      own.map((kind, row) => [
        kind,
        { x: MARGIN + column * COLUMN, y: MARGIN + (row + (tallest - own.length) / 2) * ROW },
      ]),
    ),
  );
}

/** Arrows to the right run a little above those that come back. @param {Place} from @param {Place} to */
function curve(from, to) {
  const side = Math.sign(to.x - from.x);
  const level = HEIGHT / 2 - 5 * (side || Math.sign(to.y - from.y));
  const [x1, x2] = [from.x + (side < 0 ? 0 : WIDTH), to.x + (side > 0 ? 0 : WIDTH)];
  const [y1, y2] = from === to ? [from.y + 6, from.y + 22] : [from.y + level, to.y + level];
  const [out, back] = side === 0 ? [30, 30] : [45 * side, -45 * side];
  const lift = Math.abs(to.x - from.x) > COLUMN ? -side * ROW * 0.7 : 0;
  return `M${x1},${y1} C${x1 + out},${y1 + lift} ${x2 + back},${y2 + lift} ${x2},${y2}`;
}

/** @param {MapEdge[]} edges @param {string} chosen @param {(kind: string) => void} choose */
export function drawGraph(edges, chosen, choose) {
  const places = place(edges);
  const most = Math.max(...edges.map((it) => it.count));
  const pairs = Map.groupBy(edges, (it) => JSON.stringify([it.from, it.to]));
  const arrows = [...pairs.values()].map((own) => {
    const [from, to] = [places.get(own[0]?.from ?? ""), places.get(own[0]?.to ?? "")];
    const sum = own.reduce((total, it) => total + it.count, 0);
    const isChosen = own.some((it) => it.from === chosen || it.to === chosen);
    return (
      from &&
      to &&
      svg(
        "path",
        {
          d: curve(from, to),
          class: isChosen ? "way chosen" : "way",
          "stroke-width": 1 + 2.5 * Math.sqrt(Math.min(1, sum / most)),
          "marker-end": "url(#way-head)",
        },
        svg("title", {}, own.map((it) => `${it.message} ${count(it.count)}`).join(", ")),
      )
    );
  });
  const boxes = [...places].map(([kind, { x, y }]) =>
    svg(
      "g",
      {
        ...button(() => choose(kind === chosen ? "" : kind)),
        class: kind.startsWith("(") ? "kind other" : "kind",
        "aria-pressed": String(kind === chosen),
      },
      svg("title", {}, kind),
      svg("rect", { x, y, width: WIDTH, height: HEIGHT, rx: 6 }),
      svg("text", { x: x + WIDTH / 2, y: y + HEIGHT / 2 }, clipped(kind, 24)),
    ),
  );
  const head = svg(
    "marker",
    {
      id: "way-head",
      refX: 8,
      refY: 4,
      orient: "auto",
      markerUnits: "userSpaceOnUse",
      overflow: "visible",
    },
    svg("path", { d: "M0,0 L8,4 L0,8 z" }),
  );
  const all = [...places.values()];
  const width = Math.max(...all.map((it) => it.x)) + WIDTH + MARGIN;
  const height = Math.max(...all.map((it) => it.y)) + HEIGHT + MARGIN;
  return svg("svg", { width, height }, head, ...arrows, ...boxes);
}
