// What became known after a report was made, which its chain cannot show.

import { get } from "../api.js";
import { html, note, show } from "../dom.js";
import { duration, millis, storyAddress, utc, what, who } from "../format.js";
import { allGaps } from "../gaps.js";

/** So long after a deadline, a late event is looked for. */
const LATE_MS = 600_000;
const SILENCES_SHOWN = 3;

/** The verb of a pattern that names a message, and the end of that name. */
const OWED = /\b(sends|receives|persists|leaves|dead letter)\s+(?:[^\s(]*\.)?([^\s(.]+)/g;

/** Whether an event was owed after the trigger, and the chain has none. @param {Violation} report */
export function lacksLaterEvent({ missing, matches, clauseText }) {
  return (
    Boolean(missing) && matches.length === 0 && /^must\s+(be\s+followed|cause)\b/.test(clauseText)
  );
}

/** For a report that {@link lacksLaterEvent}: whether that came late, and who was silent meanwhile. */
export function aftermathPart() {
  const element = html("div");
  let job = "";
  let done = false;
  /** @param {Violation} report @param {Status} status */
  async function load(report, status) {
    const trigger = report.events.find(({ id }) => id === report.trigger);
    if (done || !trigger) {
      return;
    }
    const query = keyStory(report, status);
    // The report stands without it, as when the records are gone or the monitors are busy.
    /** @type {Story | undefined} */
    const story = query && (await get("trace", { ...query, job }).catch(() => undefined));
    job = story?.progress?.job ?? "";
    done = !story?.progress;
    const silences = status.gaps > 0 ? silencesIn(await allGaps(status), trigger, report) : [];
    show(element, [
      query && story && done && lateEvent(story, query, trigger, report),
      ...silences.slice(0, SILENCES_SHOWN).map(drawSilence),
    ]);
  }
  return { element, load };
}

/** The story, from the deadline on, of a variable that the missing event shares. @param {Violation} report @param {Status} status */
function keyStory({ bindings, missing, settledAt }, status) {
  const words = (missing ?? "").split(/[^\p{L}\p{N}_]+/u).toReversed();
  const shared = words.find((word) => Object.hasOwn(bindings, word));
  const to = new Date(Math.min(millis(settledAt) + LATE_MS, millis(status.now))).toISOString();
  return shared && millis(to) > millis(settledAt)
    ? { key: String(bindings[shared]), from: settledAt, to }
    : undefined;
}

/**
 * The page cannot match a pattern, so it says only what happened.
 * @param {Story} story @param {Record<string, string>} query @param {ChainEvent} trigger @param {Violation} report
 */
function lateEvent(story, query, trigger, { missing, settledAt }) {
  const owed = [...(missing ?? "").matchAll(OWED)].map(([, verb, type]) => `${verb} ${type}`);
  const late = story.events.find(
    (event) =>
      story.matches.includes(event.id) &&
      owed.includes(what(event).replace("leaves unhandled", "leaves")) &&
      millis(event.time) > millis(settledAt),
  );
  return (
    late &&
    html(
      "p",
      { class: "finding" },
      `${late.message} with ${query.key} came ${duration(millis(late.time) - millis(trigger.time))} after the trigger: ${who(late)} ${what(late)}, on ${late.node}. `,
      html("a", { href: storyAddress(query) }, "Trace it"),
    )
  );
}

/** @param {Gap[]} gaps @param {ChainEvent} trigger @param {Violation} report */
function silencesIn(gaps, trigger, { settledAt }) {
  return gaps.filter(
    ({ cause, nodes, from, to }) =>
      cause === "node-silent" &&
      nodes?.length === 1 &&
      millis(from) <= millis(settledAt) &&
      (!to || millis(to) >= millis(trigger.time)),
  );
}

/** @param {Gap} gap */
function drawSilence({ id, nodes, from, to }) {
  const length = to ? ` for ${duration(millis(to) - millis(from))}` : "";
  return note(
    html("a", { href: `#/gaps/${id}` }, `${nodes?.[0]} was silent${length} from ${utc(from)} UTC`),
    ", which overlaps this window. If it stood still, that may be why nothing came in time.",
  );
}
