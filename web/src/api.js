const TIMEOUT_MS = 15_000;
const TOKEN = "causeline-token";

/** Keeps the token that `causeline web` put in the address, and takes it out of sight. */
export function logIn() {
  const token = location.hash.match(/^#token=([\w-]+)$/)?.[1];
  if (token) {
    localStorage.setItem(TOKEN, token);
    history.replaceState(null, "", "#/");
  }
}

/** @param {string} path @param {Record<string, string>} query @returns {Promise<string>} */
export async function getText(path, query = {}) {
  const token = localStorage.getItem(TOKEN);
  const response = await fetch(`api/v1/${path}?${new URLSearchParams(query)}`, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(TIMEOUT_MS),
  }).catch(() => {
    throw new Error("This monitor does not answer, so what you see may be out of date.");
  });
  if (!response.ok) {
    throw new Error((await response.json()).error);
  }
  return response.text();
}

/**
 * @template T
 * @param {string} path @param {Record<string, string>} query @returns {Promise<T>}
 */
export async function get(path, query = {}) {
  return JSON.parse(await getText(path, query), keepDigits);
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
