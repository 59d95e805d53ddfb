import { get, logIn } from "./api.js";
import { badge, show } from "./dom.js";
import { duration, millis, plural } from "./format.js";
import { clusterView } from "./views/cluster.js";
import { coverageView } from "./views/coverage.js";
import { gapView } from "./views/gap.js";
import { reportView, suspectView } from "./views/report.js";
import { reportsView } from "./views/reports.js";

const REFRESH_MS = 1500;

/** Monitors that check nothing still hold the lag under 10 s, with gaps. So less is a fault too. */
const HEALTHY_LAG_MS = 5_000;

/** @param {string} selector */
function find(selector) {
  return /** @type {HTMLElement} */ (document.querySelector(selector));
}

/** @returns {[tab: string, view: View]} */
function route() {
  const address = new URL(location.hash.slice(1), location.origin);
  const [, screen, id, suspect] = address.pathname.split("/");
  if (screen === "reports" && id) {
    return ["reports", reportView(id)];
  }
  if (screen === "gaps" && id) {
    return ["coverage", suspect ? suspectView(id, suspect) : gapView(id)];
  }
  if (screen === "coverage") {
    return [screen, coverageView()];
  }
  return screen === "cluster"
    ? [screen, clusterView()]
    : ["reports", reportsView(Object.fromEntries(address.searchParams))];
}

/** @param {Status} status */
function showHealth(status) {
  const lag = status.checkedThrough && millis(status.now) - millis(status.checkedThrough);
  const late = typeof lag !== "number" || lag > HEALTHY_LAG_MS || status.problem;
  show(find("#health"), [
    status.openGaps > 0 && badge(plural(status.openGaps, "open gap"), "doubt"),
    badge(
      typeof lag === "number" ? `Checked up to ${duration(lag)} ago` : "Nothing checked yet",
      late ? "bad" : "good",
    ),
  ]);
}

/** @type {View | undefined} */
let current;

/** @param {View} view */
async function refresh(view) {
  let trouble = "";
  try {
    /** @type {Status} */
    const status = await get("status").catch((failure) => {
      show(find("#health"), [badge("No contact", "bad")]);
      throw failure;
    });
    showHealth(status);
    trouble = status.problem ? `Nothing is being acknowledged: ${status.problem}` : "";
    await view.refresh(status);
  } catch (failure) {
    trouble ||= /** @type {Error} */ (failure).message;
  }
  if (view === current) {
    find("#alert").textContent = trouble;
    document.title = `${view.title} · Causeline`;
    setTimeout(() => view === current && refresh(view), REFRESH_MS);
  }
}

function open() {
  logIn();
  const [tab, view] = route();
  current = view;
  for (const link of document.querySelectorAll("nav a")) {
    link.setAttribute("aria-current", String(link.getAttribute("href") === `#/${tab}`));
  }
  show(find("main"), [view.element]);
  scrollTo(0, 0);
  refresh(view);
}

addEventListener("hashchange", open);
open();
