// The page's address, and what a reader had done on the screen that it names.

/** @typedef {{place: number, link?: string, typed?: string[]}} Left */

/** Opens a screen, and afresh if it is the one that is open. @param {string} address */
export function go(address) {
  if (address === location.hash) {
    history.replaceState(null, "");
    dispatchEvent(new HashChangeEvent("hashchange"));
  } else {
    location.hash = address;
  }
}

/** What the open screen's address says after its question mark. */
export function addressed() {
  return new URLSearchParams(location.hash.split("?").slice(1).join("?"));
}

/** Puts into the address what a copied link must keep. An empty value goes. @param {Record<string, string | undefined>} changes */
export function amendAddress(changes) {
  const query = addressed();
  for (const [name, value] of Object.entries(changes)) {
    if (value) {
      query.set(name, value);
    } else {
      query.delete(name);
    }
  }
  const screen = location.hash.split("?")[0] || "#/";
  history.replaceState(history.state, "", query.size > 0 ? `${screen}?${query}` : screen);
}

/** Keys and actors count with their spaces, as for the command. @param {HTMLInputElement} input */
export function typedInto({ name, value }) {
  return name === "key" || name === "actor" ? value : value.trim();
}

export function inputs() {
  return [...document.querySelectorAll("input"), ...document.querySelectorAll("textarea")];
}

/** The address with all that another monitor's page needs in order to look the same. */
export function addressToCarry(/** @type {number} */ place) {
  /** @type {Left} */
  const left = { place, typed: inputs().map((input) => input.value) };
  return `${location.hash}#left=${encodeURIComponent(JSON.stringify(left))}`;
}

/** Moves what {@link addressToCarry} added into the history's state. */
export function unpackAddress() {
  const [address, left] = location.hash.split("#left=");
  if (left) {
    try {
      history.replaceState(JSON.parse(decodeURIComponent(left)), "", address);
    } catch {
      history.replaceState(null, "", address);
    }
  }
}
