import { amendAddress } from "../address.js";
import { get } from "../api.js";
import { html, note, part, section, table } from "../dom.js";
import { plural } from "../format.js";

const ROWS_LISTED = 1000;
const RELOAD_MS = 5000;
const VERBS = {
  SEND: "sends",
  RECEIVE: "receives",
  START: "starts",
  FAIL: "fails",
  DEAD_LETTER: "dead letter",
  PERSIST: "persists",
  UNHANDLED: "leaves",
};

/** The kinds, messages and fields that agents have seen. @param {string} [filter] @returns {View} */
export function catalogView(filter) {
  /** @type {Sighting[]} */
  let all = [];
  let loadedAt = Number.NEGATIVE_INFINITY;
  const list = part(draw);
  const word = html("input", {
    type: "search",
    value: filter,
    input: () => {
      amendAddress({ filter: word.value });
      list.update({ all, word: word.value });
    },
  });
  return {
    title: "Catalog",
    element: html(
      "div",
      {},
      html("div", { class: "search" }, html("label", {}, "Filter", word)),
      list.element,
    ),
    async refresh() {
      if (performance.now() - loadedAt > RELOAD_MS) {
        all = await get("catalog");
        loadedAt = performance.now();
        list.update({ all, word: word.value });
      }
    },
  };
}

/**
 * The pattern as a rule may write it, with each ending of the message's name.
 * @param {{actor: string, verb: string, name: string, fields: string[]}} row
 */
function spellings({ actor, verb, name, fields }) {
  return name.split(".").flatMap((_, at, parts) => {
    const message = parts.slice(at).join(".") + (fields.length > 0 ? `(${fields.join(", ")})` : "");
    const listed = `${actor} ${verb} ${message}`;
    return [listed, `${actor} ${verb} ${written(verb, message)}`];
  });
}

/** What follows the verb. No pattern names a failure's class. @param {string} verb @param {string} name */
function written(verb, name) {
  if (verb === VERBS.FAIL) {
    return `# with ${name}`;
  }
  return verb === VERBS.UNHANDLED ? `${name} unhandled` : name;
}

/** @param {string} kind */
function asActor(kind) {
  return /^[\p{L}_$][\p{L}\d_$]*$/u.test(kind) ? kind : kind ? `"${kind}"` : "any";
}

/** @param {{all: Sighting[], word: string}} catalog */
function draw({ all, word }) {
  if (all.length === 0) {
    return [section("No agent has seen a message yet", note("The catalog needs no rule."))];
  }
  const busy = new Set(all.filter((seen) => seen.event !== "START").map((seen) => seen.kind));
  const rows = all
    .filter((seen) => seen.event !== "START" || !busy.has(seen.kind))
    .map(({ kind, event, type, fields }) => ({
      actor: event === "DEAD_LETTER" ? "" : asActor(kind),
      verb: VERBS[event],
      name: type
        .replace(/\$$/, "")
        .replaceAll("$", ".")
        .replace(/(?<=\.pattern\.StatusReply)$/, ".Error"),
      fields: fields.map((field) => `${field.path}: ${field.type}`),
    }))
    .filter((row) =>
      spellings(row).some((it) => it.toLowerCase().includes(word.trim().toLowerCase())),
    );
  const cells = rows
    .slice(0, ROWS_LISTED)
    .map(({ actor, verb, name, fields }) => [
      html("b", {}, actor),
      html("span", { class: "nowrap" }, verb),
      html("code", {}, written(verb, name)),
      html("code", { class: "list" }, ...fields.map((field) => html("span", {}, field))),
    ]);
  return [
    section(
      `${plural(rows.length, "pattern")} that agents have seen`,
      note("A rule may write just the end of a message's name. No value is kept here."),
      table(["Actor", "Event", "Message", "Fields"], cells),
      rows.length > cells.length && note(`The first ${cells.length} are shown.`),
    ),
  ];
}
