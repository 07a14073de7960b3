// Replaces QuickJS's locale-sensitive methods, which ignore their arguments. The implementations load on first use.

import { loadModule } from "./host.ts";

type Method = (this: unknown, ...parameters: unknown[]) => unknown;

function replaceMethods(
  moduleName: "intl-collator" | "intl-date" | "intl-number",
  prototype: object,
  names: string[],
  exportName?: string,
): void {
  for (const name of names) {
    Reflect.set(prototype, name, function (this: unknown, ...parameters: unknown[]): unknown {
      return (Reflect.get(loadModule(moduleName), exportName ?? name) as Method)(this, ...parameters);
    });
  }
}

replaceMethods("intl-collator", String.prototype, [
  "localeCompare",
  "toLocaleLowerCase",
  "toLocaleUpperCase",
]);
replaceMethods("intl-date", Date.prototype, ["toLocaleString", "toLocaleDateString", "toLocaleTimeString"]);
for (const { prototype } of [Number, BigInt]) replaceMethods("intl-number", prototype, ["toLocaleString"]);
for (const { prototype } of [Array, Object.getPrototypeOf(Uint8Array) as typeof Array])
  replaceMethods("intl-number", prototype, ["toLocaleString"], "formatElements");
