import { execFile, execFileSync, spawn } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

const COMMAND = process.env.CAUSELINE ?? fileURLToPath(new URL("../../causeline", import.meta.url));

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
    await this.run("up", "--monitors=3", "--memory=384m", "--tls");
    const gateway = spawn(COMMAND, ["web", "--port=0", "--dir", this.dir], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    this.undo.push(() => gateway.kill());
    const line = await createInterface(gateway.stdout)[Symbol.asyncIterator]().next();
    const browser = await chromium.launch({
      executablePath:
        process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    });
    this.undo.push(() => browser.close());
    const page = await browser.newPage({ viewport: { width: 1500, height: 900 } });
    await page.goto(line.value.replace("Open ", ""));
    return page;
  }

  async close() {
    for (const step of this.undo.toReversed()) {
      await step();
    }
  }
}
