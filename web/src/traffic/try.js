import { amendAddress } from "../address.js";
import { badge, html, note, section, show, withCode } from "../dom.js";
import { count, millis, plural, utc } from "../format.js";
import { earlierStudy, example, field, given, studyPart, tabs } from "./study.js";

const DRAFT = "causeline-draft";
const SAMPLE = `rule paid-before-shipped {
  when Warehouse receives Ship(order: o)
  must be preceded by Payment receives Paid(order: o) within 1m
}`;

/** It lasts as long as the browser's tab. @param {string} text */
function keepDraft(text) {
  sessionStorage.setItem(DRAFT, text);
}

/** Judges rules on recorded or live traffic. @param {Record<string, string>} query may have the `text` @returns {View} */
export function tryView(query) {
  const result = html("div");
  const changed = html(
    "p",
    { class: "finding", hidden: "" },
    badge("Changed", "doubt"),
    "The result below is of what was tried before this edit.",
  );
  const text = html("textarea", {
    rows: 10,
    spellcheck: "false",
    placeholder: SAMPLE,
    "aria-label": "Rules",
    input: () => keepDraft(text.value),
  });
  if (query.text) {
    keepDraft(query.text);
    amendAddress({ text: "" });
  }
  const earlier = earlierStudy();
  const earlierText = /** @type {{text: string} | undefined} */ (earlier?.body)?.text;
  text.value = sessionStorage.getItem(DRAFT) ?? "";
  let tried = "";
  /** @type {ReturnType<typeof studyPart> | undefined} */
  let study;
  const form = html(
    "form",
    { class: "search", submit, input: markIfChanged },
    text,
    field("Since", "since", "10m", earlier?.query.since),
    field("Or live, for", "for", "such as 1m", earlier?.query.for),
    html("button", { class: "primary" }, "Try"),
  );

  if (earlier) {
    begin(earlier.query, earlierText ?? "", earlier);
  }

  function markIfChanged() {
    changed.hidden = !study || tried === JSON.stringify([given(form), text.value]);
  }

  /** @param {Record<string, string>} time @param {string} rules @param {ReturnType<typeof earlierStudy>} [known] */
  function begin(time, rules, known) {
    study = studyPart("rules/try", time, draw, { name: "rules", text: rules }, known);
    tried = JSON.stringify([time, rules]);
    show(result, [study.element]);
    markIfChanged();
  }

  /** @param {Event} event */
  function submit(event) {
    event.preventDefault();
    keepDraft(text.value);
    begin(given(form), text.value);
    // The next refresh asks again, and shows any trouble.
    study?.load().catch(() => {});
  }

  return {
    title: "Try a rule",
    element: html("div", {}, tabs("try"), form, changed, result),
    refresh: async () => study?.load(),
  };
}

/** @param {Tried} tried */
function draw({ from, to, rules, notes, warnings = [] }) {
  return [
    ...warnings.map((text) => html("p", { class: "finding" }, badge("Warning", "doubt"), text)),
    note(`Tried from ${utc(from)} to ${utc(to)} UTC. Nothing was stored or sent.`),
    ...notes.map((text) => note(...withCode(text))),
    ...rules.map((rule) => drawRule(rule, from)),
  ];
}

/** A count of 0 is left out, since it says nothing of what was not seen. @param {TriedRule} rule @param {string} from */
function drawRule(rule, from) {
  if (rule.cannotBeJudged) {
    return section(
      rule.rule,
      badge("Cannot be judged", "doubt"),
      ...withCode(` ${rule.cannotBeJudged}`),
    );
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
    ...rule.notes.map((text) => note(...withCode(text))),
    ...rule.groups.map((group) => {
      const heading = `${count(group.count)} broke clause ${group.clause}`;
      return group.example ? example(`${heading}, such as`, group.example) : note(heading);
    }),
    rule.suspect && example("A suspect", rule.suspect),
  );
}
