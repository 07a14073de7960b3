// `blockConcurrencyWhile`. The runtime holds back later events; this module runs the callbacks one at a time.

import { type Context, getContext, type Handler, setContext } from "./context.ts";
import { abortInstance } from "./errors.ts";
import { host } from "./host.ts";
import type { KeyReads } from "./key-conflicts.ts";
import { getSession, type Operation, type Session } from "./session.ts";

/** Cloudflare resets an object whose callback takes longer. */
const DURABLE_OBJECT_TIMEOUT_MS = 30_000;

interface SectionQueue {
  /** Resolves when the queue's last section has finished. */
  tail?: Promise<void>;
}

/** One callback. The callbacks that it starts form its own queue, so that it can await them. */
export interface Section extends SectionQueue {
  handler: Handler;
  parent: Section | undefined;
  keyReads?: KeyReads;
}

export interface Gate extends SectionQueue {
  /** The sections that are running or waiting. */
  sections: Set<Section>;
  opened: PromiseWithResolvers<void>;
  /** The handlers that have added a section. */
  handlers: Set<Handler>;
  /** The operations that have started since events were blocked. */
  operations: WeakSet<Operation>;
  /** The pending promises that `blockEvents` has returned to an `Entity`. */
  results: Set<Promise<unknown>>;
  /** The timers that compete with one of `results` to settle a promise, as of the end of the latest turn. */
  racingTimers?: Set<Operation>;
  /** Whether the latest turn left the unfinished callbacks without an operation. */
  isStalled?: boolean;
}

/** Whether events are blocked, and no unfinished callback has started the code of `context`. */
export function isContextBlocked({ handler, section }: Context): boolean {
  const { gate } = handler.session;
  return gate !== undefined && findOpenSection(gate, section) === undefined;
}

/**
 * A stalled callback may await what its own handler has started beside it, so that work is then admitted. So is a
 * timer that the handler races against a callback. The work of other handlers never is.
 */
export function isOperationBlocked(operation: Operation): boolean {
  const { handler } = operation.context;
  const { gate } = handler.session;
  if (gate?.isStalled && gate.handlers.has(handler) && gate.operations.has(operation)) return false;
  return !gate?.racingTimers?.has(operation) && isContextBlocked(operation.context);
}

/** Returns `section` or its nearest ancestor, whichever has not finished. */
export function findOpenSection(gate: Gate, section: Section | undefined): Section | undefined {
  while (section !== undefined && !gate.sections.has(section)) section = section.parent;
  return section;
}

/** Returns `sources`, and the promises that they can settle directly or through others. */
function findDependentPromises(sources: Iterable<object>, includesAggregates: boolean): Set<object> {
  const visited = new Set(sources);
  for (const source of visited)
    for (const promise of host.getDependentPromises(source, includesAggregates)) visited.add(promise);
  return visited;
}

/** `Promise.all` adds no dependency on a timer, so only a race makes a promise depend on both a timer and a callback. */
function findRacingTimers({ timers = [] }: Session, gate: Gate): Set<Operation> {
  for (const result of gate.results) if (!host.isPending(result)) gate.results.delete(result);
  let dependents: Set<object> | undefined;
  const racingTimers = timers.filter(
    ({ callback, context, intervalMs }) =>
      intervalMs === undefined &&
      gate.sections.values().every(({ handler }) => handler === context.handler) &&
      isContextBlocked(context) &&
      !findDependentPromises([callback], false).isDisjointFrom(
        (dependents ??= findDependentPromises(gate.results, true)),
      ),
  );
  return new Set(racingTimers);
}

/** Ends each turn after which the events of `session` stay blocked. */
export function deferBlockedOperations(session: Session, gate: Gate): void {
  const { operations } = session;
  gate.isStalled = operations?.values().every(({ context }) => isContextBlocked(context));
  if (!session.entityClass.isDurableObject) gate.racingTimers = findRacingTimers(session, gate);
  for (const [operationId, operation] of operations ?? [])
    host.setOperationBlocked(operationId, isOperationBlocked(operation));
}

export function blockEvents<T>(callback: () => T | Promise<T>): Promise<T> {
  const result = runSection(callback);
  const { entityClass, gate } = getSession();
  if (!entityClass.isDurableObject) gate?.results.add(result);
  return result;
}

async function runSection<T>(callback: () => T | Promise<T>): Promise<T> {
  const session = getSession();
  const context = getContext();
  host.setEventsBlocked(true);
  const gate: Gate = (session.gate ??= {
    sections: new Set(),
    opened: Promise.withResolvers(),
    handlers: new Set(),
    results: new Set(),
    operations: new WeakSet(),
  });
  gate.handlers.add(context.handler);

  const parent = findOpenSection(gate, context.section);
  const section: Section = { handler: context.handler, parent };
  const queue = parent ?? gate;
  const predecessor = queue.tail;
  const finished: PromiseWithResolvers<void> = Promise.withResolvers();
  queue.tail = finished.promise;
  gate.sections.add(section);
  try {
    // This waits also without a predecessor: the callback must not see a constructor's half-initialized instance.
    await predecessor;
    setContext({ ...context, section });
    if (parent === undefined && session.entityClass.isDurableObject)
      host.restartEventBlock(DURABLE_OBJECT_TIMEOUT_MS);
    return await callback();
  } catch (error) {
    // The callback may have left fields half initialized. After the refusal of a read-only call's write, the calls in
    // progress can still finish, but no later event reaches this instance.
    if (session.unansweredCallCount > 1 && host.hasRefusedEffect()) host.retireInstance();
    else abortInstance(error);
    throw error;
  } finally {
    finished.resolve(section.tail);
    gate.sections.delete(section);
    if (gate.sections.size === 0) {
      gate.opened.resolve();
      session.gate = undefined;
      host.setEventsBlocked(false);
    }
  }
}
