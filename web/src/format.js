/** @param {number} number */
export function count(number) {
  return number.toLocaleString("en-US");
}

/** @param {number} number @param {string} noun */
export function plural(number, noun) {
  return `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
}

/**
 * @param {string} time RFC 3339
 * @param {number} wallClocksAheadMs that of the report or gap, if the time is one of theirs
 */
export function utc(time, wallClocksAheadMs = 0) {
  return new Date(Date.parse(time) + wallClocksAheadMs)
    .toISOString()
    .slice(0, 19)
    .replace("T", " ");
}

/** Milliseconds since 1970, with the microseconds that Date drops. @param {string} time */
export function millis(time) {
  return Date.parse(time) + Number(`0.${time.match(/\.\d{3}(\d+)/)?.[1] ?? 0}`);
}

/** @param {number} ms */
export function duration(ms) {
  const size = Math.abs(ms);
  if (size < 1000) {
    return `${size.toFixed(size < 100 ? 1 : 0)} ms`;
  }
  if (size < 120_000) {
    return `${(size / 1000).toFixed(1)} s`;
  }
  return size < 7_200_000
    ? `${Math.round(size / 60_000)} min`
    : `${Math.round(size / 3_600_000)} h`;
}

/** A time before or after the trigger. @param {number} ms */
export function offsetText(ms) {
  return ms === 0 ? "0" : `${ms < 0 ? "−" : "+"}${duration(ms)}`;
}

/** Such as "every 5.0 s". @param {number} ms */
export function pace(ms) {
  return `every ${ms < 100 ? `${ms || "<1"} ms` : duration(ms)}`;
}

/** @param {unknown} field */
export function value(field) {
  return typeof field === "string" ? JSON.stringify(field) : String(field);
}

/** Control characters, line separators, and the invisible ones that reorder a line. */
const UNSAFE = /(?![\n\r\t])[\p{Cc}\p{Zl}\p{Zp}\u202A-\u202E\u2066-\u2069]/gu;

/** With each unsafe character written as its escape, as the command does. @param {string} text */
export function safe(text) {
  return text.replace(UNSAFE, (it) => `\\u${it.charCodeAt(0).toString(16).padStart(4, "0")}`);
}

/** In quotes, if it would otherwise hide a space at either end. @param {string} text */
export function showingSpaces(text) {
  return text === text.trim() ? text : value(text);
}

/** @param {Values} named */
export function values(named) {
  return Object.entries(named)
    .map(([name, field]) => `${name}: ${value(field)}`)
    .join(", ");
}

/** @param {string} text @param {number} most */
export function clipped(text, most) {
  const characters = [...text];
  return characters.length <= most
    ? text
    : `${characters.slice(0, Math.max(0, most - 1)).join("")}…`;
}

/** Ids and pods' names differ at their ends. @param {string} text @param {number} most */
export function clippedInside(text, most) {
  const characters = [...text];
  const end = Math.ceil(most / 2);
  return characters.length <= most
    ? text
    : clipped(text, most - end) + characters.slice(-end).join("");
}

/** The event's actor, or what stands in for one. @param {ChainEvent} event */
export function who(event) {
  if (event.kind === "dead-letter") {
    return event.actor ?? "dead letters";
  }
  return event.path ?? event.actor ?? (event.thread ? `thread ${event.thread}` : "no actor");
}

/** Such as "sends DockRelease". @param {ChainEvent} event */
export function what(event) {
  /** @type {Record<string, string>} */
  const verbs = { "dead-letter": "dead letter", unhandled: "leaves unhandled" };
  const failure = event.kind === "fail" && event.message ? " with" : "";
  const verb = (verbs[event.kind] ?? `${event.kind}s`) + failure;
  return `${verb} ${event.message ?? ""}`.trim();
}

const CROSSING = /^\((journal event|Kafka record|(HTTP|gRPC) (request|response))\)$/;

/**
 * Where a crossing lies, such as "paid-1@17", "Payment|3 #2" or a host. Null for other events.
 * @param {ChainEvent[]} events its write, its read, or both
 */
export function crossingPlace(events) {
  if (!events.some((event) => CROSSING.test(event.message ?? ""))) {
    return null;
  }
  const { topic, partition, offset, persistenceId, sequenceNr, host } = Object.fromEntries(
    events
      .filter((event) => CROSSING.test(event.message ?? ""))
      .flatMap((event) => Object.entries(event.fields)),
  );
  const position =
    offset !== undefined
      ? `-${partition}@${offset}`
      : sequenceNr !== undefined
        ? ` #${sequenceNr}`
        : "";
  return clipped(String(topic ?? persistenceId ?? host ?? ""), 40) + position;
}

/** The event's line of code, or those from which it has come at other times. @param {ChainEvent} event */
export function lines(event) {
  if (event.caller) {
    return `${event.source} from ${event.caller}`;
  }
  return event.source ?? (event.usualSources && `usually ${event.usualSources.join(" or ")}`);
}

/** @param {Status["off"]} off @param {"rule" | "node"} scope @param {string} name */
export function isOff(off, scope, name) {
  return off.some((it) => it.scope === "fleet" || (it.scope === scope && it.name === name));
}

/** Why no rule is being checked, or "" if some is. @param {Status} status */
export function idleness({ rules, off, nodes }) {
  if (rules.length === 0) {
    return "No rules";
  }
  if (rules.every((rule) => isOff(off, "rule", rule.name))) {
    return "Switched off";
  }
  return nodes.some(({ state }) => state === "live" || state === "silent") ? "" : "No application";
}

/** @param {StoryLoss} loss */
export function lossText({ from, to, nodes, reason }) {
  const whose = nodes.length > 3 ? plural(nodes.length, "node") : nodes.join(", ");
  return `${duration(millis(to) - millis(from))} from ${utc(from).slice(11)}${whose && ` on ${whose}`}: ${reason}`;
}

/** @param {Record<string, string>} query */
export function storyAddress(query) {
  return `#/trace?${new URLSearchParams(query)}`;
}

/** The address of a search. @param {Record<string, string>} search */
export function reportsAddress(search) {
  return `#/reports?${new URLSearchParams(search)}`;
}

/** @param {Record<string, string>} search */
export function suspectsAddress(search) {
  return `#/suspects?${new URLSearchParams(search)}`;
}
