import { get } from "../api.js";
import { html, note, part, section, table } from "../dom.js";
import { count, plural, reportsAddress, utc, values } from "../format.js";

const PAGE_SIZE = "25";
const GROUPS_SHOWN = 100;

/**
 * The reports that fit a search. With no search, their groups too.
 * @param {Record<string, string>} search the query of GET /reports
 * @returns {View}
 */
export function reportsView(search) {
  const searching = Object.keys(search).length > 0;
  const form = searchForm(search);
  const groups = part((/** @type {Group[]} */ all) => drawGroups(all, search.group));
  const list = part((/** @type {ReportPage} */ page) => [drawList(page, search, searching)]);
  let loadedAt = -1;
  return {
    title: "Reports",
    element: html("div", {}, form.element, groups.element, list.element),
    async refresh(status) {
      form.offerRules(status.rules.map((rule) => rule.name));
      if (status.reports !== loadedAt) {
        if (!searching || search.group) {
          groups.update(await get("groups"));
        }
        list.update(await get("reports", { ...search, limit: PAGE_SIZE, chains: "false" }));
        loadedAt = status.reports;
      }
    },
  };
}

/** @param {Record<string, string>} search */
function searchForm(search) {
  const rules = html("datalist", { id: "rules" });
  /** @param {string} label @param {string} name @param {Record<string, string>} attributes */
  const field = (label, name, attributes) =>
    html(
      "label",
      {},
      label,
      html("input", {
        name,
        value: search[name]?.replace(/^(\d{4}-.*T.*)Z$/, attributes.step ? "$1" : "$&"),
        ...attributes,
      }),
    );
  const time = { type: "datetime-local", step: "1" };
  const element = html(
    "form",
    { class: "search", submit },
    field("Key", "key", { placeholder: "such as 4711" }),
    field("Actor", "actor", { placeholder: "such as Dock/D-12" }),
    field("Rule", "rule", { placeholder: "any", list: "rules", autocomplete: "off" }),
    field("From (UTC)", "from", time),
    field("To (UTC)", "to", time),
    html("button", { class: "primary" }, "Search"),
    Object.keys(search).length > 0 && html("a", { href: "#/reports" }, "Clear"),
    rules,
  );

  /** @param {Event} event */
  function submit(event) {
    event.preventDefault();
    /** @type {Record<string, string>} */
    const next = search.group ? { group: search.group } : {};
    for (const input of element.querySelectorAll("input")) {
      if (input.value.trim()) {
        const isTime = input.type === time.type;
        next[input.name] = isTime ? new Date(`${input.value}Z`).toISOString() : input.value.trim();
      }
    }
    location.hash = reportsAddress(next);
  }

  /** @param {string[]} names */
  function offerRules(names) {
    if (rules.children.length !== names.length) {
      rules.replaceChildren(...names.map((value) => html("option", { value })));
    }
  }
  return { element, offerRules };
}

/** @param {Group[]} all @param {string | undefined} only */
function drawGroups(all, only) {
  const groups = all.filter((group) => !only || group.id === only);
  const total = groups.reduce((sum, group) => sum + group.count, 0);
  const rows = groups
    .slice(0, GROUPS_SHOWN)
    .map((group) => [
      html(
        "a",
        { href: reportsAddress({ group: group.id }), class: "total", title: "List them" },
        count(group.count),
      ),
      html("span", { class: "nowrap" }, html("b", {}, group.rule), ` clause ${group.clause}`),
      html("span", { class: "shape" }, ...hops(group).map((hop) => html("span", {}, hop))),
      html("time", { title: `First seen ${utc(group.first)}` }, utc(group.last)),
      html("a", { href: `#/reports/${group.example}`, class: "nowrap" }, "Latest chain"),
    ]);
  return [
    groups.length > 0 &&
      section(
        `${plural(total, "report")} in ${plural(groups.length, "group")}`,
        table(["#Reports", "Rule", "How the chain ends", "Last seen (UTC)", ""], rows),
        groups.length > rows.length && note(`The ${rows.length} largest groups are shown.`),
      ),
  ];
}

/** A receive only repeats the send before it, unless it is the trigger. @param {Group} group */
function hops({ shape }) {
  return shape.filter((hop, at) => at === shape.length - 1 || !hop.includes(" receives "));
}

/** @param {ReportPage} page @param {Record<string, string>} search @param {boolean} searching */
function drawList(page, search, searching) {
  if (page.reports.length === 0) {
    return searching
      ? section(
          "No report fits",
          note("A key or an actor must be given whole, and without quotes."),
        )
      : section(
          "No reports",
          note(html("a", { href: "#/coverage" }, "Coverage"), " shows what has been checked."),
        );
  }
  return section(
    searching ? "Matching reports" : "Latest reports",
    reportTable(page.reports, (report) => `#/reports/${report.id}`),
    page.next &&
      note(html("a", { href: reportsAddress({ ...search, page: page.next }) }, "Older reports →")),
  );
}

/** @param {Violation[]} reports @param {(report: Violation) => string} address */
export function reportTable(reports, address) {
  return table(
    ["Settled (UTC)", "Rule", "What happened", "Variables"],
    reports.map((report) => [
      html("time", {}, utc(report.settledAt)),
      html("span", { class: "nowrap" }, report.rule),
      html("a", { href: address(report) }, report.summary),
      html("code", {}, values(report.bindings)),
    ]),
  );
}
