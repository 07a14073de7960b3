import type { Expression } from "./expressions.ts";

const TIMES = ["2027-03-05T03:04:05.678Z", "2027-07-11T17:30:00Z", "1999-12-31T00:00:00Z"];
const NUMBERS = [0, -0, 1.005, -1234.5, 2.5, 12345678.9, 0.000125, 1e21, -Infinity, NaN, 2n ** 70n];
const RELATIVE_TIMES = [
  0, -0, 1, -1, 2, -2, 3, 5, -11, 21, 22, 1.5, -0.999, 1.006, 0.0625, 1234, -12345, 2_000_000,
];
const WORDS = "a10 a2 A a ä Z z å ö o ñ n ch c-h é e E aa ı i I ß ss _ 1 я Я あ ア 中 文 한 ł".split(" ");
const TIME_ZONES =
  "UTC America/New_York europe/berlin America/Los_Angeles America/Sao_Paulo Asia/Tokyo Asia/Kolkata Asia/Calcutta Australia/Sydney Etc/GMT+5 GMT EST +05:30 Mars/Olympus".split(
    " ",
  );

/** Returns each combination of one value for each option. */
function combineOptions(choices: Record<string, unknown[]>): object[] {
  return Object.entries(choices).reduce<object[]>(
    (combinations, [name, values]) =>
      combinations.flatMap((options) => values.map((value) => ({ ...options, [name]: value }))),
    [{}],
  );
}

const NUMERIC = ["numeric", "2-digit"];
const STYLES = [undefined, "short", "medium", "long", "full"];

const DATE_OPTIONS = [
  {
    weekday: [undefined, "short", "long"],
    year: [undefined, ...NUMERIC],
    month: [undefined, ...NUMERIC, "short", "long"],
    day: [undefined, ...NUMERIC],
  },
  { weekday: [undefined, "narrow"], month: [undefined, "narrow"], day: [undefined, "numeric"] },
  {
    hour: [undefined, ...NUMERIC],
    minute: [undefined, ...NUMERIC],
    second: [undefined, ...NUMERIC],
    hour12: [undefined, true, false],
  },
  {
    hour: NUMERIC,
    minute: [undefined, ...NUMERIC],
    timeZoneName: ["short", "long", "shortOffset", "longOffset"],
  },
  {
    weekday: [undefined, "short", "long"],
    year: [undefined, "numeric"],
    month: [...NUMERIC, "short", "long"],
    day: NUMERIC,
    hour: NUMERIC,
    minute: ["2-digit"],
  },
  { weekday: ["short", "long"], hour: NUMERIC, minute: ["2-digit"] },
  { dateStyle: STYLES, timeStyle: STYLES, hour12: [undefined, true, false] },
  { timeZoneName: [undefined, "short", "long", "shortOffset", "longOffset"], timeZone: TIME_ZONES },
  { hour: ["numeric"], minute: ["numeric"], second: ["numeric"], fractionalSecondDigits: [1, 3] },
  { hourCycle: ["h11", "h12", "h23", "h24"], hour: [undefined, ...NUMERIC], minute: [undefined, "2-digit"] },
  { hourCycle: ["h12", "h23"], timeStyle: STYLES },
  { hourCycle: ["h11", "h24"], timeStyle: ["short", "medium"] },
  {
    era: ["short", "long", "narrow"],
    weekday: [undefined, "long"],
    year: [undefined, "numeric"],
    month: [undefined, ...NUMERIC, "long"],
    day: [undefined, "numeric"],
    hour: [undefined, "numeric"],
  },
  // The locale data has no entry for these combinations.
  {
    weekday: [undefined, "narrow"],
    year: [undefined, "2-digit"],
    month: [undefined, "2-digit", "long", "narrow"],
    day: [undefined, "2-digit"],
    hour: ["2-digit"],
    minute: [undefined, "numeric"],
    hour12: [true, false],
  },
] as Record<string, unknown[]>[];

const NUMBER_OPTIONS = [
  {
    style: ["decimal", "percent", "currency"],
    currency: ["EUR"],
    signDisplay: ["auto", "always", "never", "exceptZero", "negative"],
  },
  {
    style: ["currency"],
    currency: ["USD", "GBP", "jpy", "CHF", "KWD", "SEK", "INR", "CAD", "HUF", "XYZ"],
    currencyDisplay: ["symbol", "narrowSymbol", "code", "name"],
  },
  {
    style: ["decimal", "percent", "currency"],
    currency: ["USD"],
    minimumFractionDigits: [undefined, 0, 4],
    maximumFractionDigits: [undefined, 0, 2],
  },
  {
    minimumSignificantDigits: [undefined, 3],
    maximumSignificantDigits: [undefined, 3],
    minimumIntegerDigits: [1, 2, 5],
  },
  { useGrouping: [true, false, "min2", "false"] },
  {
    maximumFractionDigits: [0],
    roundingMode: ["ceil", "floor", "expand", "trunc", "halfEven", "halfCeil", "halfFloor", "halfTrunc"],
  },
  { minimumFractionDigits: [2], trailingZeroDisplay: ["stripIfInteger"] },
  { notation: ["compact", "scientific"] },
] as Record<string, unknown[]>[];

const COLLATOR_OPTIONS = {
  sensitivity: [undefined, "base", "accent", "case"],
  numeric: [false, true],
  caseFirst: [undefined, "upper"],
  ignorePunctuation: [false, true],
};

export function* listLocaleExpressions(locale: string): Generator<Expression> {
  for (const options of DATE_OPTIONS.flatMap(combineOptions))
    yield [
      `date ${JSON.stringify(options)}`,
      () => TIMES.map((time) => new Date(time).toLocaleString(locale, options)),
    ];
  for (const options of combineOptions({
    timeZoneName: [undefined, "short"],
    hour: [undefined, "numeric"],
    weekday: [undefined, "long"],
  })) {
    for (const method of ["toLocaleDateString", "toLocaleTimeString"] as const)
      yield [`${method} ${JSON.stringify(options)}`, () => new Date(TIMES[0])[method](locale, options)];
    yield [
      `resolvedOptions ${JSON.stringify(options)}`,
      () => Intl.DateTimeFormat(locale, options).resolvedOptions(),
    ];
    yield [
      `formatToParts ${JSON.stringify(options)}`,
      () => Intl.DateTimeFormat(locale, options).formatToParts(0),
    ];
  }
  for (const options of combineOptions({ month: ["short", "long"], day: [undefined, "numeric"] }))
    yield [
      `months ${JSON.stringify(options)}`,
      () => Array.from({ length: 12 }, (_, month) => new Date(2027, month).toLocaleString(locale, options)),
    ];
  for (const options of combineOptions({ style: ["long", "short", "narrow"], numeric: ["always", "auto"] }))
    for (const unit of ["second", "minutes", "hour", "days", "week", "month", "quarter", "year"] as const)
      yield [
        `relative ${unit} ${JSON.stringify(options)}`,
        () => RELATIVE_TIMES.map((value) => new Intl.RelativeTimeFormat(locale, options).format(value, unit)),
      ];
  yield ["week", () => (new Intl.Locale(locale) as unknown as { getWeekInfo(): object }).getWeekInfo()];
  for (const extension of ["hc-h23", "hc-h11-nu-latn", "ca-gregory-co-phonebk", "nu-arab", "ca-hebrew"])
    for (const options of [{}, { hour12: true }, { hourCycle: "h23" as const }]) {
      const tag = `${locale.split("-u-")[0]}-u-${extension}`;
      const createFormat = (): Intl.DateTimeFormat =>
        Intl.DateTimeFormat(tag, { hour: "numeric", ...options });
      yield [
        `${extension} ${JSON.stringify(options)}`,
        () => [createFormat().format(0), createFormat().resolvedOptions()],
      ];
      yield [
        `${extension} number`,
        () => [Intl.NumberFormat(tag).format(1234.5), Intl.NumberFormat(tag).resolvedOptions().locale],
      ];
    }
  for (const options of NUMBER_OPTIONS.flatMap(combineOptions))
    for (const numbers of [NUMBERS.filter((number) => !Number.isNaN(number)), [NaN]])
      yield [
        `number ${numbers[0]} ${JSON.stringify(options)}`,
        () => numbers.map(Intl.NumberFormat(locale, options).format),
      ];
  for (const options of combineOptions(COLLATOR_OPTIONS))
    yield [
      `order ${JSON.stringify(options)}`,
      () => WORDS.toSorted(Intl.Collator(locale, options).compare).join(),
    ];
  yield ["case", () => [WORDS.join().toLocaleUpperCase(locale), "İIΣ".toLocaleLowerCase(locale)]];
}
