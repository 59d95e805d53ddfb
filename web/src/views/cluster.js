import { get } from "../api.js";
import { badge, html, note, part, section, table } from "../dom.js";
import { count, plural, reportsAddress, utc } from "../format.js";
import { countsNote, offBadge } from "../marks.js";

const NODES_LISTED = 1000;
const NODE_TONES = /** @type {const} */ ({
  silent: "bad",
  live: "good",
  gone: "plain",
  exited: "plain",
});

/** Rules, monitors and application nodes. @returns {View} */
export function clusterView() {
  const rules = part(drawRules);
  const monitors = part(drawMonitors);
  const nodes = part(drawNodes);
  const file = part((/** @type {RuleFile} */ { version, text }) => [
    text && section(`Rule file, version ${version}`, html("pre", {}, text)),
  ]);
  let fileVersion = -1;
  /** @type {Status | undefined} */
  let last;
  return {
    title: "Cluster",
    element: html(
      "div",
      {},
      rules.element,
      html("div", { class: "pair" }, monitors.element, nodes.element),
      file.element,
    ),
    loseContact() {
      if (last) {
        monitors.update({ monitors: last.monitors, monitor: "", isUnknown: true });
      }
      if (last?.checkedThrough) {
        nodes.update({ nodes: last.nodes, off: last.off, isUnknown: true });
      }
    },
    async refresh(status) {
      last = status;
      const { monitor, warning, off } = status;
      monitors.update({ monitors: status.monitors, monitor, warning });
      if (!status.checkedThrough) {
        // This monitor has not caught up, so it does not know the rules or the nodes.
        return;
      }
      rules.update({ rules: status.rules, off, neverRules: status.neverRules });
      nodes.update({ nodes: status.nodes, off });
      if (fileVersion !== status.rulesVersion) {
        file.update(await get("rules"));
        fileVersion = status.rulesVersion;
      }
    },
  };
}

/** @param {Pick<Status, "rules" | "off" | "neverRules">} status */
function drawRules({ rules, off, neverRules }) {
  const rows = rules.map(({ name, counts, neverMatched }) => [
    html("a", { href: reportsAddress({ rule: name }), class: "nowrap" }, name),
    ...[counts.triggers, counts.held, counts.violated, counts.unchecked].map(count),
    html(
      "div",
      {},
      offBadge(off, "rule", name),
      ...counts.errors.map((error) => html("div", {}, badge("error", "bad"), error)),
      counts.inexact &&
        html(
          "div",
          {},
          badge("inexact", "plain"),
          "Some time went uncounted, in a fault or at an edit",
        ),
      ...(neverRules.includes(name) ? [] : neverMatched).map((it) =>
        html("div", {}, badge("never matched", "plain"), html("code", {}, it)),
      ),
    ),
  ]);
  return [
    section(
      plural(rules.length, "rule"),
      rules.length > 0
        ? table(["Rule", "#Triggers", "#Held", "#Violated", "#Unchecked", ""], rows)
        : note("Install some with ", html("code", {}, "causeline rules apply FILE"), "."),
      rules.some(({ counts }) => counts.violated > 0) && countsNote(),
    ),
  ];
}

/** @param {Pick<Status, "monitors" | "monitor" | "warning"> & {isUnknown?: boolean}} status */
function drawMonitors({ monitors, monitor, warning, isUnknown }) {
  const rows = monitors.map((it) => [
    it.name === monitor ? `${it.name} (this one)` : it.name,
    isUnknown ? badge("unknown", "plain") : stateOf(it),
    !isUnknown && (it.leader ? "leader" : it.voter ? "voter" : "no vote"),
  ]);
  return [
    section(
      plural(monitors.length, "monitor"),
      warning && note(badge("warning", "doubt"), warning),
      table(["Monitor", "State", "Role"], rows),
    ),
  ];
}

/** @param {Status["monitors"][number]} monitor */
function stateOf({ up, state, voter }) {
  const isWell = voter && ["checking", "standing by"].includes(state);
  return up ? badge(state, isWell ? "good" : "doubt") : badge("down", "bad");
}

/** @param {Pick<Status, "nodes" | "off"> & {isUnknown?: boolean}} status */
function drawNodes({ nodes, off, isUnknown }) {
  const urgency = Object.keys(NODE_TONES);
  const rows = nodes
    .toSorted((a, b) => urgency.indexOf(a.state) - urgency.indexOf(b.state))
    .slice(0, NODES_LISTED)
    .map((node) => [
      node.name,
      html(
        "span",
        {},
        isUnknown && node.state === "live"
          ? badge("unknown", "plain")
          : badge(node.state, NODE_TONES[node.state]),
        offBadge(off, "node", node.name),
        node.problem,
      ),
      html("time", {}, utc(node.since)),
      node.intake,
    ]);
  return [
    section(
      plural(nodes.length, "application node"),
      nodes.length > 0
        ? html(
            "div",
            { class: "scrolls" },
            table(["Node", "State", "Since (UTC)", "Sends to"], rows),
          )
        : note(
            "Start a JVM with the argument from ",
            html("code", {}, "causeline agent-flag"),
            ".",
          ),
    ),
  ];
}
