import { addressToCarry, inputs, unpackAddress } from "./address.js";
import { get, learnMonitors, logIn, moveOn, STATUS_TIMEOUT_MS } from "./api.js";
import { badge, note, patch, show } from "./dom.js";
import { duration, idleness, millis, plural, safe } from "./format.js";
import { mapView } from "./traffic/map.js";
import { suggestView } from "./traffic/suggest.js";
import { tryView } from "./traffic/try.js";
import { catalogView } from "./views/catalog.js";
import { changesView } from "./views/changes.js";
import { clusterView } from "./views/cluster.js";
import { alertedView } from "./views/context.js";
import { coverageView } from "./views/coverage.js";
import { gapView } from "./views/gap.js";
import { reportView, suspectView } from "./views/report.js";
import { reportsView } from "./views/reports.js";
import { setsView, setView } from "./views/sets.js";
import { storyView } from "./views/story.js";
import { suspectsView } from "./views/suspects.js";

const REFRESH_MS = 1500;

/** Monitors that check nothing still hold the lag under 10 s, with gaps. So less is a fault too. */
const HEALTHY_LAG_MS = 5_000;

/** @param {string} selector */
function find(selector) {
  return /** @type {HTMLElement} */ (document.querySelector(selector));
}

/** A group's latest chain has the same address as its row in the list. @param {Element} link */
function nameOf(link) {
  return `${link.getAttribute("href")} ${link.textContent}`;
}

function links() {
  return [...find("main").querySelectorAll("a")];
}

/** @returns {[tab: string, view: View]} */
function route() {
  const address = new URL(location.origin + location.hash.replace(/^#?\/*/, "/"));
  const [, screen, id, suspect] = address.pathname.split("/");
  // A chain reads these two for itself.
  const { form: _form, whole: _whole, ...query } = Object.fromEntries(address.searchParams);
  if (screen === "reports" && id) {
    return ["reports", reportView(id)];
  }
  if (screen === "alerted") {
    return ["reports", alertedView(query)];
  }
  if (screen === "gaps" && id) {
    return ["coverage", suspect ? suspectView(suspect) : gapView(id)];
  }
  if (screen === "suspects") {
    return [screen, id ? suspectView(id) : suspectsView(query)];
  }
  if (screen === "trace") {
    return [screen, storyView(query)];
  }
  if (screen === "rules") {
    return [screen, id ? setView(id, query.version) : setsView()];
  }
  if (screen === "changes") {
    return [screen, changesView(query)];
  }
  if (screen === "traffic") {
    return [
      screen,
      id === "try" ? tryView(query) : (id === "suggest" ? suggestView : mapView)(query),
    ];
  }
  if (screen === "catalog") {
    return [screen, catalogView(query.filter)];
  }
  if (screen === "coverage") {
    return [screen, coverageView(query.span)];
  }
  return screen === "cluster" ? [screen, clusterView()] : ["reports", reportsView(query)];
}

/** @param {Status} status */
function showHealth(status) {
  const lag = status.checkedThrough && millis(status.now) - millis(status.checkedThrough);
  const late = typeof lag !== "number" || lag > HEALTHY_LAG_MS || status.problem;
  const down = status.monitors.filter((monitor) => !monitor.up).length;
  const idle = status.problem ? "" : idleness(status);
  const partly = down > 0 || status.openGaps > 0 || status.off.length > 0;
  patch(find("#health"), [
    down > 0 && badge(`${plural(down, "monitor")} down`, "doubt"),
    status.openGaps > 0 && badge(plural(status.openGaps, "open gap"), "doubt"),
    !idle && status.off.length > 0 && badge("Partly off", "doubt"),
    idle
      ? badge(idle, late ? "bad" : "doubt")
      : badge(
          typeof lag === "number" ? `Checked up to ${duration(lag)} ago` : "Not caught up",
          late ? "bad" : partly ? "doubt" : "good",
        ),
  ]);
}

/**
 * The open screen. Its requests may hang, so the cluster's health is polled without waiting for them.
 * @type {{view: View, busy: boolean, trouble: string, loading: Element, left: import("./address.js").Left | null}}
 */
let shown;
let trouble = "";
let polls = 0;
/** @type {string | undefined} */
let lineage;

function showTrouble() {
  find("#alert").textContent = trouble || shown.trouble;
  find("main").classList.toggle("stale", trouble !== "");
}

/** @param {Status} status */
async function refresh(status) {
  const own = shown;
  if (own.busy) {
    return;
  }
  own.busy = true;
  own.trouble = await Promise.all([own.view.refresh(status), learnMonitors(status)]).then(
    () => "",
    (failure) => failure.message,
  );
  own.busy = false;
  own.loading.remove();
  if (own === shown) {
    showTrouble();
    document.title = `${safe(own.view.title)} · Causeline`;
    if (own.left && !own.trouble) {
      scrollTo(0, own.left.place ?? 0);
      links()
        .find((link) => nameOf(link) === own.left?.link)
        ?.focus({ preventScroll: true });
      own.left = null;
    }
  }
}

async function poll() {
  const own = ++polls;
  const slow = setTimeout(
    () => show(find("#health"), [badge("Waiting for an answer", "doubt")]),
    STATUS_TIMEOUT_MS,
  );
  try {
    /** @type {Status} */
    const status = await get("status");
    const earlier = lineage;
    lineage = status.lineage ?? lineage;
    if (earlier && earlier !== lineage) {
      // All that the screen holds is of another cluster, or of a history that was lost.
      clearTimeout(slow);
      open();
      return;
    }
    showHealth(status);
    trouble = status.problem ? `Nothing is being acknowledged: ${status.problem}` : "";
    refresh(status);
  } catch (failure) {
    show(find("#health"), [badge("No contact", "bad")]);
    shown.view.loseContact?.();
    trouble = /** @type {Error} */ (failure).message;
  }
  clearTimeout(slow);
  showTrouble();
  if (trouble) {
    await moveOn(() => addressToCarry(shown.left?.place ?? scrollY));
  }
  setTimeout(() => own === polls && poll(), REFRESH_MS);
}

function open() {
  logIn();
  unpackAddress();
  const [tab, view] = route();
  shown = { view, busy: false, trouble: "", loading: note("Loading…"), left: history.state };
  for (const link of document.querySelectorAll("nav a")) {
    link.setAttribute("aria-current", String(link.getAttribute("href") === `#/${tab}`));
  }
  const choosing = document.activeElement?.matches("main select");
  show(find("main"), [view.element, shown.loading]);
  for (const [at, input] of inputs().entries()) {
    input.value = shown.left?.typed?.[at] ?? input.value;
  }
  if (choosing) {
    view.element.querySelector("select")?.focus();
  }
  scrollTo(0, 0);
  poll();
}

// A screen's content comes later than the browser would restore its place.
history.scrollRestoration = "manual";
addEventListener(
  "click",
  ({ target }) => {
    const link = links().find((it) => target instanceof Node && it.contains(target));
    history.replaceState(
      { study: history.state?.study, place: scrollY, link: link && nameOf(link) },
      "",
    );
  },
  true,
);
addEventListener("hashchange", open);
open();
