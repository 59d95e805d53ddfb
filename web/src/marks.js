import { badge, html, note } from "./dom.js";
import { isOff, utc } from "./format.js";
import { changeButton, mayChange } from "./person.js";

/** @type {Record<string, [word: string, tone: "good" | "bad" | "plain", meaning: string]>} */
const STATES = {
  shadow: ["Shadow", "plain", "Its rule was a shadow rule, so it alerted nobody"],
  muted: ["Muted", "plain", "Its group was muted when it came, so it alerted nobody"],
  resolved: ["Resolved", "good", "It is from before its group was resolved, so it alerts nobody"],
  waiting: ["Waiting", "plain", "It alerts unless a late match shows it to be a known bug"],
  regressed: ["Regressed", "bad", "Its group had been resolved"],
};

/** Whether a group is muted or resolved, and the id with which to make it so. @param {Group} group */
export function groupMark({ id, mark }) {
  const state = mark && STATES[mark.state];
  return html(
    "div",
    { class: "list" },
    html("code", { title: `causeline groups mute ${id}` }, id.slice(0, 8)),
    state && badge(state[0], state[1]),
    mark?.until && html("span", {}, `until ${utc(mark.until)}`),
    mark?.note && html("span", {}, mark.note),
    ...(mayChange() ? markButtons(id, !!mark) : []),
  );
}

/** @param {string} id @param {boolean} isMarked */
function markButtons(id, isMarked) {
  return isMarked
    ? [changeButton("Reopen", `groups/${id}/reopen`, {})]
    : [
        changeButton("Mute", `groups/${id}/mute`, { seconds: 0, note: "" }),
        changeButton("Resolve", `groups/${id}/resolve`, { note: "" }),
      ];
}

/** The same as {@link triage} in a word, for a list. @param {Violation} report */
export function triageBadge(report) {
  const state = report.triage && STATES[report.triage];
  return state && html("span", { title: state[2] }, badge(state[0], state[1]));
}

/** @param {Status["off"]} off @param {"rule" | "node"} scope @param {string} name */
export function offBadge(off, scope, name) {
  return isOff(off, scope, name) && badge("switched off", "doubt");
}

/** For a table with counts of violated triggers. */
export function countsNote() {
  return note(
    "These count triggers, not reports. Two triggers that are concurrent with each other share one report, and deleting a report changes no count.",
  );
}

/** Why a report alerted nobody, or that it is a bug's return. @param {Violation} report @param {Group} [group] as it is now */
export function triage(report, group) {
  const state = report.triage && STATES[report.triage];
  if (state && report.triage === "muted" && group && group.mark?.state !== "muted") {
    return html("span", {}, badge("Mute ended", "plain"), ` ${state[2]}`);
  }
  return state && html("span", {}, badge(state[0], state[1]), ` ${state[2]}`);
}
