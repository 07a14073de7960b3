// Writes crates/javascript/locale-data.tsv from the CLDR data in workerd. Run it after an upgrade of workerd, or
// after adding a locale: node --import tsx tests/applications/generate-locale-data.ts

import { writeFileSync } from "node:fs";
import { join } from "node:path";

import { startWorkerd } from "./workerd.ts";

const LOCALES = `en en-US en-GB en-CA en-AU en-IE en-IN en-NZ en-SG de de-DE de-CH fr fr-FR fr-CA es es-ES es-MX it it-IT
  pt pt-BR pt-PT nl nl-NL sv sv-SE da da-DK nb nb-NO fi fi-FI pl pl-PL tr tr-TR ru ru-RU ja ja-JP ko ko-KR zh zh-CN`;

const workerd = await startWorkerd(join(import.meta.dirname, "programs/locale-data"), ["Extractor"]);
const localesByData = new Map<string, string[]>();
for (const locale of LOCALES.split(/\s+/)) {
  const json = JSON.stringify(await workerd.callMethod("Extractor/a", "extractLocaleData", locale));
  localesByData.set(json, [...(localesByData.get(json) ?? []), locale]);
}
await workerd.stop();
writeFileSync(
  join(import.meta.dirname, "../../crates/javascript/locale-data.tsv"),
  Array.from(localesByData, ([json, locales]) => `${locales.join(" ")}\t${json}\n`).join(""),
);
