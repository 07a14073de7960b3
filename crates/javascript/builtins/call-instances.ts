// The instances of a class that has one for each call, alarm and WebSocket event.
//
// A handler that leaves the entity idle passes its `ctx` on to the next one, and in a stateless class its instance too.
// No two handlers in progress share either, and neither outlives the end of its instance.

import { env } from "./classes.ts";
import { setWaitingForConstructor, waitForConstructor } from "./constructor-wait.ts";
import { currentSession, getContext, type Handler } from "./context.ts";
import { removeSections } from "./gate.ts";
import { host } from "./host.ts";
import { discardCancelledOperations, type Instance, type Session } from "./session.ts";
import { bindState, EntityState, revokeState } from "./state.ts";

/** The constructor only reads properties. If one is missing, `invokeOnNewInstance` repeats it, and reports the error. */
export function createStatelessInstance(session: Session, state: EntityState): void {
  try {
    session.instance = new session.entityClass.construct(state, env);
  } catch {
    session.instance = null;
  }
}

/** Runs `invoke` on a new instance. The constructor is a part of the handler, with its permission and its failure. */
export function invokeOnNewInstance<Name, Parameters>(
  invoke: (instance: Instance, method: Name, parameters: Parameters) => unknown,
  method: Name,
  parameters: Parameters,
): unknown {
  const session = currentSession as Session;
  const { construct, isStateless } = session.entityClass;
  let instance: Instance;
  try {
    instance = new construct((session.spareState ??= new EntityState(session)), env);
  } catch (error) {
    setWaitingForConstructor(getContext().handler, true);
    throw error;
  }
  host.endConstructor();
  if (isStateless) session.instance = instance;
  if (session.gate === undefined) return invoke(instance, method, parameters);
  const enterMethod = invoke.bind(undefined, instance, method, parameters);
  return waitForConstructor(getContext().handler, session.gate.opened.promise, enterMethod);
}

/** Keeps later handlers from using the latest `ctx` and instance, which then belong to `owner`. */
export function takeSpareInstance(session: Session, owner: Handler | undefined): void {
  const state = session.spareState;
  if (state === undefined || !session.entityClass.hasInstancePerCall) return;
  session.spareState = undefined;
  session.instance = null;
  if (owner === undefined) return;
  owner.state = state;
  bindState(state, owner);
}

/** Ends the instances of `handlers` with their operations and sections. Their jobs are discarded, and their `ctx` throws. */
export function endCallInstances(session: Session, handlers: Iterable<Handler>): void {
  for (const handler of handlers) {
    handler.isCancelled = true;
    if (handler.state !== undefined) revokeState(handler.state);
  }
  discardCancelledOperations(session);
  removeSections(session);
}
