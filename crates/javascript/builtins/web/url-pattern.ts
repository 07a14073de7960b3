// `URLPattern`, on the package urlpattern-polyfill.

import { URLPattern as BasePattern } from "../vendor/urlpattern-polyfill.js";
import { convertToOptions, convertToText, defineTag } from "../web-idl.ts";

type Input = ConstructorParameters<typeof BasePattern>[0];

/** The package lacks Web IDL's conversions. */
function convertInput(input: unknown): NonNullable<Input> {
  if (input === undefined || input === null) return {};
  return Object(input) === input ? input : convertToText(input);
}

export class URLPattern extends BasePattern {
  constructor(input?: unknown, baseOrOptions?: unknown, options?: object) {
    const [pattern, base] = [convertInput(input), convertInput(baseOrOptions)];
    if (typeof base === "string" && typeof pattern !== "string")
      throw new TypeError("a base URL requires a pattern that is a string");
    const rest = typeof base === "string" ? [base, convertToOptions(options)] : [base];
    super(pattern, ...(rest as [string]));
  }
}

defineTag(URLPattern);
