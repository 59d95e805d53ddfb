import { badge, html, note, section, table, withCode } from "../dom.js";
import { count } from "../format.js";
import {
  earlierStudy,
  example,
  field,
  queryForm,
  studyPart,
  tabs,
  trafficAddress,
} from "./study.js";

const BADGES = /** @type {const} */ ({
  race: ["Race", "bad"],
  exception: ["Exception", "doubt"],
  always: ["Always", "good"],
});

/** @param {Record<string, string>} query of GET /rules/suggest @returns {View} */
export function suggestView(query) {
  const study = studyPart(
    "rules/suggest",
    query,
    query.key ? drawRules : drawKeys,
    undefined,
    earlierStudy(),
  );
  const form = queryForm(
    "suggest",
    "Suggest",
    field("Key", "key", "a field, such as order", query.key),
    field("Since", "since", "10m", query.since),
  );
  return {
    title: "Suggested rules",
    element: html("div", {}, tabs("suggest"), form, study.element),
    refresh: study.load,
  };
}

/** @param {Suggested} found */
function drawKeys({ keys }) {
  const rows = keys.map(({ field: key, messages, kinds, isShown }) => [
    html("a", { href: trafficAddress("suggest", { key }) }, key),
    count(messages),
    count(kinds),
    isShown ? "Yes" : html("span", {}, "No. Install ", html("code", {}, `show ${key}`)),
  ]);
  return [
    section(
      "Fields that look like a key",
      keys.length > 0
        ? table(["Field", "#Messages", "#Kinds of actor", "Recorded"], rows)
        : note("No field of the catalog is a number or a text that several messages have."),
    ),
  ];
}

/** @param {Suggested} found */
function drawRules({ declarations, proposals, notes }) {
  return [
    ...notes.map((text) => note(...withCode(text))),
    ...proposals.map((it) => {
      const [name, tone] = BADGES[it.kind];
      const text = `${declarations}\n${it.text}`;
      return section(
        it.rule,
        html("p", {}, badge(name, tone), ...withCode(` ${it.evidence[0]}`)),
        ...it.evidence.slice(1).map((line) => note(...withCode(line))),
        html("pre", {}, it.text),
        it.example && example("For example", it.example),
        html("a", { href: trafficAddress("try", { text }) }, "Edit and try it"),
      );
    }),
  ];
}
