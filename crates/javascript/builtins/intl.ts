// `Intl`.

import { Collator } from "./intl-collator.ts";
import { DateTimeFormat } from "./intl-date.ts";
import { getCanonicalLocales, listSupportedLocales } from "./intl-locale.ts";
import { NumberFormat } from "./intl-number.ts";
import { defineTag } from "./web-idl.ts";

export const Intl: Record<string | symbol, unknown> = { getCanonicalLocales, [Symbol.toStringTag]: "Intl" };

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
