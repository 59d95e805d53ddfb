// A chain as a sequence diagram, with a lane for each actor.

import { button, html, svg } from "../dom.js";
import {
  clipped,
  clippedInside,
  crossingPlace,
  lines,
  offsetText,
  values,
  what,
  who,
} from "../format.js";

/** @typedef {import("./layout.js").Layout} Layout */
/** An event, or a send together with its receive. @typedef {{events: [ChainEvent] | [ChainEvent, ChainEvent]}} Row */
/** @typedef {Row | Exclude<import("./layout.js").Line, {event: ChainEvent}>} Line */
/** @typedef {{x: number, y: number}} Point */

const GUTTER = 76;
const HEADER_HEIGHT = 70;
const LINE_HEIGHT = 42;
const LANE_LEAST = 104;
const LANE_MOST = 240;
const HEAD_CHAR_WIDTH = 8;
const CHAR_WIDTH = 7.2;

/** One drawing of a layout. */
export class Diagram {
  /** @param {Layout} layout @param {number} room @param {import("./chain.js").Actions} actions */
  constructor(layout, room, actions) {
    this.layout = layout;
    this.room = room;
    this.actions = actions;
    this.lines = paired(withReceives(layout), layout);
    this.height = this.lines.length * LINE_HEIGHT + 16;
    this.news = layout.newsOfFields();
    /** The first event of each lane. @type {Map<string, ChainEvent>} */
    this.lanes = new Map();
    for (const event of this.lines.flatMap((line) => ("events" in line ? line.events : []))) {
      this.lanes.set(laneOf(event), this.lanes.get(laneOf(event)) ?? event);
    }
    this.laneWidth = Math.max(
      LANE_LEAST,
      Math.min(LANE_MOST, Math.floor((room - GUTTER) / this.lanes.size)),
    );
    this.width = Math.max(room, GUTTER + this.laneWidth * this.lanes.size);
    this.laneX = new Map(
      [...this.lanes.keys()].map((lane, at) => [lane, GUTTER + (at + 0.5) * this.laneWidth]),
    );
    /** @type {Map<string, Point & {event: ChainEvent}>} */
    this.points = new Map();
    this.lines.forEach((line, at) => {
      for (const event of "events" in line ? line.events : []) {
        this.points.set(event.id, { x: this.laneX.get(laneOf(event)) ?? 0, y: lineY(at), event });
      }
    });
    const drawn = (/** @type {Path} */ { from, to }) =>
      this.points.has(from) && this.points.has(to);
    const all = [...layout.links.flatMap((link) => this.legs(link)), ...layout.report.links];
    this.links = [...new Map(all.filter(drawn).map((it) => [`${it.from} ${it.to}`, it])).values()];
    this.received = new Set(this.links.flatMap((it) => (it.kind === "message" ? it.from : [])));
  }

  /** Whether all of it is in view at once. @param {number} height */
  fits(height) {
    return this.width <= this.room && HEADER_HEIGHT + this.height <= height;
  }

  /** The events of one event's row. @param {string} id */
  eventsWith(id) {
    const own = this.layout.get(id);
    const row = this.lines.find((line) => "events" in line && line.events.includes(own));
    return row && "events" in row ? row.events : [own];
  }

  draw() {
    return [this.header(), this.times(), this.body()];
  }

  /** @param {string} id */
  point(id) {
    return /** @type {Point & {event: ChainEvent}} */ (this.points.get(id));
  }

  /** A path in pieces, between those of its events that are drawn. @param {Path} path @returns {Path[]} */
  legs({ from, via = [], to }) {
    const legs = [];
    let start = 0;
    const all = [from, ...via, to];
    for (const [at, id] of all.entries()) {
      if (at > 0 && this.points.has(id)) {
        const leg = { from: all[start] ?? from, to: id, via: all.slice(start + 1, at) };
        const own = this.layout.into.get(id)?.find((link) => link.from === leg.from);
        legs.push({ ...leg, kind: own?.kind ?? /** @type {const} */ ("path") });
        start = at;
      }
    }
    return legs;
  }

  header() {
    const room = Math.floor((this.laneWidth - 8) / HEAD_CHAR_WIDTH);
    const lanes = [...this.lanes.values()].map((event) => {
      const className = event.actorClass?.replace(/.*[.$](?=.)/, "");
      const title = [who(event), event.actorClass, event.node].filter(Boolean).join("\n");
      const lane = html(
        "div",
        { title },
        html(
          "b",
          {},
          ...who(event)
            .split(/(?<=\/)/)
            .flatMap((part) => [clippedInside(part, room), html("wbr")]),
        ),
        !who(event).startsWith(`${className}/`) && html("span", {}, className),
        html("span", {}, clippedInside(event.node, room + 4)),
      );
      lane.style.width = `${this.laneWidth}px`;
      return lane;
    });
    const header = html("div", { class: "lanes" }, ...lanes);
    header.style.cssText = `width: ${this.width}px; padding-left: ${GUTTER}px`;
    return header;
  }

  /** The column of times, which stays in view when the diagram is scrolled sideways. */
  times() {
    const labels = this.lines.map((line, at) => {
      if (!("events" in line)) {
        return undefined;
      }
      const isTrigger = line.events.some(({ id }) => id === this.layout.report.trigger);
      const time = offsetText(isTrigger ? 0 : this.layout.offset(line.events[0]));
      return svg("text", { class: "time", x: GUTTER - 8, y: lineY(at) + 4 }, time);
    });
    const column = html(
      "div",
      { class: "times" },
      svg("svg", { width: GUTTER, height: this.height }, ...labels),
    );
    column.style.width = `${this.width}px`;
    return column;
  }

  body() {
    const { height } = this;
    const lifelines = [...this.laneX.values()].map((x) =>
      svg("line", { class: "lifeline", x1: x, x2: x, y2: height }),
    );
    return svg(
      "svg",
      { width: this.width, height, role: "group", "aria-label": "Sequence diagram" },
      ...lifelines,
      ...this.links.map((link) => this.link(link)),
      ...this.lines.map((line, at) => this.line(line, lineY(at))),
    );
  }

  /** @param {Path} link */
  link(link) {
    const [from, to] = [this.point(link.from), this.point(link.to)];
    const inPast = this.layout.triggerPast.has(link.to) ? "past" : "other";
    if (link.kind !== "message") {
      const d = `M${from.x} ${from.y}L${to.x} ${to.y}`;
      const skips = link.via?.some((id) => this.layout.leftOut.has(id));
      const kind = skips ? "skips" : from.x === to.x || link.kind !== "path" ? link.kind : "across";
      const path = svg("path", { class: `order ${kind} ${inPast}`, d });
      const middle = { class: "remark other", x: (from.x + to.x) / 2, y: (from.y + to.y) / 2 - 4 };
      return link.kind === "found-gone"
        ? svg("g", {}, path, svg("text", middle, "found gone"))
        : path;
    }
    // A message that was overtaken, or sent to self, runs down beside its lane before it arrives.
    const side = to.x > from.x ? -1 : 1;
    const tip = to.x + side * 7;
    const route = from.y === to.y ? "" : `H${to.x + side * 26}V${to.y}`;
    return svg(
      "g",
      {
        class: `message ${this.layout.parts(from.event)[0] ?? this.layout.parts(to.event)[0] ?? inPast}`,
      },
      svg("path", { d: `M${from.x} ${from.y}${route}H${tip}` }),
      svg("polygon", {
        points: `${tip},${to.y} ${tip + side * 9},${to.y - 4.5} ${tip + side * 9},${to.y + 4.5}`,
      }),
    );
  }

  /** @param {Line} line @param {number} y */
  line(line, y) {
    if ("missing" in line) {
      return this.missing(line.missing, y);
    }
    const { selected, select, open } = this.actions;
    const frame = svg("rect", { y: y - 26, width: this.width, height: LINE_HEIGHT });
    if ("text" in line) {
      const first = line.folded[0]?.id ?? "";
      const attributes = { class: "fold", "data-event": first, ...button(() => open(first)) };
      return svg("g", attributes, frame, ...this.fold(line.text, y));
    }
    const { id } = line.events[0];
    const chosen = line.events.some((event) => event.id === selected) ? " selected" : "";
    const marked = line.events.some((event) => this.layout.parts(event)[0]) ? " marked" : "";
    return svg(
      "g",
      { class: `row${marked}${chosen}`, "data-event": id, ...button(() => select(id)) },
      frame,
      ...this.row(line, y),
    );
  }

  /** @param {string} text @param {number} y */
  fold(text, y) {
    // Repeated, so that one is in view however far the diagram is scrolled sideways.
    const copies = Math.max(1, Math.floor(this.width / 600));
    const shown = clipped(`⋯ ${text}`, this.width / copies / CHAR_WIDTH);
    return Array.from({ length: copies }, (_, at) =>
      svg("text", { x: ((at + 0.5) * this.width) / copies, y: y + 1 }, shown),
    );
  }

  /** @param {Row} row @param {number} y */
  row({ events }, y) {
    const [first, receive] = events;
    const { x } = this.point(first.id);
    const step = first.kind === "receive" && first.step ? `step ${first.step}: ` : "";
    const to = first.to && !this.received.has(first.id) ? ` to ${first.to.join(", ")}` : "";
    const place = crossingPlace(events);
    const message = receive ? (first.message ?? "") : step + what(first) + to;
    const name = place ? `${message} ${place}` : message;
    const fields = values(
      this.news(place === null ? events : events.filter((it) => it.kind === "persist")),
    );
    const other = receive ? this.point(receive.id).x : x;
    const room = Math.max(Math.abs(other - x), this.laneWidth * 2) / CHAR_WIDTH;
    const detail =
      fields && room - name.length > 8 ? ` ${clipped(fields, room - name.length)}` : "";
    const tone = events.flatMap((event) => this.layout.parts(event))[0] ?? this.layout.tone(first);
    return [
      svg("title", {}, `${who(first)} ${what(first)} ${fields}`),
      svg(
        "text",
        { class: `label ${tone}`, x: this.centre((x + other) / 2, name + detail), y: y - 10 },
        name,
        svg("tspan", {}, detail),
      ),
      ...events.flatMap((event) => this.dot(event)),
    ];
  }

  /** @param {ChainEvent} event */
  dot(event) {
    const { x, y } = this.point(event.id);
    const tone = this.layout.tone(event);
    const remark = [this.layout.role(event), lines(event), this.layout.caveat(event)]
      .filter(Boolean)
      .join(" · ");
    return [
      svg("circle", { class: tone, cx: x, cy: y, r: this.layout.parts(event)[0] ? 7 : 4 }),
      remark &&
        svg("text", { class: `remark ${tone}`, x: this.centre(x, remark), y: y + 19 }, remark),
    ];
  }

  /** @param {string} words @param {number} y */
  missing(words, y) {
    const text = clipped(words, (this.width - GUTTER - 40) / CHAR_WIDTH);
    const width = text.length * CHAR_WIDTH + 20;
    const x = this.centre(this.point(this.layout.report.trigger).x, `${text}   `);
    return svg(
      "g",
      { class: "missing" },
      svg("rect", { x: x - width / 2, y: y - 16, width, height: 28, rx: 6 }),
      svg("text", { x, y: y + 2 }, text),
    );
  }

  /** The nearest place to x at which the text fits. @param {number} x @param {string} text */
  centre(x, text) {
    const half = (text.length * CHAR_WIDTH) / 2 + 4;
    return Math.max(GUTTER + half, Math.min(x, this.width - half));
  }
}

/** @param {number} line */
function lineY(line) {
  return line * LINE_HEIGHT + 34;
}

/** A lane names one node, so an entity that moves has several. @param {ChainEvent} event */
function laneOf(event) {
  return `${who(event)} on ${event.node}`;
}

/** An arrow needs an end, so each shown send's receive gets its place too. @param {Layout} layout @returns {Line[]} */
function withReceives(layout) {
  /** @type {ChainEvent[]} */
  let due = [];
  /** @type {Line[]} */
  const all = [];
  /** @param {number} number */
  function addBefore(number) {
    due.sort((a, b) => layout.number(a) - layout.number(b));
    for (const event of due.filter((it) => layout.number(it) < number)) {
      all.push({ events: [event] });
    }
    due = due.filter((it) => layout.number(it) > number);
  }
  for (const line of layout.lines) {
    if ("event" in line) {
      addBefore(layout.number(line.event));
      due.push(...line.folded.filter((it) => layout.receives(it, line.event)));
    }
    all.push("event" in line ? { events: [line.event] } : line);
  }
  addBefore(Number.POSITIVE_INFINITY);
  return all;
}

/**
 * A receive shares its send's row, unless that moves it up its own lane or above a cause.
 * @param {Line[]} all @param {Layout} layout
 */
function paired(all, layout) {
  /** @type {Line[]} */
  const kept = [];
  /** By an event's id and by a lane's name, the latest line that has it. @type {Map<string, number>} */
  const rows = new Map();
  for (const line of all) {
    const event = "events" in line && line.events[0];
    if (!event) {
      kept.push(line);
      continue;
    }
    const causes = layout.into.get(event.id) ?? [];
    const at = rows.get(causes.find((link) => link.kind === "message")?.from ?? "") ?? -1;
    const own = kept[at];
    const send = own && "events" in own && own.events.length === 1 && own.events[0];
    const level =
      send &&
      (rows.get(laneOf(event)) ?? -1) < at &&
      causes.every(({ from }) => (rows.get(from) ?? -1) <= at) &&
      !(layout.parts(send)[0] && layout.parts(event)[0]);
    const place = level ? at : kept.length;
    kept[place] = level ? { events: [send, event] } : line;
    rows.set(event.id, place).set(laneOf(event), place);
  }
  return kept;
}
