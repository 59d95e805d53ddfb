import { amendAddress, go, typedInto } from "../address.js";
import { get } from "../api.js";
import { holder, html, note, part, section, table } from "../dom.js";
import {
  count,
  millis,
  pace,
  plural,
  reportsAddress,
  storyAddress,
  suspectsAddress,
  utc,
  values,
} from "../format.js";
import { gapsListing, lateMark } from "../gaps.js";
import { groupMark, triageBadge } from "../marks.js";
import { drawDeploys, drawVersions } from "./context.js";
import { storyPart } from "./story.js";

export const PAGE_SIZE = "25";
const GROUPS_SHOWN = 100;
const GAPS_SHOWN = 25;

/** For this long after it is stored, a report may grow and move to another group. */
const GROWS_MS = 15_000;

/** A story reaches back so far by default. */
const STORY_MS = 600_000;

/** @type {Listing} */
const REPORTS = {
  noun: "report",
  column: "#Reports",
  address: reportsAddress,
  chain: (id) => `#/reports/${id}`,
};

/** @typedef {import("./story.js").Pinned} Pinned */
/** @typedef {{groups: Group[], page: ReportPage, suspects: ReportPage, gaps: Gap[], mistake: string}} Results */

/**
 * The reports that fit a search, their groups, and the suspects that fit it.
 * @param {Record<string, string>} query that of GET /reports, and the times of the story below it
 * @returns {View}
 */
export function reportsView({ storyFrom, storyTo, ...search }) {
  const searching = Object.keys(search).length > 0;
  const form = searchForm(search, REPORTS);
  const results = part((/** @type {Results} */ found) => [
    search.group && oneGroup(search, REPORTS),
    html("div", {}, drawGroups(found.groups, search, REPORTS)),
    search.group && found.groups[0] && drawDeploys(found.groups[0]),
    drawList(found, search),
    found.suspects.reports.length > 0 && drawSuspects(found.suspects, search),
    found.gaps.length > 0 && drawGaps(found.gaps),
  ]);
  const listingKey = search.key ? gapsListing(search.key) : async () => [];
  const subject = storyQuery({
    ...(storyFrom && { from: storyFrom }),
    ...(storyTo && { to: storyTo }),
    ...search,
  });
  // These times are the story's alone, and must hide no later report.
  const pin = (/** @type {Pinned} */ { from, to }) =>
    amendAddress({ storyFrom: from ?? storyFrom, storyTo: to ?? storyTo });
  const story = subject && storyPart(subject, pin);
  const fallback = html("div", { hidden: "" }, story?.element);
  const held = holder(results.element);
  /** @type {Status | undefined} */
  let shownAt;
  let shown = "";
  let storedBefore = "";
  let changedAt = 0;
  let loaded = false;
  /** Nothing is stored when a mute ends. @type {string[]} */
  let muteEnds = [];
  return {
    title: "Reports",
    element: html("div", {}, form.element, held.button, results.element, fallback),
    async refresh(status) {
      await refreshList(status);
      if (!fallback.hidden) {
        await story?.load();
      }
    },
  };

  /** @param {Status} status */
  async function refreshList(status) {
    form.offerRules(status.rules.map((rule) => rule.name));
    // The totals show a deletion. They miss what is new if it pushes out something old.
    const totals = `${status.reports} ${status.gaps}`;
    const stored = `${status.position} ${totals} ${status.openGaps && status.now}`;
    if (stored !== storedBefore || muteEnds.some((end) => millis(end) <= millis(status.now))) {
      [storedBefore, changedAt] = [stored, performance.now()];
    } else if (loaded && performance.now() - changedAt > GROWS_MS) {
      return;
    }
    loaded = false;
    const found = await load(search, status, listingKey);
    loaded = true;
    muteEnds = found.groups.flatMap((group) => group.mark?.until ?? []);
    const latest = JSON.stringify(found);
    const added = status.reports - (shownAt?.reports ?? 0);
    const news = added > 0 && !searching ? plural(added, "new report") : "what has changed";
    held.offer(shownAt && latest !== shown ? news : "", () => {
      results.update(found);
      const hadStory = !fallback.hidden;
      fallback.hidden = found.page.reports.length > 0 || found.mistake !== "";
      if (story && hadStory && fallback.hidden) {
        amendAddress({ storyFrom: "", storyTo: "" });
      }
      if (!shownAt && searching) {
        focusList(results.element);
      }
      [shownAt, shown] = [status, latest];
    });
  }
}

/** The story of a search's key or actor, if it has one. @param {Record<string, string>} search */
function storyQuery({ key, actor, from, to }) {
  const parts = Object.entries({ ...(key ? { key } : { actor }), from, to });
  return key || actor
    ? /** @type {Record<string, string>} */ (Object.fromEntries(parts.filter(([, value]) => value)))
    : undefined;
}

/**
 * @param {Record<string, string>} search @param {Status} status
 * @param {() => Promise<Gap[]>} listingKey @returns {Promise<Results>}
 */
async function load(search, status, listingKey) {
  const query = { ...search, limit: PAGE_SIZE, chains: "false" };
  const wantsSuspects =
    status.gaps > 0 && ("key" in search || search.actor || search.trace) && !search.page;
  /** @type {[Group[], ReportPage, ReportPage, Gap[]]} */
  const [groups, page, suspects, gaps] = await Promise.all([
    get("groups", search),
    get("reports", query),
    wantsSuspects ? get("suspects", query) : { reports: [] },
    status.gaps > 0 ? listingKey() : [],
  ]);
  const mistake = page.reports.length === 0 ? await mistakeIn(search, status) : "";
  return { groups, page, suspects, gaps, mistake };
}

/** Why a search can find nothing, if that is so. @param {Record<string, string>} search @param {Status} status */
export async function mistakeIn({ rule, from, to, actor }, status) {
  if (from && to && Date.parse(from) > Date.parse(to)) {
    return "From is later than To.";
  }
  if (actor && !actor.includes("/")) {
    return "An actor is a kind and an id, such as Dock/D-12.";
  }
  if (!rule || status.rules.some(({ name }) => name === rule)) {
    return "";
  }
  const stored = await Promise.all([get("groups", { rule }), get("suspects/groups", { rule })]);
  return stored.flat().length > 0 ? "" : `No rule is named "${rule}".`;
}

/** Puts the first result one Tab away. @param {HTMLElement} results */
function focusList(results) {
  /** @type {HTMLElement | null} */ (results.querySelector("h2[tabindex]"))?.focus({
    preventScroll: true,
  });
}

/** @param {Record<string, string>} search @param {Listing} listing */
export function searchForm(search, listing) {
  const rules = html("datalist", { id: "rules" });
  /** @param {string} label @param {string} name @param {Record<string, string>} attributes */
  const field = (label, name, attributes) =>
    html(
      "label",
      {},
      label,
      html("input", {
        name,
        value: search[name]?.replace(/^(\d{4}-.*T[\d:]*)(\.\d+)?Z$/, attributes.step ? "$1" : "$&"),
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
    field("Trace id", "trace", { placeholder: "any" }),
    field("From (UTC)", "from", time),
    field("To (UTC)", "to", time),
    html("button", { class: "primary" }, "Search"),
    Object.keys(search).length > 0 && html("a", { href: listing.address({}) }, "Clear"),
    rules,
  );

  /** @param {Event} event */
  function submit(event) {
    event.preventDefault();
    /** @type {Record<string, string>} */
    const next = {};
    for (const input of element.querySelectorAll("input")) {
      if (typedInto(input)) {
        const isTime = input.type === time.type;
        // To includes the whole of its own second.
        const fraction = input.name === "to" ? ".999999Z" : "Z";
        next[input.name] = isTime
          ? new Date(`${input.value}Z`).toISOString().slice(0, 19) + fraction
          : typedInto(input);
      }
    }
    // The form does not show the group, so only a change of time keeps it.
    if (
      search.group &&
      ["key", "actor", "rule", "trace"].every((name) => next[name] === search[name])
    ) {
      next.group = search.group;
    }
    go(listing.address(next));
  }

  /** @param {string[]} names */
  function offerRules(names) {
    if (rules.children.length !== names.length) {
      rules.replaceChildren(...names.map((value) => html("option", { value })));
    }
  }
  return { element, offerRules };
}

/** The form has no field for it. @param {Record<string, string>} search @param {Listing} listing */
export function oneGroup({ group: _group, page: _page, ...rest }, listing) {
  return note(
    "Only one group is shown. ",
    html("a", { href: listing.address(rest) }, "Show all groups"),
  );
}

/** @param {Group[]} groups @param {Record<string, string>} search @param {Listing} listing */
export function drawGroups(groups, { page, ...search }, listing) {
  const total = groups.reduce((sum, group) => sum + group.count, 0);
  const rows = groups.slice(0, GROUPS_SHOWN).map((group) => [
    html(
      "a",
      {
        href: listing.address({ ...search, group: group.id }),
        class: "total",
        title: "List them",
      },
      count(group.count),
    ),
    html(
      "div",
      {},
      html("span", { class: "nowrap" }, html("b", {}, group.rule), ` clause ${group.clause}`),
      listing === REPORTS && groupMark(group),
    ),
    html(
      "div",
      {},
      html("span", { class: "shape" }, ...hops(group).map((hop) => html("span", {}, hop))),
      ...group.matches.map((match) => html("div", { class: "matches" }, match)),
      drawVersions(group),
    ),
    html(
      "div",
      { class: "seen" },
      html("time", {}, `first ${utc(group.first)}`),
      html("time", {}, `last ${utc(group.last)}`),
    ),
    html(
      "div",
      {},
      html("a", { href: listing.chain(group.example), class: "nowrap" }, "Latest chain"),
      group.everyMs !== undefined &&
        html("div", { class: "seen", title: "Lately" }, pace(group.everyMs)),
    ),
  ]);
  return (
    groups.length > 0 &&
    !page &&
    section(
      `${plural(total, listing.noun)} in ${plural(groups.length, "group")}`,
      table([listing.column, "Rule", "How the chain ends", "Seen (UTC)", ""], rows),
      groups.length > rows.length && note(`The ${rows.length} largest groups are shown.`),
    )
  );
}

/** A receive only repeats the send before it, unless it is the trigger. @param {Group} group */
function hops({ shape }) {
  return shape.filter((hop, at) => at === shape.length - 1 || !hop.includes(" receives "));
}

/** A pasted key often has a space at its end, which counts. @param {Record<string, string>} search */
function spaceHint(search) {
  const name = ["key", "actor"].find((it) => search[it] !== search[it]?.trim());
  const trimmed = name && reportsAddress({ ...search, [name]: search[name]?.trim() ?? "" });
  return (
    trimmed &&
    html(
      "span",
      {},
      `The ${name} begins or ends with a space. `,
      html("a", { href: trimmed }, "Search without it"),
      ". ",
    )
  );
}

/** @param {Results} found @param {Record<string, string>} search */
function drawList({ page, mistake }, search) {
  const searching = Object.keys(search).length > 0;
  const subject = storyQuery(search);
  if (page.reports.length === 0) {
    const whole =
      (search.key || search.actor) && "A key or an actor must be given whole, and without quotes. ";
    return section(
      searching ? "No report fits" : "No reports",
      mistake
        ? note(mistake)
        : note(
            spaceHint(search) || whole,
            html("a", { href: "#/coverage" }, "Coverage"),
            " shows what has been checked.",
          ),
    );
  }
  return html(
    "section",
    {},
    html("h2", { tabindex: -1 }, searching ? "Matching reports" : "Latest reports"),
    reportTable(page.reports, (report) => `#/reports/${report.id}`),
    subject && note(storyLink(subject, page.reports)),
    page.next &&
      note(html("a", { href: reportsAddress({ ...search, page: page.next }) }, "Older reports →")),
  );
}

/** A story that reaches back to before these reports. @param {Record<string, string>} subject @param {Violation[]} reports */
function storyLink(subject, reports) {
  const earliest = Math.min(...reports.map((report) => millis(report.settledAt)));
  const href = storyAddress({ from: new Date(earliest - STORY_MS).toISOString(), ...subject });
  return html("a", { href }, `All events of ${subject.key ?? subject.actor}`);
}

/** @param {Gap[]} gaps */
function drawGaps(gaps) {
  return section(
    `${plural(gaps.length, "gap")} with this key`,
    note("Some of its triggers were left unchecked at the time."),
    table(
      ["From (UTC)", "Why", "Rules"],
      gaps
        .slice(-GAPS_SHOWN)
        .map((gap) => [
          html("time", {}, utc(gap.from, gap.wallClocksAheadMs)),
          html("div", {}, lateMark([gap]), html("a", { href: `#/gaps/${gap.id}` }, gap.reason)),
          gap.rules.join(", "),
        ]),
    ),
  );
}

/** @param {ReportPage} page @param {Record<string, string>} search */
function drawSuspects({ reports: suspects, next }, search) {
  return section(
    "Matching suspects",
    note("These lie in a gap. Each looks like a violation, but what was lost could clear it."),
    reportTable(suspects, (suspect) => `#/suspects/${suspect.id}`),
    next &&
      note(
        `The latest ${suspects.length} are shown. `,
        html("a", { href: suspectsAddress(search) }, "All matching suspects →"),
      ),
  );
}

/** @param {Violation[]} reports @param {(report: Violation) => string} address */
export function reportTable(reports, address) {
  return table(
    ["Settled (UTC)", "Rule", "What happened", "Variables"],
    reports.map((report) => [
      html("time", {}, utc(report.settledAt, report.wallClocksAheadMs)),
      html("span", { class: "nowrap" }, report.rule),
      html("div", {}, triageBadge(report), html("a", { href: address(report) }, report.summary)),
      html("code", {}, values(report.bindings)),
    ]),
  );
}
