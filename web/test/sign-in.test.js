import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { Cluster } from "./cluster.js";
import { Keycloak, PASSWORD, SECRET } from "./keycloak.js";

const FIRST_PORT = Number(process.env.FIRST_PORT ?? 9000);
const PAGE = `http://127.0.0.1:${FIRST_PORT + 98}`;

const cluster = new Cluster();
const provider = new Keycloak(FIRST_PORT + 99);

before(async () => {
  cluster.undo.push(() => provider.stop());
  await Promise.all([provider.start(PAGE), cluster.open().then(applyRules)]);
  const settings = [
    `issuer = ${provider.issuer}`,
    "client-id = causeline",
    "client-secret-file = secret",
    "readers = staff",
    "set.docks = docks",
  ];
  await writeFile(join(cluster.dir, "secret"), SECRET);
  await writeFile(join(cluster.dir, "oidc.conf"), settings.join("\n"));
  const oidc = `--oidc=${join(cluster.dir, "oidc.conf")}`;
  await cluster.serve(oidc, `--public-url=${PAGE}`, `--port=${FIRST_PORT + 98}`);
});
after(() => cluster.close());

async function applyRules() {
  for (const set of ["docks", "payments"]) {
    const file = join(cluster.dir, `${set}.rules`);
    await writeFile(file, `rule of-${set} { never Dock sends Pay(${set}: x) }`);
    await cluster.run("rules", "apply", file, `--set=${set}`, "--note=<b>first</b>");
  }
}

/** Follows a link in a browser that has never been here. @param {string} name @param {string} screen */
async function signIn(name, screen) {
  assert.ok(cluster.browser);
  const page = await cluster.browser.newPage({ viewport: { width: 1500, height: 700 } });
  await page.goto(`${PAGE}/${screen}`);
  await page.locator("#username").fill(name);
  await page.locator("#password").fill(PASSWORD);
  await page.locator("#kc-login").click();
  return page;
}

/** @param {string} token @param {string} set */
async function clear(token, set) {
  const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json" };
  const address = `${PAGE}/api/v1/sets/${set}/clear`;
  const { number = 0 } = await (await fetch(`${PAGE}/api/v1/basis`, { headers })).json();
  const response = await fetch(address, {
    method: "POST",
    headers: { ...headers, "Causeline-Basis": String(number) },
    body: "{}",
  });
  return `${response.status} ${await response.text()}`;
}

test("a link leads through the provider to its screen, and a set's admin changes only that", async () => {
  const page = await signIn("ana", "#/rules");
  await page.getByRole("row", { name: "of-payments" }).waitFor();
  assert.equal(page.url(), `${PAGE}/#/rules`);
  assert.equal(await page.getByRole("button", { name: "Switch off" }).count(), 1);

  page.once("dialog", (dialog) => dialog.accept("FRT-212 für <i>"));
  await page.getByRole("row", { name: "of-docks" }).getByRole("button").click();
  await page.getByRole("button", { name: "Switch on" }).waitFor();
  await page.getByRole("navigation").getByRole("link", { name: "Changes" }).click();

  await page
    .getByRole("row", { name: /ana via causeline-admin off docks rule of-docks/ })
    .waitFor();
  assert.match(
    await page.locator("tbody").innerText(),
    /FRT-212 für <i>[\s\S]*<b>first<\/b>\s+Now reads Pay.payments/,
  );
  if (process.env.SCREENSHOTS) {
    await page.screenshot({ path: join(process.env.SCREENSHOTS, "changes.png") });
  }

  await page.context().clearCookies({ name: "causeline-session" });
  await page.waitForRequest(/auth\/callback/);
  await page.getByRole("row", { name: /ana via/ }).waitFor();
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByText("You are signed out").waitFor();
  assert.equal((await page.request.get(`${PAGE}/api/v1/status`)).status(), 401);
});

test("a reader changes nothing, and someone in no group sees nothing", async () => {
  const reader = await signIn("bo", "#/rules");
  await reader.getByRole("row", { name: "of-payments" }).waitFor();
  assert.equal(await reader.getByRole("button", { name: "Switch" }).count(), 0);
  const sent = await reader.request.post(`${PAGE}/api/v1/sets/docks/clear`, {
    data: {},
    headers: { "Causeline-Basis": "0" },
  });
  assert.equal(sent.status(), 403);

  const stranger = await signIn("cy", "#/rules");
  await stranger.getByText("cy is in no group that may use Causeline").waitFor();
  assert.equal((await stranger.request.get(`${PAGE}/api/v1/status`)).status(), 401);
});

test("a job's token counts only if it is current, unchanged and meant for Causeline", async () => {
  const token = await provider.token("causeline");
  const [head, claims, signature] = token.split(".");
  const raised = Buffer.from(claims ?? "", "base64url")
    .toString()
    .replace('"ana"', '"root"');
  const forged = [head, Buffer.from(raised).toString("base64url"), signature].join(".");

  assert.match(await clear(await provider.token("expired"), "docks"), /^401.*Expired/);
  assert.match(await clear(await provider.token("wiki"), "docks"), /^401.*aud/);
  assert.match(await clear(forged, "docks"), /^401.*signature/);
  assert.match(await clear(token, "payments"), /^403.*ana may change only the set docks/);
  assert.match(await clear(token, "docks"), /^200/);
  assert.match(await cluster.run("rules", "history", "--set=docks"), /ana via .*cleared/);
});
