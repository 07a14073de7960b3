// Makes `Date` read cluster time, as alarms and SQL do, instead of the machine's clock.

import { host } from "./host.ts";

const getSystemTime = Date.now;
const getTime = (): number => host.getTime() ?? getSystemTime();

const ClusterDate = new Proxy(Date, {
  apply: (NativeDate) => new NativeDate(getTime()).toString(),
  construct: (NativeDate, values, newTarget) =>
    Reflect.construct(NativeDate, values.length === 0 ? [getTime()] : values, newTarget) as Date,
});

Date.now = Object.defineProperty(getTime, "name", { value: "now" });
Date.prototype.constructor = ClusterDate;
globalThis.Date = ClusterDate;
