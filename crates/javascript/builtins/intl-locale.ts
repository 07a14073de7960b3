// Locales and options for `Intl`. Whatever is not implemented exactly throws a `RangeError`.

import { host } from "./host.ts";
import type { LocaleData } from "./intl-data.ts";

/** The functions of `src/host/locale.rs`. */
export interface LocaleHost {
  canonicalizeLocale(tag: string): string;
  changeCase(tag: string, text: string, isUpper: boolean): string;
  createCollator(
    tag: string,
    sensitivity: string,
    ignoresPunctuation: boolean | undefined,
  ): (left: string, right: string) => number;
  roundDecimal(text: string, scale: number, digitCount: number, isSignificant: boolean, mode: string): string;
  formatDecimal(tag: string, text: string, grouping: string): string;
  findLocaleData(tag: string): string | undefined;
  getTimeZoneName(name: string): string;
  getOffsetSeconds(timeZone: string, timeMs: number): number;
  formatTimeZone(tag: string, field: string, timeZone: string, timeMs: number): string;
}

export type Options = Record<string, unknown>;

export const localeHost = host.createLocaleHost();

export const DEFAULT_LOCALE = "en-US";

const localeData = new Map<string, LocaleData>();

export function getLocaleData(locale: string): LocaleData {
  const data =
    localeData.get(locale) ??
    (JSON.parse(localeHost.findLocaleData(locale) ?? rejectOption(`the locale ${locale}`)) as LocaleData);
  localeData.set(locale, data);
  return data;
}

export function rejectOption(description: string): never {
  throw new RangeError(`${description} is not supported`);
}

export function getCanonicalLocales(locales: unknown = []): string[] {
  const tags = (
    typeof locales === "string" ? [locales] : Array.prototype.filter.call(locales, () => true)
  ).map((tag: unknown) => {
    if (typeof tag !== "string" && Object(tag) !== tag) throw new TypeError("a locale must be a string");
    return localeHost.canonicalizeLocale(`${tag}`.toWellFormed());
  });
  return [...new Set(tags)];
}

export function listSupportedLocales(locales: unknown): string[] {
  const tags = getCanonicalLocales(locales);
  tags.forEach(selectLocale);
  return tags;
}

export function selectLocale(locales: unknown): string {
  if (locales === undefined) return DEFAULT_LOCALE;
  // "default" is a well-formed tag that no locale has, and a common way to request the default.
  const [locale = DEFAULT_LOCALE] = locales === "default" ? [] : getCanonicalLocales(locales);
  getLocaleData(locale);
  return locale;
}

/** Converts `options`, and refuses each of `fixedValues` that has another value. */
export function convertOptions(options: unknown, fixedValues: Options): Options {
  if (options === null) throw new TypeError("options must not be null");
  const converted = Object(options) as Options;
  for (const [name, fixedValue] of Object.entries(fixedValues)) {
    const value = converted[name];
    if (value !== undefined && value !== fixedValue) rejectOption(`the option ${name} = ${String(value)}`);
  }
  getChoice(converted, "localeMatcher", ["lookup", "best fit"]);
  return converted;
}

export function getChoice(options: Options, name: string, choices: string[]): string | undefined {
  if (options[name] === undefined) return undefined;
  const value = `${options[name]}`;
  if (!choices.includes(value))
    throw new RangeError(`the option ${name} must be one of ${choices.join(", ")}, not ${value}`);
  return value;
}

export function getInteger(
  options: Options,
  name: string,
  minimum: number,
  maximum: number,
): number | undefined {
  if (options[name] === undefined) return undefined;
  const value = +(options[name] as number);
  if (!(value >= minimum && value <= maximum))
    throw new RangeError(`the option ${name} must be ${minimum} to ${maximum}, not ${value}`);
  return Math.floor(value);
}

export function omitUndefined(options: object): Options {
  return Object.fromEntries(Object.entries(options).filter(([, value]) => value !== undefined));
}
