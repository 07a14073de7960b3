export type Observations = Record<string, unknown>;

/** Converts `value` to JSON that keeps its type. */
export function describeValue(value: unknown): unknown {
  if (value === null || typeof value === "boolean") return value;
  if (typeof value === "string") return JSON.stringify(value);
  if (typeof value === "function") return "function";
  if (typeof value !== "object") return `${typeof value} ${Object.is(value, -0) ? "-0" : String(value)}`;
  if (value instanceof ArrayBuffer) return `ArrayBuffer ${new Uint8Array(value).join()}`;
  if (value instanceof Uint8Array) return `${value.constructor.name} ${value.join()}`;
  if (Array.isArray(value)) return value.map(describeValue);
  // The JWKs of workerd have all members, most of them undefined.
  const entries = Object.entries(value).filter(([, member]) => member !== undefined);
  return Object.fromEntries(entries.map(([key, member]) => [key, describeValue(member)]));
}

/** The platforms word their messages differently, so an error is only its name. */
export async function observe(action: () => unknown): Promise<unknown> {
  try {
    return describeValue(await action());
  } catch (error) {
    return `throws ${(error as Error).name}`;
  }
}

export async function observeAll(actions: Record<string, () => unknown>): Promise<Observations> {
  const observations: Observations = {};
  for (const [name, action] of Object.entries(actions)) observations[name] = await observe(action);
  return observations;
}

/** Returns the `code` of the error that `action` throws. */
export function catchCode(action: () => unknown): unknown {
  try {
    return ["returns", action()];
  } catch (error) {
    return (error as { code?: string }).code;
  }
}

export function createBytes(length: number, seed = 1): Uint8Array {
  return Uint8Array.from({ length }, (_, index) => (index * 31 + seed * 17 + (index >> 8)) % 256);
}
