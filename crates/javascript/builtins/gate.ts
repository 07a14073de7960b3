// `blockConcurrencyWhile`. The runtime holds back later events; this module holds back the current one.

import { describeError } from "./errors.ts";
import { host } from "./host.ts";

let blockCount = 0;

/** Set while events are blocked. */
export let closedGate: PromiseWithResolvers<void> | undefined;

export async function blockEvents<T>(callback: () => T | Promise<T>): Promise<T> {
  if (blockCount++ === 0) {
    closedGate = Promise.withResolvers();
    host.setEventsBlocked(true);
  }
  try {
    // The callback must not see a constructor's half-initialized instance.
    await undefined;
    return await callback();
  } catch (error) {
    host.abort(describeError(error));
    throw error;
  } finally {
    if (--blockCount === 0) {
      closedGate?.resolve();
      closedGate = undefined;
      host.setEventsBlocked(false);
    }
  }
}
