import { html, show, svg } from "../dom.js";
import {
  clipped,
  crossingPlace,
  duration,
  lines,
  lossText,
  millis,
  plural,
  values,
  what,
  who,
} from "../format.js";
import { Layout, laneOf } from "./layout.js";

/** @typedef {import("./layout.js").Row} Row */
/** @typedef {{row: Row} | {folded: Row[]} | {missing: string}} Line */
/** @typedef {{x: number, y: number}} Point */

const GUTTER = 76;
const LINE_HEIGHT = 42;
const LANE_LEAST = 104;
const LANE_MOST = 240;
const CHAR_WIDTH = 7.2;
const UNFOLD_STEP = 25;
const VIOLATIONS_NAMED = 3;
const ORDERS = {
  before: "before the trigger",
  after: "after the trigger",
  concurrent: "concurrent with the trigger",
  earlier: "earlier, but not linked",
  later: "later than the trigger",
};

/**
 * A chain as a sequence diagram, with a lane for each actor. When the report grows, what is
 * selected, unfolded and in view stays so.
 * @param {(events: ChainEvent[]) => void} onSelect
 */
export function diagram(onSelect) {
  const scroller = html("div", { class: "diagram" });
  const key = html("div");
  /** The ids of the events that the reader has unfolded. @type {Set<string>} */
  const unfolded = new Set();
  /** @type {Layout | undefined} */
  let layout;
  let selectedId = "";
  let drawnWidth = 0;

  /** @param {Layout} current */
  function redraw(current) {
    const focused = scroller.querySelector(":focus")?.getAttribute("data-event");
    const selected = current.rows.find((row) => row.events.some(({ id }) => id === selectedId));
    const drawing = new Drawing(current, scroller.clientWidth, selected, (line) =>
      act(current, line),
    );
    show(scroller, [drawing.header(), drawing.times(), drawing.body()]);
    onSelect(selected?.events ?? []);
    if (focused) {
      /** @type {SVGElement | null} */ (
        scroller.querySelector(`[data-event="${CSS.escape(focused)}"]`) ??
          scroller.querySelector(".selected")
      )?.focus({ preventScroll: true });
    }
  }

  /** @param {Layout} current @param {Line} line */
  function act(current, line) {
    if ("folded" in line) {
      for (const row of line.folded.slice(-UNFOLD_STEP)) {
        row.hidden = false;
        unfolded.add(row.events[0].id);
      }
    } else if ("row" in line) {
      selectedId = line.row.events[0].id;
    }
    redraw(current);
  }

  /** @param {Drawn} report */
  function update(report) {
    if (
      layout?.report.events.length !== report.events.length ||
      layout.report.matches.length !== report.matches.length
    ) {
      selectedId ||= report.trigger;
      layout = new Layout(report, new Set([...unfolded, selectedId]));
      show(key, [legend(layout)]);
      redraw(layout);
    }
  }

  /** Selects an event's row, and brings it into view. @param {string} id */
  function select(id) {
    if (layout) {
      selectedId = id;
      unfolded.add(id);
      layout = new Layout(layout.report, new Set(unfolded));
      redraw(layout);
      scroller
        .querySelector(".selected circle")
        ?.scrollIntoView({ block: "center", inline: "center" });
    }
  }

  new ResizeObserver(() => {
    if (layout && scroller.offsetWidth !== drawnWidth) {
      drawnWidth = scroller.offsetWidth;
      redraw(layout);
      showTrigger(scroller, layout.report);
    }
  }).observe(scroller);
  return { element: html("section", { class: "chain" }, scroller, key), update, select };
}

/** Scrolls to the trigger, with room for what it awaited. @param {HTMLElement} scroller @param {Drawn} report */
function showTrigger(scroller, report) {
  const dot = /** @type {SVGCircleElement | null} */ (scroller.querySelector("circle.trigger"));
  scroller.scrollLeft = (dot?.cx.baseVal.value ?? 0) + LANE_LEAST * 1.5 - scroller.clientWidth;
  scroller.scrollTop =
    (dot?.cy.baseVal.value ?? 0) +
    LINE_HEIGHT * (report.missing && !isBackward(report) ? 9 : 4) -
    scroller.clientHeight;
}

/** @param {Layout} layout */
function legend({ report, triggerPast, forks }) {
  /** @param {string} tone @param {string} text */
  const key = (tone, text) => html("span", { class: tone }, text);
  return html(
    "div",
    { class: "legend" },
    key(
      "trigger",
      !report.story
        ? "Trigger"
        : report.story.focus
          ? "Asked about, or broke a rule"
          : "Broke a rule",
    ),
    key("past", report.story ? "Its own events" : "Led to the trigger"),
    report.matches.length > 0 && key("match", "Matches the clause"),
    forks.size > 0 && key("fork", "Fork"),
    triggerPast.size < report.events.length && key("other", "Other events"),
    report.links.some((link) => link.kind === "found-gone") &&
      html("i", {}, "A dotted line leads from an actor's end to whoever found it gone."),
    html("i", {}, "Only lines are evidence of order. Click a row for details."),
  );
}

/** One drawing of the rows that are not folded away. */
class Drawing {
  /**
   * @param {Layout} layout @param {number} room @param {Row | undefined} selected
   * @param {(line: Line) => void} act
   */
  constructor(layout, room, selected, act) {
    this.layout = layout;
    this.selected = selected;
    this.act = act;
    this.lines = linesOf(layout);
    this.height = this.lines.length * LINE_HEIGHT + 16;
    /** The value last written for each field. @type {Map<string, string>} */
    this.written = new Map();
    const shown = layout.rows.filter((row) => !row.hidden).flatMap((row) => row.events);
    /** The first event of each lane. @type {Map<string, ChainEvent>} */
    this.lanes = new Map();
    for (const event of shown) {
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
      for (const event of "row" in line ? line.row.events : []) {
        this.points.set(event.id, { x: this.laneX.get(laneOf(event)) ?? 0, y: lineY(at), event });
      }
    });
  }

  /** @param {string} id */
  point(id) {
    return /** @type {Point & {event: ChainEvent}} */ (this.points.get(id));
  }

  /** @param {ChainEvent} event */
  tone(event) {
    return this.layout.part(event) ?? (this.layout.triggerPast.has(event.id) ? "past" : "other");
  }

  header() {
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
            .flatMap((part) => [part, html("wbr")]),
        ),
        !who(event).startsWith(`${className}/`) && html("span", {}, className),
        html("span", {}, event.node),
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
    const trigger = this.point(this.layout.report.trigger).event;
    const labels = this.lines.map((line, at) => {
      if (!("row" in line)) {
        return undefined;
      }
      const { events } = line.row;
      const offset = events.includes(trigger) ? 0 : millis(events[0].time) - millis(trigger.time);
      const time = offset === 0 ? "0" : `${offset < 0 ? "−" : "+"}${duration(offset)}`;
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
      ...this.layout.report.links.map((link) => this.link(link)),
      ...this.lines.map((line, at) => this.line(line, lineY(at))),
    );
  }

  /** @param {Link} link */
  link(link) {
    const [from, to] = [this.points.get(link.from), this.points.get(link.to)];
    if (!from || !to) {
      return undefined;
    }
    const inPast = this.layout.triggerPast.has(link.to) ? "past" : "other";
    if (link.kind !== "message") {
      const d = `M${from.x} ${from.y}L${to.x} ${to.y}`;
      const path = svg("path", { class: `order ${link.kind} ${inPast}`, d });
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
      { class: `message ${this.layout.part(from.event) ?? this.layout.part(to.event) ?? inPast}` },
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
    const folded = "folded" in line;
    const chosen = !folded && line.row === this.selected;
    return svg(
      "g",
      {
        class: folded ? "fold" : `row${chosen ? " selected" : ""}`,
        tabindex: 0,
        role: "button",
        click: () => this.act(line),
        "data-event": (folded ? line.folded[0] : line.row)?.events[0].id,
        keydown: (event) => {
          if (["Enter", " "].includes(/** @type {KeyboardEvent} */ (event).key)) {
            event.preventDefault();
            this.act(line);
          }
        },
      },
      svg("rect", { y: y - 26, width: this.width, height: LINE_HEIGHT }),
      ...(folded ? this.fold(line.folded, y) : this.row(line.row, y)),
    );
  }

  /** @param {Row[]} rows @param {number} y */
  fold(rows, y) {
    const events = plural(rows.flatMap((row) => row.events).length, "event");
    const text = `${events} folded · show ${rows.length > UNFOLD_STEP ? "more" : "them"}`;
    // Repeated, so that one is in view however far the diagram is scrolled sideways.
    const copies = Math.max(1, Math.floor(this.width / 600));
    return Array.from({ length: copies }, (_, at) =>
      svg("text", { x: ((at + 0.5) * this.width) / copies, y: y + 1 }, text),
    );
  }

  /** @param {Row} row @param {number} y */
  row({ events }, y) {
    const [first, receive] = events;
    const { x } = this.point(first.id);
    const step = first.kind === "receive" && first.step ? `step ${first.step}: ` : "";
    const to = first.to && !this.layout.received.has(first.id) ? ` to ${first.to.join(", ")}` : "";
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
    const tone = events.map((event) => this.layout.part(event)).find(Boolean) ?? this.tone(first);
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

  /** A field that runs down the whole chain is written once, and again where it is judged.
   * @param {ChainEvent[]} events */
  news(events) {
    const judged = events.some((event) => this.layout.part(event));
    const fields = events
      .flatMap((event) => Object.entries(event.fields))
      .filter(([name, field]) => judged || this.written.get(name) !== String(field));
    for (const [name, field] of fields) {
      this.written.set(name, String(field));
    }
    return Object.fromEntries(fields);
  }

  /** @param {ChainEvent} event */
  dot(event) {
    const { x, y } = this.point(event.id);
    const tone = this.tone(event);
    const remark = this.remark(event);
    return [
      svg("circle", { class: tone, cx: x, cy: y, r: this.layout.part(event) ? 7 : 4 }),
      remark &&
        svg("text", { class: `remark ${tone}`, x: this.centre(x, remark), y: y + 19 }, remark),
    ];
  }

  /** @param {ChainEvent} event */
  remark(event) {
    const part = this.layout.part(event);
    const role =
      part === "match"
        ? ORDERS[this.layout.order(event)]
        : part === "fork"
          ? "the chains fork here"
          : part;
    const waits = event.waitsLeftOut && "other waits not shown";
    const decided = this.layout.report.story ? outcomes(this.layout.verdictsOf(event)) : role;
    return [decided, lines(event), waits].filter(Boolean).join(" · ");
  }

  /** @param {string} pattern @param {number} y */
  missing(pattern, y) {
    const text = clipped(`Missing: ${pattern}`, (this.width - GUTTER - 40) / CHAR_WIDTH);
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

/** Such as "paid clause 2 violated, 2 held". @param {StoryVerdict[]} verdicts */
function outcomes(verdicts) {
  return [...new Set(verdicts.map((it) => it.outcome))]
    .map((outcome) => {
      const alike = verdicts.filter((it) => it.outcome === outcome);
      const clauses = new Set(alike.map((it) => `${it.rule} clause ${it.clause}`));
      const named = clauses.size <= (outcome === "violated" ? VIOLATIONS_NAMED : 1);
      return `${named ? [...clauses].join(" and ") : clauses.size} ${outcome.replace("-", " ")}`;
    })
    .join(", ");
}

/** @param {Drawn} report */
function isBackward(report) {
  return /^must\s+be\s+(preceded|caused)/.test(report.clauseText);
}

/** @param {number} line */
function lineY(line) {
  return line * LINE_HEIGHT + 34;
}

/** A missing event is shown where it was due. @param {Layout} layout @returns {Line[]} */
function linesOf({ rows, report }) {
  /** @type {Line[]} */
  const lines = [];
  for (const row of rows) {
    const last = lines.at(-1);
    if (row.hidden && last && "folded" in last) {
      last.folded.push(row);
    } else {
      lines.push(row.hidden ? { folded: [row] } : { row });
    }
  }
  for (const loss of report.story?.losses ?? []) {
    const next = lines.findIndex(
      (line) => "row" in line && millis(line.row.events[0].time) > millis(loss.from),
    );
    lines.splice(next < 0 ? lines.length : next, 0, { missing: lossText(loss) });
  }
  if (report.missing) {
    const trigger = lines.findIndex(
      (line) => "row" in line && line.row.events.some((event) => event.id === report.trigger),
    );
    lines.splice(isBackward(report) ? trigger : lines.length, 0, { missing: report.missing });
  }
  return lines;
}
