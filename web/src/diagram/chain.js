// A chain on the screen, with its controls: as a sequence diagram or a list, and folded or whole.

import { addressed, amendAddress } from "../address.js";
import { html, show } from "../dom.js";
import { count } from "../format.js";
import { Diagram } from "./diagram.js";
import { Layout } from "./layout.js";
import { drawList } from "./list.js";

/**
 * What a drawing does when a line is clicked, and which event is selected.
 * @typedef {{selected: string, select: (id: string) => void, open: (id: string) => void}} Actions
 */

const FORMS = /** @type {const} */ (["Diagram", "List"]);
const HEIGHT_LEAST = 300;

/** A story is scrolled to, and then leaves so much of the window to what is around it. */
const AROUND_STORY = 230;

/**
 * It opens as a diagram if that fits. When the report grows, what is selected and in view stays so.
 * @param {(events: ChainEvent[]) => void} onSelect
 * @param {{inAddress?: boolean}} options whether the screen's address keeps the reader's choices
 */
export function chainPart(onSelect, { inAddress = false } = {}) {
  const chosen = inAddress ? addressed() : new URLSearchParams();
  const scroller = html("div", { class: "diagram" });
  const bar = html("div", { class: "bar" });
  const key = html("div");
  /** @type {Layout | undefined} */
  let layout;
  /** @type {"Diagram" | "List" | undefined} */
  let form = FORMS.find((name) => name === chosen.get("form"));
  let whole = chosen.has("whole");
  let selected = "";
  let drawnWidth = 0;
  let drawnTop = 0;

  /** @param {string} id */
  const find = (id) => scroller.querySelector(`[data-event="${CSS.escape(id)}"]`);

  const top = () => Math.round(scroller.getBoundingClientRect().top + scrollY);

  function redraw() {
    if (!layout || scroller.offsetWidth === 0) {
      return;
    }
    const focused = scroller.querySelector(":focus")?.getAttribute("data-event");
    const pressed = [...bar.children].findIndex((it) => it.matches(":focus"));
    drawnTop = top();
    const room = innerHeight - drawnTop;
    const height = Math.max(HEIGHT_LEAST, layout.report.story ? innerHeight - AROUND_STORY : room);
    scroller.style.maxHeight = `${height}px`;
    const actions = { selected, select: choose, open };
    const diagram = new Diagram(layout, scroller.clientWidth, actions);
    form ??= diagram.fits(layout.report.story ? Number.POSITIVE_INFINITY : height)
      ? "Diagram"
      : "List";
    show(scroller, form === "List" ? [drawList(layout, height, actions)] : diagram.draw());
    show(bar, controls(layout));
    show(key, [legend(layout)]);
    onSelect(form === "List" ? [layout.get(selected)] : diagram.eventsWith(selected));
    const focus = focused
      ? (find(focused) ?? scroller.querySelector(".selected"))
      : bar.children[pressed];
    /** @type {HTMLElement | undefined} */ (focus)?.focus({ preventScroll: true });
  }

  /** @param {Layout} current */
  function controls({ report, lines }) {
    const folds = whole || lines.some((line) => "folded" in line && line.folded.length > 0);
    const forms = FORMS.map((name) =>
      html("button", { "aria-pressed": String(name === form), click: () => turnTo(name) }, name),
    );
    const text = whole ? "Fold" : `Show all ${count(report.events.length)} events`;
    return [...forms, folds && html("button", { click: () => setWhole(!whole) }, text)];
  }

  /** @param {"Diagram" | "List"} name */
  function turnTo(name) {
    form = name;
    remember({ form });
    redraw();
    reveal(".selected");
  }

  /** @param {Record<string, string>} choice */
  function remember(choice) {
    if (inAddress) {
      amendAddress(choice);
    }
  }

  /** @param {boolean} wanted */
  function setWhole(wanted) {
    whole = wanted;
    remember({ whole: whole ? "true" : "" });
    layout &&= new Layout(layout.report, whole);
    redraw();
    reveal(".selected");
  }

  /** @param {string} id */
  function choose(id) {
    selected = id;
    redraw();
  }

  /** Opens every fold, at this event. @param {string} id */
  function open(id) {
    selected = id;
    setWhole(true);
  }

  /** Centres what is found, or else shows its last part. The window stays put. @param {string} selector */
  function reveal(selector) {
    const frame = scroller.getBoundingClientRect();
    const boxes = [
      ...scroller.querySelectorAll(`:is(${selector}) circle, .listed > :is(${selector})`),
    ].map((it) => it.getBoundingClientRect());
    if (boxes.length > 0) {
      const middle = (/** @type {"x" | "y"} */ axis) =>
        (Math.min(...boxes.map((it) => it[axis])) + Math.max(...boxes.map((it) => it[axis]))) / 2;
      scroller.scrollTop += middle("y") - frame.y - frame.height / 2;
      scroller.scrollLeft += form === "List" ? 0 : middle("x") - frame.x - frame.width / 2;
    }
  }

  /** @param {Drawn} report */
  function update(report) {
    if (JSON.stringify(layout?.report.outline) !== JSON.stringify(report.outline)) {
      layout = new Layout(report, whole);
      selected = layout.byId.has(selected) ? selected : report.trigger;
      redraw();
    } else if (top() !== drawnTop) {
      redraw();
    }
  }

  /** Selects an event's row, and brings it into view. @param {string} id */
  function select(id) {
    choose(id);
    reveal(".selected");
  }

  new ResizeObserver(() => {
    if (scroller.offsetWidth !== drawnWidth) {
      drawnWidth = scroller.offsetWidth;
      redraw();
      reveal(layout?.report.story ? ".selected" : ".marked");
    }
  }).observe(scroller);
  return { element: html("section", { class: "chain" }, bar, scroller, key), update, select };
}

/** @param {Layout} layout */
function legend({ report, triggerPast, links, leftOut }) {
  /** @param {string} tone @param {string} text */
  const key = (tone, text) => html("span", { class: tone }, text);
  const { story } = report;
  return html(
    "div",
    { class: "legend" },
    story && key("trigger", story.focus ? "Asked about, or broke a rule" : "Broke a rule"),
    key("past", story ? "Its own events" : "Led to the trigger"),
    triggerPast.size < report.events.length && key("other", "Other events"),
    links.some((link) => link.kind === "found-gone") &&
      html("i", {}, "A dotted line leads from an actor's end to whoever found it gone."),
    html(
      "i",
      {},
      "Only lines are evidence of order.",
      leftOut.size > 0 && " Dashed ones pass through folded events.",
    ),
  );
}
