// Runs on workerd, and recovers a locale's patterns and names from what `Intl` formats.

import { DurableObject } from "cloudflare:workers";

import {
  type LocaleData,
  PATTERN_TABLES,
  type PatternOptions,
  RELATIVE_TIME_UNITS,
  type RelativeTimeData,
  TEXT_WIDTHS,
} from "../../../../crates/javascript/builtins/intl-data.ts";

/** Returns a time on the fifth day of a month of the locale's calendar. In month 0, its fields have one digit, so padding shows. */
function getSampleTime(locale: string, month = 0): number {
  return locale.endsWith("-indian")
    ? Date.UTC(2027, 2, 26 + 31 * month, 3, 4, 6)
    : Date.UTC(2027, month, 5, 3, 4, 6);
}

const NAME_TIMES: Record<string, number[]> = {
  weekday: Array.from({ length: 7 }, (_, weekday) => Date.UTC(2027, 0, 3 + weekday)),
  dayPeriod: Array.from({ length: 24 }, (_, hour) => Date.UTC(2027, 0, 5, hour, 4)),
};

/** They cover each plural category of the supported locales. */
const PLURAL_SAMPLES = [1, 2, 5, 1.5, 1_000_000];

/** Returns the index of `value` in `pool`, to which it is appended if it is new. */
function intern<T>(pool: T[], value: T): number {
  const index = pool.findIndex((other) => String(other) === String(value));
  return index >= 0 ? index : pool.push(value) - 1;
}

function listCombinations(table: Record<string, unknown[]>): PatternOptions[] {
  return Object.entries(table).reduce<object[]>(
    (prefixes, [name, values]) =>
      prefixes.flatMap((prefix) => values.map((value) => ({ ...prefix, [name]: value }))),
    [{}],
  );
}

function extractPattern(locale: string, options: PatternOptions, names: string[]): string {
  const format = new Intl.DateTimeFormat(locale, options as object);
  const monthTimes = Array.from({ length: 12 }, (_, month) => getSampleTime(locale, month));
  const pattern = format.formatToParts(monthTimes[0]).map(({ type, value }, index) => {
    if (type === "literal") return value;
    if (type === "timeZoneName" || type === "era") return `{${type}}`;
    const times = type === "month" ? monthTimes : NAME_TIMES[type];
    if (!times) return value.length === 2 ? `{${type}:2}` : `{${type}}`;
    const values = times.map((timeMs) => format.formatToParts(timeMs)[index].value);
    return `{${type}@${intern(names, values.join("|"))}}`;
  });
  return pattern.join("");
}

function extractConnector(locale: string, options: PatternOptions, names: string[]): string {
  const [dateOptions, timeOptions] = [
    { ...options, day: "numeric" },
    { hour: "numeric", minute: "2-digit" },
  ];
  return extractPattern(locale, { ...dateOptions, ...timeOptions }, names)
    .replace(extractPattern(locale, dateOptions, names), "{date}")
    .replace(extractPattern(locale, timeOptions, names), "{time}");
}

function extractNumberTemplate(locale: string, options: Intl.NumberFormatOptions): string {
  const formatTemplate = (value: number, signDisplay?: "always"): string =>
    new Intl.NumberFormat(locale, { ...options, signDisplay, maximumFractionDigits: 0 })
      .formatToParts(value)
      .map((part) => (part.type === "integer" ? "#" : part.type === "currency" ? "¤" : part.value))
      .join("");
  return [formatTemplate(1), formatTemplate(-1), formatTemplate(1, "always")].join("|");
}

function extractCurrencies(locale: string, templates: string[]): LocaleData["currencies"] {
  const describeCurrency = (currency: string, currencyDisplay: "code"): [string, number] => {
    const options = { style: "currency", currency, currencyDisplay } as const;
    const parts = new Intl.NumberFormat(locale, options).formatToParts(1);
    return [
      parts.find(({ type }) => type === "currency")?.value ?? currency,
      intern(templates, extractNumberTemplate(locale, options)),
    ];
  };
  const currencies: LocaleData["currencies"] = { code: {}, symbol: {}, narrowSymbol: {} };
  for (const currency of Intl.supportedValuesOf("currency")) {
    let fallback = [currency, 2];
    for (const [display, exceptions] of Object.entries(currencies)) {
      const description = describeCurrency(currency, display as "code");
      if (String(description) !== String(fallback)) exceptions[currency] = description;
      fallback = description;
    }
  }
  return currencies;
}

function extractEras(locale: string, width: string): string[] {
  const format = new Intl.DateTimeFormat(locale, {
    era: width as "short",
    year: "numeric",
    month: "numeric",
    day: "numeric",
  });
  return [Date.UTC(-100, 0), getSampleTime(locale)].map(
    (timeMs) => format.formatToParts(timeMs).find(({ type }) => type === "era")?.value ?? "",
  );
}

function extractOffsetSymbols(locale: string): string[] {
  const [positive, negative] = ["+05:30", "-05:30"].map((timeZone) => {
    const parts = new Intl.DateTimeFormat(locale, { timeZone, timeZoneName: "longOffset" }).formatToParts(0);
    return parts.find(({ type }) => type === "timeZoneName")?.value.split(/05|30/) ?? [];
  });
  return [positive[0], negative[0], positive[1]];
}

function extractRelativeTemplates(locale: string, style: "long", unit: "day"): Record<string, string> {
  const [format, phraseFormat] = (["always", "auto"] as const).map(
    (numeric) => new Intl.RelativeTimeFormat(locale, { style, numeric }),
  );
  const templates: Record<string, string> = {};
  for (const value of PLURAL_SAMPLES.flatMap((sample) => [sample, -sample])) {
    const texts = format
      .formatToParts(value, unit)
      .map((part) => (part.type === "literal" ? part.value : "#"));
    templates[(value < 0 ? "-" : "+") + new Intl.PluralRules(locale).select(value)] = texts
      .join("")
      .replace(/#+/, "#");
  }
  for (const value of [-2, -1, 0, 1, 2])
    if (phraseFormat.format(value, unit) !== format.format(value, unit))
      templates[value] = phraseFormat.format(value, unit);
  return templates;
}

function findCanonicalZone(timeZone: string): string | undefined {
  try {
    return new Intl.DateTimeFormat("en", { timeZone }).resolvedOptions().timeZone;
  } catch {
    return undefined;
  }
}

export class Extractor extends DurableObject {
  /** Returns each canonical name with its aliases of three letters, most of which the IANA database lacks. */
  listTimeZones(): string[][] {
    const zones = new Map(Intl.supportedValuesOf("timeZone").map((name) => [name, [name]]));
    const letters = [..."ABCDEFGHIJKLMNOPQRSTUVWXYZ"];
    for (const alias of letters.flatMap((first) => letters.map((second) => `${first}${second}T`)))
      zones.get(findCanonicalZone(alias) ?? "")?.push(alias);
    return [...zones.values()];
  }

  extractRelativeTimeData(locale: string): RelativeTimeData {
    const extractStyle = (style: string): RelativeTimeData[string] =>
      Object.fromEntries(
        RELATIVE_TIME_UNITS.map((unit) => [
          unit,
          extractRelativeTemplates(locale, style as "long", unit as "day"),
        ]),
      );
    return Object.fromEntries(TEXT_WIDTHS.map((style) => [style, extractStyle(style)]));
  }

  extractLocaleData(locale: string): LocaleData {
    const [names, patterns]: string[][] = [[], []];
    const tables = Object.entries(PATTERN_TABLES).map(([name, table]) => {
      const extract = name === "connector" ? extractConnector : extractPattern;
      return [
        name,
        listCombinations(table).map((options) => intern(patterns, extract(locale, options, names))),
      ];
    });
    const templates = (["decimal", "percent", "currency"] as const).map((style) =>
      extractNumberTemplate(locale, { style, currency: "XYZ" }),
    );
    const digitCounts = Intl.supportedValuesOf("currency").map((currency) => [
      currency,
      new Intl.NumberFormat(locale, { style: "currency", currency }).resolvedOptions().maximumFractionDigits,
    ]);
    return {
      names,
      eras: Object.fromEntries(TEXT_WIDTHS.map((width) => [width, extractEras(locale, width)])),
      patterns,
      tables: Object.fromEntries(tables),
      offsetSymbols: extractOffsetSymbols(locale),
      hourCycles: [undefined, true].map(
        (hour12) =>
          `${new Intl.DateTimeFormat(locale, { hour: "numeric", hour12 }).resolvedOptions().hourCycle}`,
      ),
      templates,
      currencies: extractCurrencies(locale, templates),
      currencyDigits: Object.fromEntries(digitCounts.filter(([, digitCount]) => digitCount !== 2)),
      notANumber: NaN.toLocaleString(locale),
    };
  }
}
