// All of the page is built here from nodes and text, never from markup, so users' text stays text.

/** @typedef {Record<string, string | number | ((event: Event) => void) | undefined>} Attributes */

/** @template {Element} E @param {E} element @param {Attributes} attributes @param {Child[]} children */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") {
      element.addEventListener(name, value);
    } else if (value !== undefined) {
      element.setAttribute(name, String(value));
    }
  }
  show(element, children);
  return element;
}

/** Replaces an element's content. @param {Element} element @param {Child[]} children */
export function show(element, children) {
  const content = document.createDocumentFragment();
  for (const child of children) {
    if (child) {
      content.append(child);
    }
  }
  element.replaceChildren(content);
}

/**
 * An attribute whose value is a function is a listener.
 * @template {keyof HTMLElementTagNameMap} T
 * @param {T} tag @param {Attributes} attributes @param {Child[]} children
 */
export function html(tag, attributes = {}, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

/** @param {string} tag @param {Attributes} attributes @param {Child[]} children */
export function svg(tag, attributes = {}, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** A heading that starts with # is a column of numbers. @param {string[]} headings @param {Child[][]} rows */
export function table(headings, rows) {
  /** @param {number} column */
  const align = (column) => ({ class: headings[column]?.startsWith("#") ? "number" : undefined });
  const head = headings.map((heading, at) => html("th", align(at), heading.replace(/^#/, "")));
  const body = rows.map((row) =>
    html("tr", {}, ...row.map((cell, at) => html("td", align(at), cell))),
  );
  return html("table", {}, html("thead", {}, html("tr", {}, ...head)), html("tbody", {}, ...body));
}

/** Named facts. Those without a value are left out. @param {Record<string, Child>} named */
export function facts(named) {
  const present = Object.entries(named).filter(([, value]) => value);
  return html(
    "dl",
    {},
    ...present.flatMap(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]),
  );
}

/** @param {string} text @param {"good" | "bad" | "doubt" | "plain"} tone */
export function badge(text, tone) {
  return html("span", { class: `badge ${tone}` }, text);
}

/** @param {string} title @param {Child[]} children */
export function section(title, ...children) {
  return html("section", {}, html("h2", {}, title), ...children);
}

/** @param {Child[]} children */
export function note(...children) {
  return html("p", { class: "note" }, ...children);
}

/**
 * A part of a view that is drawn again only when its data changes, so that a selection lasts.
 * @template T
 * @param {(data: T) => Child[]} draw
 */
export function part(draw) {
  const element = html("div");
  let drawn = "";
  /** @param {T} data */
  const update = (data) => {
    const latest = JSON.stringify(data);
    if (latest !== drawn) {
      drawn = latest;
      show(element, draw(data));
    }
  };
  return { element, update };
}
