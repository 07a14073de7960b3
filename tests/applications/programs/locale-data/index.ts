// Runs on workerd, and recovers a locale's patterns and names from what `Intl` formats.

import { DurableObject } from "cloudflare:workers";

import {
  type LocaleData,
  PATTERN_TABLES,
  type PatternOptions,
} from "../../../../crates/javascript/builtins/intl-data.ts";

/** Each numeric field of this time has one digit, so padding shows. */
const SAMPLE_TIME_MS = Date.UTC(2027, 0, 5, 3, 4, 6);

const NAME_TIMES: Record<string, number[]> = {
  month: Array.from({ length: 12 }, (_, month) => Date.UTC(2027, month, 5)),
  weekday: Array.from({ length: 7 }, (_, weekday) => Date.UTC(2027, 0, 3 + weekday)),
  hour: Array.from({ length: 24 }, (_, hour) => Date.UTC(2027, 0, 5, hour, 4)),
};
NAME_TIMES.dayPeriod = NAME_TIMES.hour;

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
  const pattern = format.formatToParts(SAMPLE_TIME_MS).map(({ type, value }, index) => {
    if (type === "literal") return value;
    if (type === "timeZoneName") return `{${type}}`;
    if (!(type in NAME_TIMES)) return value.length === 2 ? `{${type}:2}` : `{${type}}`;
    const values = NAME_TIMES[type].map((timeMs) => format.formatToParts(timeMs)[index].value);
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

export class Extractor extends DurableObject {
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
      patterns,
      tables: Object.fromEntries(tables),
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
