// `Intl`.

import { Collator } from "./intl-collator.ts";
import { DateTimeFormat } from "./intl-date.ts";
import {
  getCanonicalLocales,
  listSupportedLocales,
  Locale,
  localeHost,
  rejectOption,
} from "./intl-locale.ts";
import { NumberFormat } from "./intl-number.ts";
import { RelativeTimeFormat } from "./intl-relative-time.ts";
import { defineTag } from "./web-idl.ts";

export const Intl: Record<string | symbol, unknown> = {
  getCanonicalLocales,
  supportedValuesOf: (key: unknown): string[] =>
    `${key}` === "timeZone"
      ? localeHost.listTimeZones()
      : rejectOption(`the key ${key} of Intl.supportedValuesOf`),
  Locale,
  RelativeTimeFormat: Object.assign(RelativeTimeFormat, { supportedLocalesOf: listSupportedLocales }),
  [Symbol.toStringTag]: "Intl",
};

for (const { name, prototype } of [Locale, RelativeTimeFormat])
  Object.defineProperty(prototype, Symbol.toStringTag, { value: `Intl.${name}`, configurable: true });

for (const serviceClass of [Collator, DateTimeFormat, NumberFormat]) {
  defineTag(serviceClass);
  // These constructors also work without `new`.
  Intl[serviceClass.name] = new Proxy(
    Object.assign(serviceClass, { supportedLocalesOf: listSupportedLocales }),
    {
      apply: (target, _receiver, [locales, options]): object => new target(locales, options),
    },
  );
}
