// Writes the files of crates/javascript/intl-data from the CLDR data in workerd. Run it after an upgrade of workerd, or
// after adding a locale: node --import tsx tests/applications/generate-locale-data.ts

import { writeFileSync } from "node:fs";
import { join } from "node:path";

import { startWorkerd } from "./workerd.ts";

const LOCALES = `en en-US en-GB en-CA en-AU en-IE en-IN en-NZ en-SG de de-DE de-CH fr fr-FR fr-CA es es-ES es-MX it it-IT
  pt pt-BR pt-PT nl nl-NL sv sv-SE da da-DK nb nb-NO fi fi-FI pl pl-PL tr tr-TR ru ru-RU ja ja-JP ko ko-KR zh zh-CN`;

/** The Temporal polyfills need these. */
const CALENDAR_LOCALES = ["en-u-ca-iso8601", "en-US-u-ca-iso8601", "en-u-ca-indian", "en-US-u-ca-indian"];

const workerd = await startWorkerd(join(import.meta.dirname, "programs/locale-data"), ["Extractor"]);

function writeLines(fileName: string, lines: string[]): void {
  writeFileSync(
    join(import.meta.dirname, "../../crates/javascript/intl-data", fileName),
    `${lines.join("\n")}\n`,
  );
}

async function writeLocaleTable(fileName: string, method: string, locales: string[]): Promise<void> {
  const localesByData = new Map<string, string[]>();
  for (const locale of locales) {
    const json = JSON.stringify(await workerd.callMethod("Extractor/a", method, locale));
    localesByData.set(json, [...(localesByData.get(json) ?? []), locale]);
  }
  writeLines(
    fileName,
    Array.from(localesByData, ([json, tags]) => `${tags.join(" ")}\t${json}`),
  );
}

await writeLocaleTable("locales.tsv", "extractLocaleData", [...LOCALES.split(/\s+/), ...CALENDAR_LOCALES]);
await writeLocaleTable("relative-times.tsv", "extractRelativeTimeData", LOCALES.split(/\s+/));
const zones = await workerd.callMethod<string[][]>("Extractor/a", "listTimeZones");
writeLines(
  "time-zones.txt",
  zones.map((names) => names.join(" ")),
);
await workerd.stop();
