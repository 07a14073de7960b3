// `Intl.RelativeTimeFormat`.

import { RELATIVE_TIME_UNITS, type RelativeTimeData, TEXT_WIDTHS } from "./intl-data.ts";
import {
  convertOptions,
  getBaseName,
  getChoice,
  localeHost,
  type Options,
  rejectOption,
  selectNumberLocale,
} from "./intl-locale.ts";
import { NumberFormat } from "./intl-number.ts";

const MAX_FRACTION_DIGITS = 3;
/** V8 uses the phrase of an integer, such as "tomorrow", for every value within this distance of it. */
const PHRASE_TOLERANCE = 0.005;

const relativeTimeData = new Map<string, RelativeTimeData>();

function getRelativeTimeData(locale: string): RelativeTimeData {
  const data =
    relativeTimeData.get(locale) ??
    (JSON.parse(
      localeHost.findRelativeTimeData(locale) ?? rejectOption(`the locale ${locale}`),
    ) as RelativeTimeData);
  relativeTimeData.set(locale, data);
  return data;
}

export class RelativeTimeFormat {
  readonly #options;
  readonly #templates: RelativeTimeData[string];
  readonly #numberFormat: NumberFormat;

  constructor(locales?: unknown, rawOptions?: unknown) {
    const locale = selectNumberLocale(locales);
    const options = convertOptions(rawOptions, { numberingSystem: "latn" });
    const style = getChoice(options, "style", TEXT_WIDTHS) ?? "long";
    const numeric = getChoice(options, "numeric", ["always", "auto"]) ?? "always";
    this.#options = { locale, style, numeric, numberingSystem: "latn" };
    this.#templates = getRelativeTimeData(getBaseName(locale))[style];
    this.#numberFormat = new NumberFormat(locale, { roundingMode: "halfEven" });
  }

  format(rawValue: unknown, rawUnit: unknown): string {
    const [value, unit] = [+(rawValue as number), `${rawUnit}`.replace(/s$/, "")];
    if (!Number.isFinite(value)) throw new RangeError(`the value ${value} is not finite`);
    if (!RELATIVE_TIME_UNITS.includes(unit))
      throw new RangeError(`the unit must be one of ${RELATIVE_TIME_UNITS.join(", ")}, not ${rawUnit}`);
    const { locale, numeric } = this.#options;
    const templates = this.#templates[unit];
    const integer = Math.round(value);
    if (numeric === "auto" && Math.abs(value - integer) < PHRASE_TOLERANCE && integer in templates)
      return templates[integer];
    const sign = value < 0 || Object.is(value, -0) ? "-" : "+";
    const magnitude = Math.abs(value);
    const decimalText = `${magnitude}`.replace("e+", "e");
    const roundedText = localeHost.roundDecimal(decimalText, 0, MAX_FRACTION_DIGITS, false, "halfEven");
    const category = localeHost.selectPluralCategory(locale, roundedText);
    return (templates[sign + category] ?? templates[`${sign}other`]).replace(
      "#",
      this.#numberFormat.format(magnitude),
    );
  }

  resolvedOptions(): Options {
    return { ...this.#options };
  }
}
