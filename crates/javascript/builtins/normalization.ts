// QuickJS's `normalize` sorts a run of combining marks in quadratic time, and does not poll for interrupts. So the host
// sorts the marks of a long text first.

import { host } from "./host.ts";

const MAX_UNSORTED_LENGTH = 1024;

const nativeNormalize = Reflect.get(String.prototype, "normalize");

function sortMarks(text: string, isCompatibilityForm: boolean): string {
  // These two letters are the only starters that a compatibility decomposition turns into a leading mark.
  if (isCompatibilityForm) text = text.replaceAll("\uff9e", "\u3099").replaceAll("\uff9f", "\u309a");
  if (text.isWellFormed()) return host.decomposeText(text);
  // An unpaired surrogate cannot be passed to the host, and ends a run of marks.
  return text
    .split(/(\p{Surrogate})/u)
    .map((part, index) => (index % 2 === 0 ? host.decomposeText(part) : part))
    .join("");
}

Reflect.set(String.prototype, "normalize", function normalize(this: unknown, form: unknown = "NFC"): string {
  if (this === undefined || this === null) return nativeNormalize.call(this);
  const [text, formName] = [`${this as string}`, `${form as string}`];
  const isLong = text.length > MAX_UNSORTED_LENGTH;
  return nativeNormalize.call(isLong ? sortMarks(text, formName.startsWith("NFK")) : text, formName);
});
