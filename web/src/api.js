import { followSignIn, person } from "./person.js";

const TIMEOUT_MS = 15_000;
export const STATUS_TIMEOUT_MS = 3_000;
const PROBE_TIMEOUT_MS = 2_000;
const TOKEN = "causeline-token";
const PROBES = "causeline-monitors";

/** @type {Promise<unknown> | undefined} */
let loggingIn;

/**
 * Keeps the token that `causeline web` put in the address, and takes it out of sight. Anybody can
 * write such a link, so the server must first say that it is the right one.
 */
export function logIn() {
  const token = location.hash.match(/^#token=([\w-]+)$/)?.[1];
  if (token) {
    loggingIn = fetch("auth/token", { headers: { Authorization: `Bearer ${token}` } }).then(
      ({ ok }) => ok && localStorage.setItem(TOKEN, token),
      () => {},
    );
    history.replaceState(null, "", "#/");
  }
}

/**
 * A read that has a body is a POST.
 * @param {string} path @param {Record<string, string>} query @param {object} [body]
 * @returns {Promise<string>}
 */
export async function getText(path, query = {}, body = undefined) {
  await loggingIn;
  const token = localStorage.getItem(TOKEN);
  // The gateway needs the time to find a live monitor itself.
  const patience = path === "status" && !token && !person ? STATUS_TIMEOUT_MS : TIMEOUT_MS;
  const response = await fetch(`api/v1/${path}?${new URLSearchParams(query)}`, {
    ...(body && { method: "POST", body: JSON.stringify(body) }),
    headers: {
      ...(body && { "Content-Type": "application/json" }),
      ...(token && { Authorization: `Bearer ${token}` }),
    },
    signal: AbortSignal.timeout(patience),
  }).catch(() => {
    throw new Error("This monitor does not answer, so what you see may be out of date.");
  });
  if (response.status === 401) {
    // This server signs people in, and takes no such token.
    localStorage.removeItem(TOKEN);
  }
  followSignIn(response);
  if (!response.ok) {
    throw new Error((await response.json()).error, { cause: response.status });
  }
  return response.text();
}

/**
 * @template T
 * @param {string} path @param {Record<string, string>} query @param {object} [body]
 * @returns {Promise<T>}
 */
export async function get(path, query = {}, body = undefined) {
  return JSON.parse(await getText(path, query, body), keepDigits);
}

/** For a request's `catch`: gives nothing for a 404. @param {Error} failure @returns {undefined} */
export function ifAbsent(failure) {
  if (failure.cause !== 404) {
    throw failure;
  }
}

/**
 * An image on each of the other monitors, which loads only while that one is current. They are
 * stored, since Back may load this page from the browser's cache after its monitor has died.
 * @type {string[]}
 */
let probes = JSON.parse(localStorage.getItem(PROBES) ?? "[]");
let probesFor = "";

/** Learns where else this page is served. The gateway moves on by itself. @param {Status} status */
export async function learnMonitors(status) {
  const names = [status.lineage, ...status.monitors.map((monitor) => monitor.name)].join();
  if (names !== probesFor && !status.problem && !localStorage.getItem(TOKEN)) {
    /** @type {string[]} */
    const all = await get("pages");
    probes = all.filter((probe) => new URL(probe).origin !== location.origin);
    probesFor = names;
    localStorage.setItem(PROBES, JSON.stringify(probes));
  }
}

/** Opens the same screen on another monitor, if any is current. @param {() => string} address */
export async function moveOn(address) {
  const attempts = probes.map(async (probe) => {
    const image = new Image();
    image.src = `${probe}&at=${Date.now()}`;
    await image.decode();
    return new URL(probe).origin;
  });
  /** @type {Promise<undefined>} */
  const timeUp = new Promise((resolve) => setTimeout(resolve, PROBE_TIMEOUT_MS));
  const origin = await Promise.race([Promise.any(attempts).catch(() => undefined), timeUp]);
  if (origin) {
    location.replace(`${origin}/${address()}`);
  }
}

/** A number that JavaScript would round, such as a 64-bit id, kept as it was written. */
export class ExactNumber {
  /** @param {string} digits */
  constructor(digits) {
    this.digits = digits;
  }

  toString() {
    return this.digits;
  }
}

/** @param {string} _key @param {unknown} value @param {{source?: string}} [context] */
function keepDigits(_key, value, context) {
  return typeof value === "number" && context?.source && context.source !== String(value)
    ? new ExactNumber(context.source)
    : value;
}
