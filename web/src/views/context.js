// What is known around a report now: its group, and the ways to its traces and logs.

import { get, ifAbsent } from "../api.js";
import { html, note, section, table } from "../dom.js";
import { count, pace, reportsAddress, utc } from "../format.js";
import { groupMark } from "../marks.js";

const TRACE_DIGITS = 8;

const NO_REPORT = {
  absent: "None, and triggers held there",
  "other-groups": "None, but the clause breaks there in other ways",
  unknown: "None, but it may have had no trigger that was checked",
};

/** One line under a report's heading. @param {ReportContext} context */
export function drawContext({ group, links }) {
  return html(
    "div",
    { class: "context list" },
    group &&
      html(
        "span",
        {},
        html(
          "a",
          { href: reportsAddress({ group: group.id }), title: "List its group" },
          group.count === 1
            ? "The only report of its group"
            : `One of ${count(group.count)} like it`,
        ),
        `, first seen ${utc(group.first)} UTC`,
        group.everyMs !== undefined && `, lately ${pace(group.everyMs)}`,
      ),
    group?.mark && groupMark(group),
    group && drawVersions(group),
    ...links.map(({ name, of, url }) => {
      const several = links.filter((it) => it.name === name).length > 1;
      const whose = several ? ` of ${of.slice(0, TRACE_DIGITS)}` : "";
      return html("a", { href: url, target: "_blank", rel: "noreferrer" }, `${name}${whose} ↗`);
    }),
  );
}

/** On which versions a group is, and is not. @param {Group} group */
export function drawVersions({ versions }) {
  return (
    versions &&
    html("div", { class: "versions list" }, ...versions.text.map((line) => html("span", {}, line)))
  );
}

/** The same at length, for a group's own screen. @param {Group} group */
export function drawDeploys({ versions }) {
  return (
    versions &&
    section(
      "Versions",
      table(
        ["Service", "Version", "Reports that pass through it", "First (UTC)", "Last (UTC)"],
        versions.deploys.map(({ service, version, state, reports, first, last }) => [
          service,
          version,
          state === "seen" ? count(reports ?? 0) : NO_REPORT[state],
          first && html("time", {}, utc(first)),
          last && html("time", {}, utc(last)),
        ]),
      ),
    )
  );
}

/**
 * An alert knows only its rule, so this screen gives way to that rule's report.
 * @param {Record<string, string>} query of GET /alerted @returns {View}
 */
export function alertedView(query) {
  const element = html("div", {}, note("Finding the report…"));
  return {
    title: "Report",
    element,
    async refresh() {
      /** @type {{id: string} | undefined} */
      const found = await get("alerted", query).catch(ifAbsent);
      const list = reportsAddress(query.rule ? { rule: query.rule } : {});
      if (element.isConnected) {
        location.replace(found ? `#/reports/${found.id}` : list);
      }
    },
  };
}
