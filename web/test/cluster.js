import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

const COMMAND = process.env.CAUSELINE ?? fileURLToPath(new URL("../../causeline", import.meta.url));

const PORT = process.env.FIRST_PORT ? ["--port", process.env.FIRST_PORT] : [];

// The monitors' optimising compilers would take most of a small machine.
process.env.JDK_JAVA_OPTIONS = "-XX:TieredStopAtLevel=1";

/** A live cluster under TLS, and Chromium logged in to it through `causeline web`. */
export class Cluster {
  dir = mkdtempSync(join(tmpdir(), "causeline-web"));
  /** @type {(() => unknown)[]} */
  undo = [() => rmSync(this.dir, { recursive: true })];

  /** @param {string[]} args */
  async run(...args) {
    return (
      await promisify(execFile)(COMMAND, [...args, "--dir", this.dir], { maxBuffer: 1 << 28 })
    ).stdout;
  }

  async open() {
    this.undo.push(() => this.run("down"));
    await this.run("up", "--monitors=3", "--memory=384m", "--tls", ...PORT);
    const line = await this.serve("--port=0");
    const browser = await chromium.launch({
      executablePath:
        process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    });
    this.undo.push(() => browser.close());
    this.browser = browser;
    const page = await browser.newPage({ viewport: { width: 1500, height: 900 } });
    await page.goto(line.replace("Open ", ""));
    return page;
  }

  /** Runs `causeline web`, and gives its first line. @param {string[]} options @returns {Promise<string>} */
  async serve(...options) {
    const gateway = spawn(COMMAND, ["web", ...options, "--dir", this.dir], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    this.undo.push(() => gateway.kill());
    return (await createInterface(gateway.stdout)[Symbol.asyncIterator]().next()).value;
  }

  /** A page that each monitor will serve itself, as to a browser that holds a certificate. @param {string[]} origins */
  async openDirectly(origins) {
    const folder = join(this.dir, "credentials", "reader");
    const paths = { certPath: join(folder, "cert.pem"), keyPath: join(folder, "key.pem") };
    assert.ok(this.browser);
    return this.browser.newPage({
      ignoreHTTPSErrors: true,
      clientCertificates: origins.map((origin) => ({ origin, ...paths })),
    });
  }

  /** @param {number} monitor @param {NodeJS.Signals} signal */
  signal(monitor, signal) {
    process.kill(
      Number.parseInt(readFileSync(join(this.dir, `monitor-${monitor}`, "pid"), "utf8"), 10),
      signal,
    );
  }

  async close() {
    for (const step of this.undo.toReversed()) {
      await step();
    }
  }
}
