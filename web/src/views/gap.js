import { get } from "../api.js";
import { badge, facts, html, note, part, section } from "../dom.js";
import { count, plural, values } from "../format.js";
import { reportTable } from "./reports.js";

const KEYS_LISTED = 100;

/** @param {string} id @returns {View} */
export function gapView(id) {
  const page = part(draw);
  return {
    title: "Gap",
    element: page.element,
    async refresh() {
      page.update(await get(`gaps/${id}`, { chains: "false" }));
    },
  };
}

/** @param {Values[]} keys */
function listed(keys) {
  const shown = keys.slice(0, KEYS_LISTED).map((key) => `(${values(key)})`);
  const rest = keys.length - shown.length;
  return `${shown.join(", ")}${rest > 0 ? ` and ${count(rest)} more, which "causeline gaps ID --json" lists` : ""}`;
}

/** @param {Gap} gap */
function draw(gap) {
  const suspects = gap.suspects ?? [];
  return [
    html("h1", {}, badge(gap.to ? "Gap" : "Open gap", "doubt"), gap.reason),
    section(
      "Triggers left unchecked",
      facts({
        Rules: gap.rules.join(", "),
        From: gap.from,
        To: gap.to ?? "still open",
        Nodes: gap.nodes?.join(", ") ?? "all",
        Keys: gap.keys ? listed(gap.keys) : gap.keyRanges ? "" : "all",
        "Key ranges": gap.keyRanges?.join(", "),
        Id: html("code", {}, gap.id),
      }),
    ),
    section(
      plural(suspects.length, "suspect"),
      note(
        "A suspect looks like a violation, but what was lost could clear it. A gap may also hide violations that leave no suspect.",
      ),
      suspects.length > 0 && reportTable(suspects, (suspect) => `#/gaps/${gap.id}/${suspect.id}`),
    ),
  ];
}
