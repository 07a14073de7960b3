// Locales and options for `Intl`. Whatever is not implemented exactly throws a `RangeError`.

import { host } from "./host.ts";
import type { LocaleData } from "./intl-data.ts";

/** The functions of `src/host/locale/`. */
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
  findRelativeTimeData(tag: string): string | undefined;
  selectPluralCategory(tag: string, decimalText: string): string;
  /** Returns the first day of the week, followed by the days of the weekend. Monday is 1. */
  getWeekDays(tag: string): number[];
  /** Returns the language, the script and the region, each of which can be empty. */
  listSubtags(tag: string): string[];
  findKeyword(tag: string, key: string): string | undefined;
  /** Both dates are a year, a month from 0 and a day. */
  convertToIndianDate(year: number, month: number, day: number): number[];
  canonicalizeTimeZone(name: string): string;
  listTimeZones(): string[];
  getOffsetSeconds(timeZone: string, timeMs: number): number;
  listTimeZoneNames(timeZone: string): string[];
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

/** Removes the extensions, such as `-u-hc-h23`. */
export function getBaseName(tag: string): string {
  return tag.replace(/-\w-.*/, "");
}

export class Locale {
  readonly #tag: string;

  constructor(tag: unknown, options?: unknown) {
    if (typeof tag !== "string" && Object(tag) !== tag) throw new TypeError("a locale must be a string");
    if (options !== undefined) rejectOption("the parameter options of Intl.Locale");
    this.#tag = localeHost.canonicalizeLocale(`${tag}`.toWellFormed());
  }

  get baseName(): string {
    return getBaseName(this.#tag);
  }

  get language(): string {
    return localeHost.listSubtags(this.#tag)[0];
  }

  get script(): string | undefined {
    return localeHost.listSubtags(this.#tag)[1] || undefined;
  }

  get region(): string | undefined {
    return localeHost.listSubtags(this.#tag)[2] || undefined;
  }

  get calendar(): string | undefined {
    return localeHost.findKeyword(this.#tag, "ca");
  }

  get hourCycle(): string | undefined {
    return localeHost.findKeyword(this.#tag, "hc");
  }

  get numberingSystem(): string | undefined {
    return localeHost.findKeyword(this.#tag, "nu");
  }

  getWeekInfo(): { firstDay: number; weekend: number[] } {
    const [firstDay, ...weekend] = localeHost.getWeekDays(this.#tag);
    const hasIsoWeeks = this.calendar === "iso8601" && localeHost.findKeyword(this.#tag, "fw") === undefined;
    return { firstDay: hasIsoWeeks ? 1 : firstDay, weekend };
  }

  toString(): string {
    return this.#tag;
  }
}

/** A language of 5 to 8 letters, such as `default` or `fullwide`, is well-formed, but no locale has one. */
const UNASSIGNED_LANGUAGE = /^[a-z]{5,8}$/i;

function listTags(locales: unknown = []): string[] {
  return (
    typeof locales === "string" || locales instanceof Locale
      ? [locales]
      : Array.prototype.filter.call(locales, () => true)
  ).map((tag: unknown) => {
    if (typeof tag !== "string" && Object(tag) !== tag) throw new TypeError("a locale must be a string");
    return `${tag}`.toWellFormed();
  });
}

export function getCanonicalLocales(locales: unknown): string[] {
  const tags = listTags(locales).map((tag) =>
    UNASSIGNED_LANGUAGE.test(tag) ? tag.toLowerCase() : localeHost.canonicalizeLocale(tag),
  );
  return [...new Set(tags)];
}

/** Omits the tags that V8 skips too, with which programs request the default locale. */
export function listAssignedLocales(locales: unknown): string[] {
  return getCanonicalLocales(locales).filter((tag) => !UNASSIGNED_LANGUAGE.test(tag));
}

export function listSupportedLocales(locales: unknown): string[] {
  const tags = listAssignedLocales(locales);
  for (const tag of tags) getLocaleData(getBaseName(tag));
  return tags;
}

/** Returns the requested tag, with its extensions. */
export function selectTag(locales: unknown): string {
  if (locales === undefined) return DEFAULT_LOCALE;
  const [tag = DEFAULT_LOCALE] = listAssignedLocales(locales);
  getLocaleData(getBaseName(tag));
  return tag;
}

/** Returns a tag without extensions, and refuses one that has any of `unsupportedKeys`. */
export function selectLocale(locales: unknown, unsupportedKeys: string[]): string {
  const tag = selectTag(locales);
  const baseName = getBaseName(tag);
  if (tag !== baseName && unsupportedKeys.some((key) => localeHost.findKeyword(tag, key) !== undefined))
    rejectOption(`the locale ${tag}`);
  return baseName;
}

/** Like `selectLocale`, for numbers. The result keeps `-u-nu-latn`. */
export function selectNumberLocale(locales: unknown): string {
  const tag = selectTag(locales);
  const isLatin = tag.includes("-u-") && localeHost.findKeyword(tag, "nu") === "latn";
  return isLatin ? `${getBaseName(tag)}-u-nu-latn` : selectLocale(tag, ["nu"]);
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
