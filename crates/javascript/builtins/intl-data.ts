// The layout of the files in `intl-data/`. ICU4X selects date patterns and currency symbols by other rules than V8, so
// those come from these generated files. See journal/workerd-compatibility.md.

const NUMERIC_WIDTHS = [undefined, "numeric", "2-digit"];
export const TEXT_WIDTHS = ["short", "long", "narrow"];
const STYLES = [undefined, "short", "medium", "long", "full"];
const CLOCK = { hour12: [undefined, true, false] };
const CONNECTOR = { weekday: [undefined, ...TEXT_WIDTHS], month: [...NUMERIC_WIDTHS, ...TEXT_WIDTHS] };
const DATE = { ...CONNECTOR, year: NUMERIC_WIDTHS, day: NUMERIC_WIDTHS };
const TIME = { hour: NUMERIC_WIDTHS.slice(1), minute: NUMERIC_WIDTHS, second: NUMERIC_WIDTHS, ...CLOCK };

/** Each table has an entry for each combination of its options' values, with the last option varying fastest. */
export const PATTERN_TABLES = {
  date: DATE,
  dateWithEra: { ...DATE, era: ["short"] },
  time: { ...TIME, timeZoneName: [undefined, "short", "long", "shortOffset", "longOffset"] },
  weekdayAndTime: { weekday: TEXT_WIDTHS, ...TIME },
  connector: CONNECTOR,
  style: { dateStyle: STYLES, timeStyle: STYLES, ...CLOCK },
};

export type PatternOptions = Partial<
  Record<
    | "weekday"
    | "era"
    | "year"
    | "month"
    | "day"
    | "hour"
    | "minute"
    | "second"
    | "timeZoneName"
    | "dateStyle"
    | "timeStyle",
    string
  >
> & { hour12?: boolean; fractionalSecondDigits?: number };

export interface LocaleData {
  /** Lists of the texts for each month, weekday or hour's day period, separated by `|`. */
  names: string[];
  /** The names of the eras before and from the year 1, by width. */
  eras: Record<string, string[]>;
  /** `{day}` is a number, `{day:2}` its last two digits, and `{month@3}` an element of `names[3]`. */
  patterns: string[];
  /** Indexes of `patterns`. */
  tables: Record<keyof typeof PATTERN_TABLES, number[]>;
  /** The text before a positive offset from UTC, that before a negative one, and that between hours and minutes. */
  offsetSymbols: string[];
  /** The default hour cycle, and that of `hour12: true`. */
  hourCycles: string[];
  /**
   * `unsigned|negative|positive`, with `#` for the number and `¤` for the currency. The first three are for decimals,
   * percentages and currency codes.
   */
  templates: string[];
  /** The symbol and the index of the template, where they differ from those of the preceding display. */
  currencies: Record<"code" | "symbol" | "narrowSymbol", Record<string, [string, number]>>;
  /** The currencies that do not have 2 fraction digits. */
  currencyDigits: Record<string, number>;
  notANumber: string;
}

export const RELATIVE_TIME_UNITS = ["second", "minute", "hour", "day", "week", "month", "quarter", "year"];

/**
 * By style and unit. The keys of a unit's templates are a sign and a plural category, such as `-one`, with `#` for the
 * number, and the numbers that have a phrase, such as `-1` for "yesterday".
 */
export type RelativeTimeData = Record<string, Record<string, Record<string, string>>>;
