import { badge, html, note, section, show } from "../dom.js";
import { count, millis, plural, utc } from "../format.js";
import { example, field, given, studyPart, tabs } from "./study.js";

const DRAFT = "causeline-draft";
const SAMPLE = `rule paid-before-shipped {
  when Warehouse receives Ship(order: o)
  must be preceded by Payment receives Paid(order: o) within 1m
}`;

/** It lasts as long as the browser's tab. @param {string} text */
export function keepDraft(text) {
  sessionStorage.setItem(DRAFT, text);
}

/** Judges rules on recorded or live traffic. @returns {View} */
export function tryView() {
  const result = html("div");
  const text = html("textarea", {
    rows: 10,
    spellcheck: "false",
    placeholder: SAMPLE,
    "aria-label": "Rules",
    input: () => keepDraft(text.value),
  });
  text.value = sessionStorage.getItem(DRAFT) ?? "";
  /** @type {ReturnType<typeof studyPart> | undefined} */
  let study;
  const form = html(
    "form",
    { class: "search", submit },
    text,
    field("Since", "since", "10m"),
    field("Or live, for", "for", "such as 1m"),
    html("button", { class: "primary" }, "Try"),
  );

  /** @param {Event} event */
  function submit(event) {
    event.preventDefault();
    study = studyPart("rules/try", given(form), draw, { name: "rules", text: text.value });
    show(result, [study.element]);
    // The next refresh asks again, and shows any trouble.
    study.load().catch(() => {});
  }

  return {
    title: "Try a rule",
    element: html("div", {}, tabs("try"), form, result),
    refresh: async () => study?.load(),
  };
}

/** @param {Tried} tried */
function draw({ from, to, rules, notes }) {
  return [
    note(`Tried from ${utc(from)} to ${utc(to)} UTC. Nothing was stored or sent.`),
    ...notes.map((text) => note(text)),
    ...rules.map((rule) => drawRule(rule, from)),
  ];
}

/** A count of 0 is left out, since it says nothing of what was not seen. @param {TriedRule} rule @param {string} from */
function drawRule(rule, from) {
  if (rule.cannotBeJudged) {
    return section(rule.rule, badge("Cannot be judged", "doubt"), ` ${rule.cannotBeJudged}`);
  }
  const verdicts = /** @type {const} */ ([
    [rule.held, "held", "good"],
    [rule.violated, "violated", "bad"],
    [rule.unchecked, "unchecked", "doubt"],
    [rule.open, "still open", "plain"],
  ]);
  const seen = rule.gaps.some((it) => it.hidesTriggers) ? " in what could be seen" : "";
  return section(
    rule.rule,
    html(
      "p",
      { class: "list" },
      (rule.triggers ? plural(rule.triggers, "trigger") : "No trigger") + seen,
      ...verdicts.map(([n, name, tone]) => (n ? badge(`${count(n)} ${name}`, tone) : undefined)),
    ),
    rule.from &&
      millis(rule.from) > millis(from) &&
      note(`Only since ${utc(rule.from)}, when agents began to record what it needs.`),
    ...rule.gaps.map((it) => note(`Gap from ${utc(it.from)} to ${utc(it.to)}: ${it.reason}`)),
    ...rule.notes.map((text) => note(text)),
    ...rule.groups.map((group) => {
      const heading = `${count(group.count)} broke clause ${group.clause}`;
      return group.example ? example(`${heading}, such as`, group.example) : note(heading);
    }),
    rule.suspect && example("A suspect", rule.suspect),
  );
}
