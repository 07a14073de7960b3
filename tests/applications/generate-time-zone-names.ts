// Writes crates/javascript/intl-data/time-zone-names.tsv from the CLDR data in Node.js, since workerd's lacks some names.
// Run it after generate-locale-data.ts: node --import tsx tests/applications/generate-time-zone-names.ts
//
// A line has a zone, a Unix time in milliseconds, an offset in seconds, and the short and the long name in each of LOCALES.
// They name that offset from that time until the next line with the same zone and offset. An empty name means the offset.

import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";

const DIRECTORY = join(import.meta.dirname, "../../crates/javascript/intl-data");
const LOCALES = ["en-US", "en-GB", "en-CA"];
const [FIRST_TIME_MS, LAST_TIME_MS] = [Date.UTC(1840), Date.UTC(2040)];
/** No period of a zone is shorter. */
const STEP_MS = 6 * 86_400_000;

function parseOffsetSeconds(text: string): number {
  const [hours = 0, minutes = 0, seconds = 0] = (text.match(/\d+/g) ?? []).map(Number);
  return (text.includes("-") ? -1 : 1) * (hours * 3600 + minutes * 60 + seconds);
}

function listLines(timeZone: string): string[] {
  const createReader = (locale: string, timeZoneName: "short" | "long" | "longOffset") => {
    const format = new Intl.DateTimeFormat(locale, { timeZone, timeZoneName });
    return (timeMs: number): string => format.format(timeMs).split(", ").at(-1) ?? "";
  };
  const readOffset = createReader("en-US", "longOffset");
  const nameReaders = LOCALES.flatMap((locale) => [
    createReader(locale, "short"),
    createReader(locale, "long"),
  ]);
  const readState = (timeMs: number): string => readOffset(timeMs) + nameReaders[1](timeMs);
  const [lines, namesByOffset] = [[] as string[], new Map<number, string>()];
  const addPeriod = (startMs: number): void => {
    const offset = parseOffsetSeconds(readOffset(startMs));
    const names = nameReaders
      .map((read) => read(startMs).replace(/^GMT[+-].*/, ""))
      .join("\t")
      .trimEnd();
    if (names !== (namesByOffset.get(offset) ?? ""))
      lines.push([timeZone, startMs, offset, names].join("\t").trimEnd());
    namesByOffset.set(offset, names);
  };
  addPeriod(-8.64e15);
  for (let lowMs = FIRST_TIME_MS, state = readState(lowMs); lowMs < LAST_TIME_MS;) {
    let highMs = lowMs + STEP_MS;
    if (readState(highMs) !== state) {
      while (highMs - lowMs > 1) {
        const middleMs = Math.floor((lowMs + highMs) / 2);
        if (readState(middleMs) === state) lowMs = middleMs;
        else highMs = middleMs;
      }
      addPeriod(highMs);
      state = readState(highMs);
    }
    lowMs = highMs;
  }
  return lines;
}

const zones = readFileSync(join(DIRECTORY, "time-zones.txt"), "utf8").match(/^\S+/gm) ?? [];
const lines = [...new Set([...zones, "UTC"])].flatMap(listLines);
// Node.js 20 refuses an offset as a zone.
lines.push(["+00:00", 0, 0, ...LOCALES.flatMap(() => ["GMT", "Greenwich Mean Time"])].join("\t"));
writeFileSync(join(DIRECTORY, "time-zone-names.tsv"), `${lines.join("\n")}\n`);
