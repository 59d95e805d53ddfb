import { amendAddress } from "../address.js";
import { html, note, section, show, table, withCode } from "../dom.js";
import { count, duration, plural, utc } from "../format.js";
import { drawGraph, KINDS_MOST } from "./graph.js";
import { earlierStudy, field, queryForm, studyPart, tabs, trafficAddress } from "./study.js";

/** Who sends what to whom. @param {Record<string, string>} query of GET /map @returns {View} */
export function mapView(query) {
  /** A copied link shows the same time. @param {Mapped} map */
  function drawAndPin(map) {
    if (location.hash === address) {
      amendAddress({ from: map.from, to: map.to, since: "" });
    }
    return draw(map, query);
  }
  const address = location.hash;
  const study = studyPart("map", query, drawAndPin, undefined, earlierStudy());
  const form = queryForm(
    "",
    "Map",
    field("From the message", "message", "all", query.message),
    field("Since", "since", "10m", query.since),
  );
  return {
    title: "Map",
    element: html("div", {}, tabs(""), form, study.element),
    refresh: study.load,
  };
}

/** @param {Mapped} map @param {Record<string, string>} query */
function draw({ from, to, shareRead, flows, edges, notes }, query) {
  const graph = html("div", { class: "map" });
  const rows = html("div");
  /** @param {string} kind */
  function choose(kind) {
    const hadFocus = graph.contains(document.activeElement);
    const own = edges.filter((it) => !kind || it.from === kind || it.to === kind);
    show(graph, [drawGraph(edges, kind, choose)]);
    show(rows, [drawTable(own, query)]);
    if (hadFocus) {
      /** @type {SVGElement | null} */ (graph.querySelector('[aria-pressed="true"]'))?.focus();
    }
  }
  if (edges.length > 0) {
    choose("");
  }
  const kinds = new Set(edges.flatMap((it) => [it.from, it.to])).size;
  const what = flows ? `${plural(flows, "flow")} of ${query.message}` : "Messages";
  return [
    note(
      `${edges.length > 0 ? what : "No messages"} from ${utc(from)} to ${utc(to)} UTC.`,
      shareRead < 1 && ` The counts are estimated from ${(100 * shareRead).toFixed(1)}% of that.`,
    ),
    ...notes.map((text) => note(...withCode(text))),
    edges.length > 0 &&
      section(
        "Who sends what to whom",
        kinds > KINDS_MOST &&
          note(
            `The drawing has ${KINDS_MOST} of the ${count(kinds)} kinds, and the table has all.`,
          ),
        graph,
        rows,
      ),
  ];
}

/** @param {MapEdge[]} edges @param {Record<string, string>} query */
function drawTable(edges, query) {
  const length = (/** @type {number | undefined} */ micros) =>
    micros === undefined ? "" : duration(micros / 1000);
  const rows = edges.map(({ from, message, to, ...edge }) => [
    from,
    message.startsWith("(")
      ? message
      : html("a", { href: trafficAddress("", { ...query, message }) }, message),
    to,
    count(edge.count),
    ...[edge.medianMicros, edge.p99Micros].map(length),
    ...(query.message ? [length(edge.afterMicros)] : []),
  ]);
  const after = query.message ? ["#After"] : [];
  return table(["From", "Message", "To", "#Count", "#Median", "#p99", ...after], rows);
}
