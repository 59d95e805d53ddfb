// For bench/reads: prints how long each screen takes to show its content, as the median of five.
// Arguments: the page's address, and the screens.

import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

const [root, ...screens] = process.argv.slice(2);
const executablePath = execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
const browser = await chromium.launch({ executablePath });
for (const screen of screens) {
  const times = [];
  while (times.length < 5) {
    const page = await browser.newPage();
    const began = performance.now();
    await page.goto(`${root}/#/${screen}`);
    await page.waitForFunction(() =>
      document.querySelector("main :is(.row, td), #alert:not(:empty)"),
    );
    const failed = (await page.locator("#alert").innerText()) !== "";
    times.push({ ms: Math.round(performance.now() - began), failed });
    await page.close();
  }
  const median = times.sort((a, b) => a.ms - b.ms)[2];
  console.log(`${median?.ms} page #/${screen}${median?.failed ? " (failed)" : ""}`);
}
await browser.close();
