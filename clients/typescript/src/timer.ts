export type Timer = ReturnType<typeof setTimeout>;

/** Starts a timer that does not keep a Node.js process alive. In a browser, a timer is a number. */
export function setBackgroundTimeout(callback: () => void, delayMs: number): Timer {
  const timer = setTimeout(callback, delayMs);
  timer.unref?.();
  return timer;
}

/** Runs a callback after the ready I/O callbacks of Node.js, and elsewhere after the queued microtasks. */
export const runAfterIteration: (callback: () => void) => void =
  typeof setImmediate === "function" ? setImmediate : (callback) => queueMicrotask(callback);
