#!/usr/bin/env python3
"""The page is open through `causeline web`. The monitor that it reads from is removed from the
cluster, and still runs. The page should go on with another, and list a new report within 30 s.
CONTROL=1 removes another monitor. It needs `npm ci` in web/."""

import json
import shutil
import subprocess
import sys
import time
import urllib.request

sys.dont_write_bytecode = True
from harness.api import OPENER
from harness.script import CONTROL, PORT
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
    run.up()
    shop = run.shop("shop")
    run.await_steady()
    time.sleep(3)
    shop.tell("bad early")
    web = run.start(
        ["./causeline", "web", "--port", PORT + 50, "--dir", run.dir],
        stdout=subprocess.PIPE,
        text=True,
    )
    address = web.stdout.readline().split()[1]
    browser = subprocess.Popen(
        ["node", "--input-type=module", "-e", BROWSER, shutil.which("chromium"), address],
        cwd="web",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )

    def text():
        print(file=browser.stdin, flush=True)
        return browser.stdout.readline()

    def source():
        request = urllib.request.Request(
            f"http://127.0.0.1:{PORT + 50}/api/v1/status",
            headers={"Authorization": "Bearer " + address.split("token=")[1]},
        )
        return json.load(OPENER.open(request, timeout=15))["monitor"]

    try:
        until("the page", 60, lambda: "early" in text())
        time.sleep(20)
        used = source()
        names = [it["name"] for it in run.get("status")["monitors"]]
        removed = next(name for name in names if (name == used) != CONTROL)
        run.cli("monitors", "remove", removed)
        print(f"the page read from {used}, and {removed} is removed")
        time.sleep(10)
        shop.tell("bad later")
        until("its report", 30, lambda: run.get("reports?key=later")["reports"])
        shown = until("", 30, lambda: '"later"' in text(), must=False)
        print(f"the page reads from {source()}, and says: {text()[:300]}")
        print("causeline status says:", run.cli("status").stdout.splitlines()[:2])
    finally:
        browser.stdin.close()
        browser.wait()
print("the page", "lists" if shown else "does not list", "the new report")
sys.exit(0 if shown else 1)
