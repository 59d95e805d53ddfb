import { get } from "../api.js";
import { html, note, part, section, table } from "../dom.js";
import { utc } from "../format.js";

const PAGE = 100;

/**
 * @typedef {{by?: string, via?: string, note?: string, reads?: string[]}} Signed
 * @typedef {Signed & {number: number, at: string, action: string, set?: string, detail: string}} AuditEntry
 */

/** The record of changes, latest first. @param {Record<string, string>} query @returns {View} */
export function changesView({ set, before }) {
  const filter = { ...(set && { set }) };
  const list = part((/** @type {AuditEntry[]} */ entries) => drawChanges(entries, filter));
  return {
    title: "Changes",
    element: list.element,
    async refresh() {
      list.update(await get("audit", { ...filter, ...(before && { before }), limit: `${PAGE}` }));
    },
  };
}

/** @param {AuditEntry[]} entries @param {{set?: string}} filter */
function drawChanges(entries, filter) {
  const rows = entries.map((it) => [
    html("time", {}, utc(it.at)),
    author(it),
    it.action,
    it.set && html("a", { href: `#/changes?set=${it.set}` }, it.set),
    described(it.detail, it),
  ]);
  const earlier = new URLSearchParams({ ...filter, before: `${entries.at(-1)?.number}` });
  return [
    section(
      filter.set ? `Changes of ${filter.set}` : "Changes",
      rows.length
        ? table(["At (UTC)", "By", "Action", "Set", "What"], rows)
        : note("None is recorded."),
      rows.length === PAGE && html("a", { href: `#/changes?${earlier}` }, "Earlier changes"),
    ),
  ];
}

/** @param {Signed} change */
export function author({ by, via }) {
  return via ? `${by} via ${via}` : by;
}

/** What a change was, why, and what it makes agents read. @param {string} what @param {Signed} change */
export function described(what, change) {
  return html(
    "div",
    {},
    what,
    change.note && html("div", {}, html("q", {}, change.note)),
    !!change.reads?.length && html("div", {}, html("b", {}, "Now reads "), change.reads.join(", ")),
  );
}
