import { get } from "../api.js";
import { badge, facts, html, note, part, section, table } from "../dom.js";
import { count, isOff, reportsAddress, utc } from "../format.js";
import { countsNote, offBadge } from "../marks.js";
import { changeButton, mayChange } from "../person.js";
import { author, described } from "./changes.js";

/**
 * @typedef {{name: string, labels: Record<string, string>, shadow: boolean}} SetRule
 * @typedef {{name: string, version: number, appliedAt: string, rules: SetRule[], text: string}} RuleSet
 * @typedef {import("./changes.js").Signed & {version: number, appliedAt: string, rules: string[]}} SetVersion
 * @typedef {{id: string, host: string, set?: string}} Webhook
 */

/** Each team's set of rules. @returns {View} */
export function setsView() {
  const list = part(drawSets);
  /** @type {RuleSet[]} */
  let sets = [];
  let loaded = -1;
  return {
    title: "Rules",
    element: list.element,
    async refresh(status) {
      if (loaded !== status.rulesVersion) {
        sets = await get("sets", { cleared: "true" });
        loaded = status.rulesVersion;
      }
      const violated = status.rules.map((rule) => [rule.name, rule.counts.violated]);
      list.update({
        sets,
        webhooks: await get("webhooks"),
        off: status.off,
        violated: Object.fromEntries(violated),
      });
    },
  };
}

/** @param {{sets: RuleSet[], webhooks: Webhook[], off: Status["off"], violated: Record<string, number>}} all */
function drawSets({ sets, webhooks, off, violated }) {
  const cleared = sets
    .filter((set) => !set.text)
    .map((set) => html("a", { href: `#/rules/${set.name}` }, set.name));
  const installed = sets
    .filter((set) => set.text)
    .map((set) => {
      const hosts = webhooks
        .filter((webhook) => (webhook.set ?? set.name) === set.name)
        .map((webhook) => `${webhook.host} (${webhook.id})`);
      const rows = set.rules.map((rule) => [
        html(
          "span",
          { class: "list" },
          html("a", { href: reportsAddress({ rule: rule.name }) }, rule.name),
          rule.shadow && badge("Shadow", "plain"),
          offBadge(off, "rule", rule.name),
          mayChange(set.name) && switchButton(rule.name, isOff(off, "rule", rule.name)),
        ),
        html("span", { class: "list" }, ...Object.entries(rule.labels).map(label)),
        count(violated[rule.name] ?? 0),
      ]);
      return section(
        set.name,
        facts({
          Installed: html(
            "a",
            { href: `#/rules/${set.name}` },
            `Version ${set.version}, of ${utc(set.appliedAt)} UTC`,
          ),
          "Added webhooks": hosts.join(", "),
        }),
        table(["Rule", "Labels", "#Violated"], rows),
        set.rules.some((rule) => violated[rule.name]) && countsNote(),
      );
    });
  return [
    installed.length === 0 &&
      section("No rules are installed", note("Install some with: causeline rules apply")),
    ...installed,
    cleared.length > 0 && section("Cleared sets", html("div", { class: "list" }, ...cleared)),
  ];
}

/** @param {string} name @param {boolean} on */
function switchButton(name, on) {
  return changeButton(on ? "Switch on" : "Switch off", "switches", { scope: "rule", name, on });
}

/** A runbook's address is a link. @param {[string, string]} entry */
function label([name, value]) {
  const shown = /^https?:\/\/\S+$/.test(value) ? html("a", { href: value }, value) : value;
  return html("span", {}, html("b", {}, `${name} `), shown);
}

/** One set's history, with the text of one version. @param {string} set @param {string} [wanted] @returns {View} */
export function setView(set, wanted) {
  const history = part(drawHistory);
  let loaded = -1;
  return {
    title: `Rules of ${set}`,
    element: history.element,
    async refresh(status) {
      if (loaded !== status.rulesVersion) {
        /** @type {SetVersion[]} */
        const versions = await get(`sets/${set}/history`);
        const version = wanted ?? String(versions.at(-1)?.version ?? "");
        const { text } = await get(`sets/${set}`, { version });
        history.update({ set, versions, version, text });
        loaded = status.rulesVersion;
      }
    },
  };
}

/** @param {{set: string, versions: SetVersion[], version: string, text: string}} shown */
function drawHistory({ set, versions, version, text }) {
  const latest = versions.at(-1);
  if (!latest) {
    return [section(`The set ${set}`, note("It has never had rules."))];
  }
  const rows = versions
    .toReversed()
    .map((each) => [
      html(
        "span",
        { class: "list" },
        html("a", { href: `#/rules/${set}?version=${each.version}` }, `Version ${each.version}`),
        each === latest && badge("Installed", "good"),
      ),
      html("time", {}, utc(each.appliedAt)),
      author(each),
      described(each.rules.join(", ") || "None", each),
    ]);
  return [
    section(
      `Version ${version} of ${set}`,
      version !== String(latest.version) &&
        note(
          "To go back to it: ",
          html("code", {}, `causeline rules revert --set ${set} ${version}`),
        ),
      text ? html("pre", {}, text) : note("It has no rules."),
    ),
    section("History", table(["Version", "Applied (UTC)", "By", "Rules"], rows)),
  ];
}
