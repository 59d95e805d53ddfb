// Saves a picture of a report's page. Usage: node photograph.mjs ADDRESS FILE
import { execFileSync } from "node:child_process";
import { createRequire } from "node:module";

const [address, path] = process.argv.slice(2);
const { chromium } = createRequire(new URL("../../web/", import.meta.url))("playwright-core");
const executablePath = execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
const browser = await chromium.launch({ executablePath });
const page = await browser.newPage({ viewport: { width: 1500, height: 900 } });
await page.goto(address);
await page.locator("main svg").first().waitFor();
await page.getByText("Loading…").waitFor({ state: "detached" });
await page.screenshot({ path, fullPage: true });
await browser.close();
