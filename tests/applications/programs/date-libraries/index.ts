// Time zone arithmetic by the common date libraries, which all read offsets from `Intl.DateTimeFormat`.

import { tzName, tzOffset, tzScan, TZDate } from "@date-fns/tz";
import { Temporal as ReferenceTemporal } from "@js-temporal/polyfill";
import { DurableObject } from "cloudflare:workers";
import { CronExpressionParser } from "cron-parser";
import { addDays, format, startOfDay } from "date-fns";
import { DateTime } from "luxon";
import { Temporal as CompactTemporal } from "temporal-polyfill/implementation";

type Observer = (timeZone: string, timeMs: number) => unknown;

function observeTemporal(Temporal: typeof ReferenceTemporal): Observer {
  return (timeZone, timeMs) => {
    const time = Temporal.Instant.fromEpochMilliseconds(timeMs).toZonedDateTimeISO(timeZone);
    const ambiguousTime = time.with({ hour: 2, minute: 30 }, { disambiguation: "later", offset: "ignore" });
    return [
      [time, time.add({ days: 1 }), time.startOfDay(), ambiguousTime].map(String),
      time.hoursInDay,
      String(time.until(time.add({ hours: 1000, milliseconds: 1 }), { largestUnit: "month" })),
      time.equals(time.withTimeZone("Asia/Kolkata")),
      time.toPlainDate().toLocaleString("de-DE", { dateStyle: "full" }),
      time.toInstant().toLocaleString("en-US", { timeZone }),
    ];
  };
}

const OBSERVERS: Record<string, Observer> = {
  luxon(zone, timeMs) {
    const time = DateTime.fromMillis(timeMs, { zone });
    const base = time.minus({ days: 3 });
    return [
      [time, time.plus({ days: 1 }), time.startOf("day"), time.set({ hour: 2, minute: 30 })].map((other) =>
        other.toISO(),
      ),
      [time.offset, time.isInDST, time.localWeekday, time.localWeekNumber],
      time.toFormat("cccc d LLLL y G, h:mm a ZZ"),
      time.setLocale("fr").toFormat("cccc d LLLL y G"),
      time.setLocale("de").toLocaleString(DateTime.DATETIME_MED),
      ["en-US", "pl"].flatMap((locale) => [
        time.toRelative({ base, locale }),
        time.toRelativeCalendar({ base, locale }),
      ]),
    ];
  },
  "date-fns"(timeZone, timeMs) {
    const time = new TZDate(timeMs, timeZone);
    return [
      tzOffset(timeZone, new Date(timeMs)),
      [time, addDays(time, 1), startOfDay(time)].map((other) => format(other, "yyyy-MM-dd HH:mm:ss xxx")),
      tzScan(timeZone, { start: new Date(timeMs), end: addDays(timeMs, 40) }).map(({ date, offset }) => [
        +date,
        offset,
      ]),
    ];
  },
  "cron-parser": (tz, timeMs) =>
    CronExpressionParser.parse("30 2 * * *", { tz, currentDate: new Date(timeMs) })
      .take(3)
      .map((time) => time.toISOString()),
  "@js-temporal/polyfill": observeTemporal(ReferenceTemporal),
  "temporal-polyfill": observeTemporal(CompactTemporal as unknown as typeof ReferenceTemporal),
  "zone names": (timeZone, timeMs) => [
    DateTime.fromMillis(timeMs, { zone: timeZone }).toFormat("ZZZZ, ZZZZZ"),
    tzName(timeZone, new Date(timeMs)),
  ],
  "all zone names": (timeZone, timeMs) =>
    ["en-US", "en-GB", "en-CA"].flatMap((locale) =>
      (["short", "long"] as const).map((timeZoneName) =>
        new Intl.DateTimeFormat(locale, { timeZone, timeZoneName }).format(timeMs),
      ),
    ),
  "unassigned languages": (timeZone, timeMs) =>
    ["default", "FullWide", ["default"], ["fullwide", "de"]].map((locales) => [
      new Date(timeMs).toLocaleString(locales, { timeZone, month: "long" }),
      (timeMs * 1e12).toLocaleString(locales, { useGrouping: false }),
      "i".toLocaleUpperCase(locales),
      Intl.getCanonicalLocales(locales),
      Intl.NumberFormat.supportedLocalesOf(locales),
    ]),
  Intl(timeZone, timeMs) {
    const zoneFormat = new Intl.DateTimeFormat("en-US", { timeZone, timeZoneName: "longOffset" });
    return [zoneFormat.resolvedOptions().timeZone, zoneFormat.format(timeMs)];
  },
};

export class Calendar extends DurableObject {
  listTimeZones(): string[] {
    return Intl.supportedValuesOf("timeZone");
  }

  parseDates(texts: string[]): string[] {
    return texts.map((text) => `${Date.parse(text)}`);
  }

  observeLibrary(library: string, timeZone: string, times: number[]): unknown[] {
    return times.map((timeMs) => {
      try {
        return OBSERVERS[library](timeZone, timeMs);
      } catch (error) {
        return { error: (error as Error).name };
      }
    });
  }
}
