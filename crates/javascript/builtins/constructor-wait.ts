// A call whose method has yet to be entered, because its instance's constructor is unfinished or has failed.

import { currentTurnId, type Handler } from "./context.ts";
import { runSection } from "./gate.ts";
import { host } from "./host.ts";

export function setWaitingForConstructor(handler: Handler, isWaiting: boolean): void {
  handler.isWaitingForConstructor = isWaiting;
  if (handler.callId !== undefined) host.setWaitingForConstructor(handler.callId, isWaiting);
}

/** Runs `enterMethod` once `gateOpened` resolves, unless a section of the constructor has failed. */
export function waitForConstructor<Result>(
  handler: Handler,
  gateOpened: Promise<void>,
  enterMethod: () => Result,
): Promise<Result> {
  setWaitingForConstructor(handler, true);
  const endWait = (): Result => {
    setWaitingForConstructor(handler, false);
    handler.entryTurnId = currentTurnId;
    return enterMethod();
  };
  return gateOpened.then(() => {
    const { constructorFailure } = handler;
    if (constructorFailure === undefined) return endWait();
    // A section starts once no promise job is left, which shows whether the constructor has caught the exception.
    return runSection(() => host.hasUnhandledRejections()).then((isUncaught) => {
      if (isUncaught) throw constructorFailure.error;
      return endWait();
    });
  });
}
