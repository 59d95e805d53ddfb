// All of the page is built here from nodes and text, never from markup, so users' text stays text.

import { safe } from "./format.js";

/** @typedef {Record<string, string | number | ((event: Event) => void) | undefined>} Attributes */

/** @template {Element} E @param {E} element @param {Attributes} attributes @param {Child[]} children */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") {
      element.addEventListener(name, value);
    } else if (value !== undefined) {
      element.setAttribute(name, name === "title" ? safe(String(value)) : String(value));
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
      content.append(typeof child === "string" ? safe(child) : child);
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

/** The attributes that make any element a button. @param {() => void} press @returns {Attributes} */
export function button(press) {
  return {
    tabindex: 0,
    role: "button",
    click: press,
    keydown: (event) => {
      if (["Enter", " "].includes(/** @type {KeyboardEvent} */ (event).key)) {
        event.preventDefault();
        press();
      }
    },
  };
}

/** A heading that starts with # is a column of numbers. @param {string[]} headings @param {Child[][]} rows */
export function table(headings, rows) {
  /** @param {number} column */
  const align = (column) => ({ class: headings[column]?.startsWith("#") ? "number" : undefined });
  const head = headings.map((heading, at) => html("th", align(at), heading.replace(/^#/, "")));
  const body = rows.map((row) =>
    html(
      "tr",
      {},
      ...row.map((cell, at) =>
        html("td", { ...align(at), "data-heading": headings[at]?.replace(/^#/, "") }, cell),
      ),
    ),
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

/** @param {string} text @param {"good" | "bad" | "doubt" | "late" | "plain"} tone */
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

/** A monitor's sentence, with its `patterns` set as code. @param {string} text @returns {Child[]} */
export function withCode(text) {
  return text.split(/`([^`]*)`/).map((part, at) => (at % 2 ? html("code", {}, part) : part));
}

/**
 * Changes an element's content in place, so that focus, selection and scrolling last. A node that
 * stays keeps its old listeners.
 * @param {Element} element @param {Child[]} children
 */
export function patch(element, children) {
  patchChildren(element, html("div", {}, ...children));
}

/** Links, and the rows that hold them, are told apart by address. @param {Node} node */
function identity(node) {
  const link = node instanceof HTMLTableRowElement ? node.querySelector("a") : node;
  return `${node.nodeName} ${link instanceof Element ? link.getAttribute("href") : ""}`;
}

/** @param {Element} element @param {Element} model */
function patchChildren(element, model) {
  const old = [...element.childNodes].map((node) => ({ node, id: identity(node) }));
  for (const wanted of [...model.childNodes]) {
    const id = identity(wanted);
    const passed = old.splice(0, old.findIndex((it) => it.id === id) + 1);
    const kept = passed.pop()?.node;
    for (const { node } of passed) {
      node.remove();
    }
    if (!kept) {
      element.insertBefore(wanted, old[0]?.node ?? null);
    } else if (kept instanceof Element && wanted instanceof Element) {
      patchAttributes(kept, wanted);
      patchChildren(kept, wanted);
    } else if (kept.nodeValue !== wanted.nodeValue) {
      kept.nodeValue = wanted.nodeValue;
    }
  }
  for (const { node } of old) {
    node.remove();
  }
}

/** @param {Element} element @param {Element} model */
function patchAttributes(element, model) {
  for (const name of new Set([...element.getAttributeNames(), ...model.getAttributeNames()])) {
    const value = model.getAttribute(name);
    if (value === null) {
      element.removeAttribute(name);
    } else if (value !== element.getAttribute(name)) {
      element.setAttribute(name, value);
    }
  }
}

/**
 * A part of a view that is drawn again only when its data changes.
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
      patch(element, draw(data));
    }
  };
  return { element, update };
}

/**
 * Holds back news while the reader has scrolled down, points at a row, or has focused or selected
 * something in it.
 * @param {HTMLElement} element whose rows would move
 */
export function holder(element) {
  let release = () => {};
  const button = html("button", { class: "news", hidden: "", click: () => release() });
  /** @param {string} news is empty if they may be shown at once @param {() => void} apply */
  function offer(news, apply) {
    release = () => {
      button.hidden = true;
      apply();
    };
    const selection = getSelection();
    const inUse =
      scrollY > 0 ||
      element.querySelector("tbody:hover, tbody:focus-within") ||
      (!button.hidden && button.matches(":focus")) ||
      (selection?.type === "Range" && element.contains(selection.anchorNode));
    if (news && inUse) {
      button.textContent = `Show ${news}`;
      button.hidden = false;
    } else {
      release();
    }
  }
  return { button, offer };
}
