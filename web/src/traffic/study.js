// What the screens of recorded traffic share: their tabs, forms, progress and chains.

import { go } from "../address.js";
import { get } from "../api.js";
import { chainPart } from "../diagram/chain.js";
import { badge, html, note, part, show } from "../dom.js";
import { millis, utc } from "../format.js";
import { drawEvent } from "../views/report.js";

const STUDIES_KEPT = 10;
const TABS = { "": "Map", suggest: "Suggest rules", try: "Try a rule" };

/** @param {string} tab @param {Record<string, string>} query */
export function trafficAddress(tab, query = {}) {
  return `#/traffic/${tab}?${new URLSearchParams(query)}`;
}

/** @param {keyof typeof TABS} current */
export function tabs(current) {
  const links = Object.entries(TABS).map(([tab, name]) =>
    html("a", { href: trafficAddress(tab), "aria-current": String(tab === current) }, name),
  );
  return html("div", { class: "tabs" }, ...links);
}

/** @param {string} label @param {string} name @param {string} placeholder @param {string} [value] */
export function field(label, name, placeholder, value) {
  return html("label", {}, label, html("input", { name, placeholder, value }));
}

/** The fields that are filled in. @param {HTMLFormElement} form */
export function given(form) {
  const filled = [...form.querySelectorAll("input")].filter((it) => it.value.trim());
  return Object.fromEntries(filled.map((it) => [it.name, it.value.trim()]));
}

/** A form that opens a tab with its fields as the query. @param {string} tab @param {string} action @param {Child[]} fields */
export function queryForm(tab, action, ...fields) {
  /** @param {Event} event */
  function submit(event) {
    event.preventDefault();
    go(trafficAddress(tab, given(form)));
  }
  const button = html("button", { class: "primary" }, action);
  const form = html("form", { class: "search", submit }, ...fields, button);
  return form;
}

/** @typedef {{path: string, query: Record<string, string>, body?: object, answer: unknown}} Finished */

/** The latest results, by the id that their entries of the history have. @type {Map<string, Finished>} */
const finished = new Map();

/** The study that this screen showed, if the reader has come back to it. */
export function earlierStudy() {
  return finished.get(history.state?.study);
}

/** @param {Finished} study */
function keep(study) {
  const id = String(Math.random());
  finished.set(id, study);
  for (const old of [...finished.keys()].slice(0, -STUDIES_KEPT)) {
    finished.delete(old);
  }
  history.replaceState({ ...history.state, study: id }, "");
}

/**
 * One study. Call `load` until it has come.
 * @template T
 * @param {string} path @param {Record<string, string>} query
 * @param {(result: T) => Child[]} draw @param {object} [body]
 * @param {Finished} [earlier] is shown in its place
 */
export function studyPart(path, query, draw, body, earlier) {
  const element = html(
    "div",
    {},
    ...(earlier ? draw(/** @type {T} */ (earlier.answer)) : [note("Reading the records…")]),
  );
  let asked = query;
  let done = Boolean(earlier);
  let busy = false;

  async function load() {
    if (done || busy) {
      return;
    }
    busy = true;
    try {
      /** @type {T & {progress?: Progress}} */
      const answer = await get(path, { ...asked, outline: "true" }, body);
      const { progress } = answer;
      done = !progress;
      if (progress) {
        // Another monitor may have to begin again, and must then read the same time.
        const { since: _since, for: _for, ...rest } = query;
        asked = { ...rest, job: progress.job, from: progress.from, to: progress.to };
      }
      show(element, progress ? [drawProgress(progress)] : draw(answer));
      if (done && element.isConnected) {
        keep({ path, query, ...(body && { body }), answer });
      }
    } catch (failure) {
      const { cause, message } = /** @type {Error} */ (failure);
      done = cause === 400 || cause === 413;
      if (!done) {
        throw failure;
      }
      const lines = message.split("\n").map((line) => html("div", {}, line));
      show(element, [html("div", { class: "finding" }, badge("Refused", "bad"), ...lines)]);
    } finally {
      busy = false;
    }
  }

  return { element, load };
}

/** @param {Progress} progress */
function drawProgress({ from, to, reached, waiting }) {
  return note(
    html("progress", { max: millis(to) - millis(from), value: millis(reached) - millis(from) }),
    ` Read up to ${utc(reached)} UTC.`,
    waiting && " Checking, or another study, goes first.",
  );
}

/** A chain that is drawn once it is opened. @param {string} heading @param {Outlined} report */
export function example(heading, report) {
  const details = part((/** @type {ChainEvent[]} */ events) => events.map((it) => drawEvent(it)));
  const chain = chainPart(details.update);
  return html(
    "details",
    { toggle: () => chain.update(report) },
    html("summary", {}, `${heading}: ${report.summary}`),
    html("div", { class: "report" }, chain.element, html("aside", {}, details.element)),
  );
}
