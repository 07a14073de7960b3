// Arguments arrive as JSON, so their declared types are not enforced.

const MAX_TEXT_LENGTH = 128;
export const MAX_ENTITY_NAME_LENGTH = 512;

export function checkInteger(name: string, value: number, minimum: number, maximum: number): void {
  if (!Number.isInteger(value) || value < minimum || value > maximum) {
    throw new RangeError(`${name} must be an integer from ${minimum} to ${maximum}, not ${String(value)}`);
  }
}

export function checkText(name: string, value: string, maxLength = MAX_TEXT_LENGTH): void {
  if (typeof value !== "string" || value.length === 0 || value.length > maxLength) {
    throw new TypeError(`${name} must be a string of 1 to ${maxLength} characters`);
  }
}
