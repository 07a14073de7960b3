// `performance`, with the marks and measures of User Timing. The entities of an isolate share these entries.

import { getMonotonicTimeMs } from "../globals.ts";

interface Entry {
  name: string;
  entryType: "mark" | "measure";
  startTime: number;
  duration: number;
  detail: unknown;
}

interface MeasureOptions {
  start?: number | string;
  end?: number | string;
  duration?: number;
  detail?: unknown;
}

/** Beyond this, the oldest entry is dropped. */
const MAX_ENTRY_COUNT = 1000;

let entries: Entry[] = [];

function addEntry(entry: Entry): Entry {
  if (entries.push(Object.freeze(entry)) > MAX_ENTRY_COUNT) entries.shift();
  return entry;
}

function listEntries(type?: string, name?: string): Entry[] {
  return entries
    .filter((entry) => (type ?? entry.entryType) === entry.entryType && (name ?? entry.name) === entry.name)
    .sort((left, right) => left.startTime - right.startTime);
}

function removeEntries(type: string, name: string | undefined): void {
  const removedEntries = new Set(listEntries(type, name));
  entries = entries.filter((entry) => !removedEntries.has(entry));
}

function resolveTime(timeOrMark: number | string | undefined): number | undefined {
  if (typeof timeOrMark !== "string") return timeOrMark;
  const mark = entries.findLast(({ entryType, name }) => entryType === "mark" && name === timeOrMark);
  if (mark === undefined) throw new DOMException(`there is no mark "${timeOrMark}"`, "SyntaxError");
  return mark.startTime;
}

export const performance = {
  now: getMonotonicTimeMs,
  /** QuickJS counts its own from the machine's start. */
  get timeOrigin(): number {
    return Date.now() - getMonotonicTimeMs();
  },
  mark(name: string, options?: { startTime?: number; detail?: unknown }): Entry {
    const { startTime = getMonotonicTimeMs(), detail = null } = options ?? {};
    return addEntry({ name: `${name}`, entryType: "mark", startTime, duration: 0, detail });
  },
  measure(name: string, startOrOptions?: string | MeasureOptions, endMark?: string): Entry {
    const options = typeof startOrOptions === "string" ? { start: startOrOptions } : (startOrOptions ?? {});
    const { duration, detail = null } = options;
    const [start, end] = [resolveTime(options.start), resolveTime(options.end ?? endMark)];
    const endTime =
      end ?? (start === undefined || duration === undefined ? getMonotonicTimeMs() : start + duration);
    const startTime = start ?? (duration === undefined ? 0 : endTime - duration);
    return addEntry({
      name: `${name}`,
      entryType: "measure",
      startTime,
      duration: endTime - startTime,
      detail,
    });
  },
  getEntries: (): Entry[] => listEntries(),
  getEntriesByName: (name: string, type?: string): Entry[] => listEntries(type, `${name}`),
  getEntriesByType: (type: string): Entry[] => listEntries(`${type}`),
  clearMarks: (name?: string): void => removeEntries("mark", name),
  clearMeasures: (name?: string): void => removeEntries("measure", name),
};
