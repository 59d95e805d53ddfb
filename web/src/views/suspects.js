import { get } from "../api.js";
import { holder, html, note, part, section, table } from "../dom.js";
import { suspectsAddress, utc, values } from "../format.js";
import { drawGroups, mistakeIn, oneGroup, PAGE_SIZE, searchForm } from "./reports.js";

/** @type {Listing} */
const SUSPECTS = {
  noun: "suspect",
  column: "#Suspects",
  address: suspectsAddress,
  chain: (id) => `#/suspects/${id}`,
};

/** @typedef {{groups: Group[], page: ReportPage, mistake: string}} Results */

/**
 * The suspects that fit a search, and their groups.
 * @param {Record<string, string>} search the query of GET /suspects
 * @returns {View}
 */
export function suspectsView(search) {
  const form = searchForm(search, SUSPECTS);
  const results = part((/** @type {Results} */ found) => [
    search.group && oneGroup(search, SUSPECTS),
    html("div", {}, drawGroups(found.groups, search, SUSPECTS)),
    drawList(found, search),
  ]);
  const held = holder(results.element);
  let loadedAt = "";
  let shown = "";
  return {
    title: "Suspects",
    element: html("div", {}, form.element, held.button, results.element),
    async refresh(status) {
      form.offerRules(status.rules.map((rule) => rule.name));
      const stored = `${status.position} ${status.gaps} ${status.rulesVersion}`;
      if (stored === loadedAt) {
        return;
      }
      /** @type {[Group[], ReportPage]} */
      const [groups, page] = await Promise.all([
        get("suspects/groups", search),
        get("suspects", { ...search, limit: PAGE_SIZE, chains: "false" }),
      ]);
      const mistake = page.reports.length === 0 ? await mistakeIn(search, status) : "";
      loadedAt = stored;
      const latest = JSON.stringify({ groups, page });
      held.offer(shown && latest !== shown ? "what has changed" : "", () => {
        results.update({ groups, page, mistake });
        shown = latest;
      });
    },
  };
}

/** @param {Results} found @param {Record<string, string>} search */
function drawList({ page, mistake }, search) {
  const searching = Object.keys(search).length > 0;
  const meaning = note("A suspect looks like a violation, but what is missing could clear it.");
  if (page.reports.length === 0) {
    return section(
      searching ? "No suspect fits" : "No suspects",
      mistake ? note(mistake) : meaning,
    );
  }
  return section(
    searching ? "Matching suspects" : "Latest suspects",
    meaning,
    table(
      ["Settled (UTC)", "Rule", "What seems to have happened", "Variables", "Hangs on"],
      page.reports.map((suspect) => [
        html("time", {}, utc(suspect.settledAt)),
        html("span", { class: "nowrap" }, suspect.rule),
        html("a", { href: SUSPECTS.chain(suspect.id) }, suspect.summary),
        html("code", {}, values(suspect.bindings)),
        hangsOn(suspect),
      ]),
    ),
    page.next &&
      note(
        html("a", { href: SUSPECTS.address({ ...search, page: page.next }) }, "Older suspects →"),
      ),
  );
}

/** @param {Violation} suspect */
function hangsOn({ hangsOn: doubt }) {
  const words = doubt?.node ? `Records of ${doubt.node}` : "Its gap";
  return doubt ? html("a", { href: `#/gaps/${doubt.gap}`, title: doubt.reason }, words) : "";
}
