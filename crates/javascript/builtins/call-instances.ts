// The instances of a class that has one for each call, alarm and WebSocket event.
//
// A handler that leaves the entity idle passes its `ctx` on to the next one, and in a stateless class its instance too.
// No two handlers in progress share either, and neither outlives the end of its instance.

import { env } from "./classes.ts";
import { currentSession, type Handler } from "./context.ts";
import { removeSections } from "./gate.ts";
import { host } from "./host.ts";
import { discardCancelledOperations, type Instance, type Session } from "./session.ts";
import { bindState, EntityState, revokeState } from "./state.ts";

/** Runs `invoke` on a new instance. The constructor is a part of the handler, with its permission and its failure. */
export function invokeOnNewInstance<Name, Parameters>(
  invoke: (instance: Instance, method: Name, parameters: Parameters) => unknown,
  method: Name,
  parameters: Parameters,
): unknown {
  const session = currentSession as Session;
  const { construct, isStateless } = session.entityClass;
  const instance = new construct((session.spareState ??= new EntityState(session)), env);
  host.endConstructor();
  if (isStateless) session.instance = instance;
  if (session.gate === undefined) return invoke(instance, method, parameters);
  return session.gate.opened.promise.then(() => invoke(instance, method, parameters));
}

/** Keeps later handlers from using the latest `ctx` and instance, which then belong to `owner`. */
export function takeSpareInstance(session: Session, owner: Handler | undefined): void {
  const state = session.spareState;
  if (state === undefined) return;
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
