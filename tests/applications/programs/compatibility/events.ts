import { catchError } from "./observation.ts";

export function dispatchEvents(): unknown[] {
  const events: unknown[] = [];
  const target = Object.assign(new EventTarget(), { onseat: () => events.push("handler") });
  const removedListener = (): unknown => events.push("removed");
  target.addEventListener("seat", (event) => {
    events.push([event.eventPhase, event.currentTarget === target, event.target === target, event.isTrusted]);
    events.push(catchError(() => target.dispatchEvent(event)));
    target.removeEventListener("seat", removedListener);
    target.addEventListener("seat", () => events.push("added"));
    event.preventDefault();
    throw new Error("the listener fails on purpose");
  });
  target.addEventListener("seat", removedListener);
  target.addEventListener("seat", (event) => events.push(event.stopImmediatePropagation()), { once: true });
  target.addEventListener("seat", () => events.push("last"));
  for (const event of [new Event("seat", { cancelable: true }), new Event("seat")])
    events.push(
      catchError(() => target.dispatchEvent(event)),
      event.eventPhase,
      event.currentTarget === target,
    );
  return events;
}

export function abortSignals(): unknown[] {
  const events: unknown[] = [];
  const controller = new AbortController();
  const dependent = AbortSignal.any([controller.signal]);
  dependent.addEventListener("abort", () => events.push("dependent"));
  controller.signal.addEventListener("abort", (event) =>
    events.push("first", dependent.aborted, event.isTrusted),
  );
  controller.signal.onabort = () => events.push("handler");
  controller.signal.addEventListener("abort", () => events.push("last"));
  controller.abort();
  return [events, controller.signal.reason];
}

export async function orderTimers(): Promise<unknown[]> {
  const events: unknown[] = [];
  clearTimeout(setTimeout(() => events.push("cancelled")));
  const timers = Array.from({ length: 40 }, async (_, index) => {
    await new Promise((resolve) => setTimeout(() => resolve(events.push(index)), [0, 0, 300, -1][index % 4]));
    events.push("microtask");
  });
  await Promise.all(timers);
  return events;
}
