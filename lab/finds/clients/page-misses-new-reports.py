#!/usr/bin/env python3
"""The reports are at their retention's size, so each new one pushes an old one out. The open page
should list each new report within 10 s. CONTROL=1 sets no limit. It needs `npm ci` in web/."""

import shutil
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL
from harness.setups.till import TillRun, until

BROWSER = """
import { chromium } from "playwright-core";
import { createInterface } from "node:readline";
const browser = await chromium.launch({ executablePath: process.argv[1] });
const page = await browser.newPage();
await page.goto(process.argv[2]);
for await (const _ of createInterface(process.stdin)) {
  console.log((await page.innerText("body")).replace(/\\s+/g, " "));
}
await browser.close();
"""
with TillRun() as run:
    run.up(monitors=1)
    shop = run.shop("shop")
    time.sleep(3)
    for burst in range(12):
        shop.tell(f"bads early{burst} 200")
        time.sleep(1)
    until("2,400 reports", 60, lambda: run.get("status")["reports"] == 2400)
    if not CONTROL:
        run.cli("retention", "--reports-size", "1m")
        until("a deletion", 30, lambda: run.get("status")["reports"] < 2400)
    browser = subprocess.Popen(
        ["node", "--input-type=module", "-e", BROWSER, shutil.which("chromium"), run.url(0)],
        cwd="web",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )

    def text():
        print(file=browser.stdin, flush=True)
        return browser.stdout.readline()

    try:
        until("the page", 60, lambda: "early11" in text())
        missed = 0
        for order in range(200, 205):
            time.sleep(18)
            shop.tell(f"bad later-0{order}")
            until("its report", 30, lambda: run.get(f"reports?key=later-0{order}")["reports"])
            shown = until("", 10, lambda: f"later-0{order}" in text(), must=False)
            print(f"later-0{order} is stored, and the page", "lists it" if shown else "does not")
            if not shown:
                print("  " + text()[:200])
                missed += 1
    finally:
        browser.stdin.close()
        browser.wait()
print(f"the page missed {missed} of 5 new reports")
sys.exit(1 if missed else 0)
