// Under `causeline web --oidc`: who is signed in, and the buttons for what they may change.

import { html, patch } from "./dom.js";

const TRIED_AT = "causeline-sign-in";
const RETRY_MS = 30_000;

/** With no `sets` they may change everything. @type {{name: string, sets?: string[]} | undefined} */
export let person;

let isSignedOut = false;

/** Learns from an answer who is signed in, or goes to sign in. @param {Response} response */
export function followSignIn(response) {
  const header = response.headers.get("Causeline-Person");
  if (header && !isSignedOut) {
    person = JSON.parse(decodeURIComponent(header.replaceAll("+", " ")));
    sessionStorage.removeItem(TRIED_AT);
    showPerson([`${person?.name} `, html("button", { click: signOut }, "Sign out")]);
  } else if (response.status === 401 && !isSignedOut) {
    // A browser that keeps no cookie would go round and round.
    if (Date.now() - Number(sessionStorage.getItem(TRIED_AT)) > RETRY_MS) {
      sessionStorage.setItem(TRIED_AT, String(Date.now()));
      location.replace(signInAddress());
    }
  }
}

function signInAddress() {
  return `auth/login?${new URLSearchParams({ to: location.hash })}`;
}

/** @param {Child[]} children */
function showPerson(children) {
  patch(/** @type {Element} */ (document.querySelector("#person")), children);
}

async function signOut() {
  isSignedOut = true;
  await send("auth/logout", { body: "{}" });
  location.replace("signed-out.html");
}

/** With a body it is a POST. @param {string} path @param {{body?: string, headers?: object}} request */
async function send(path, { body, headers } = {}) {
  const response = await fetch(path, {
    ...(body && { method: "POST", body }),
    headers: { "Content-Type": "application/json", ...headers },
  });
  const answer = await response.json();
  if (!response.ok) {
    throw new Error(answer.error);
  }
  return answer;
}

/** Its basis keeps a request that is held up from undoing a later change. @param {string} path @param {string} body @param {string} note */
async function post(path, body, note) {
  const { number } = await send("api/v1/basis");
  const headers = { "Causeline-Note": encodeURIComponent(note), "Causeline-Basis": number };
  await send(path, { body, headers });
}

/** Whether they may change this set, or with none, any. @param {string} [set] */
export function mayChange(set) {
  const sets = person?.sets;
  return !!person && (!sets || (set ? sets.includes(set) : sets.length > 0));
}

/** A redrawn button keeps its listener, so the change lies in its attributes. @param {string} text @param {string} path @param {object} body */
export function changeButton(text, path, body) {
  return html(
    "button",
    { "data-path": path, "data-body": JSON.stringify(body), click: change },
    text,
  );
}

/** @param {Event} event */
function change({ currentTarget }) {
  const { dataset, textContent } = /** @type {HTMLElement} */ (currentTarget);
  const note = prompt(`${textContent}: why? The record of changes keeps your note.`);
  if (note !== null) {
    const body = JSON.parse(dataset.body ?? "");
    const noted = JSON.stringify("note" in body ? { ...body, note } : body);
    post(`api/v1/${dataset.path}`, noted, note).then(
      () => dispatchEvent(new HashChangeEvent("hashchange")),
      (failure) => alert(failure.message),
    );
  }
}
