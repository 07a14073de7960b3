// Headless Chromium for one test file. PINDB_CHROMIUM selects the program.

import { execSync } from "node:child_process";
import { after } from "node:test";

import { type Browser, chromium } from "playwright-core";

export async function launchBrowser(): Promise<Browser> {
  const browser = await chromium.launch({
    executablePath:
      process.env.PINDB_CHROMIUM ?? execSync("command -v chromium", { encoding: "utf8" }).trim(),
  });
  after(() => browser.close());
  return browser;
}
