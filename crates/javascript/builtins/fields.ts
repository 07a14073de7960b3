// Detects the changes of an instance's fields, and undoes those of a turn that is rolled back.
//
// The hash of the fields is a sum with a term for each property. So a *delta*, the difference of two hashes, describes
// a change regardless of the other properties, and the deltas of a change and of its reversal add up to 0. An unknown
// hash or delta is NaN, which counts as a change. See journal/field-snapshots.md.

import { env } from "./classes.ts";
import { attributeWrites, getContext, type Handler, trackDirectCall, turnHandlers } from "./context.ts";
import { host, loadModule, type ObjectGraphSnapshot, RESOLVE_FUNCTION_CLASS_ID } from "./host.ts";
import type { FieldSnapshot, Instance, Session } from "./session.ts";
import { EntityState } from "./state.ts";
import { EntityStorage } from "./storage.ts";

const OBJECT_CLASS_ID = host.getClassId({});
const HASH_MODULUS = 2 ** 52;
/** The number of turns without a further attempt, after the fields were too large to hash. */
const SKIPPED_TURN_COUNT = 64;
/** Bounds the time that a turn spends on hashes if it catches the errors of many writes. */
const MAX_HASHED_FAILURE_COUNT = 8;

/** The number of writes that have failed in the current turn. */
export let failedWriteCount = 0;

/** The hashes before the current turn's code, and at its first and its latest failed write. */
let initialHash = NaN;
let firstFailedWriteHash = NaN;
let failedWriteHash = NaN;

/** Whether the hashes of the current turn have the higher limit on the number of values. */
let usesLargeHash = false;

function listExcludedObjects(session: Session): object[] {
  return [session, env, globalThis, EntityState.prototype, EntityStorage.prototype];
}

function hashFields(session: Session): number {
  return host.hashObjectGraph(session.instance, listExcludedObjects(session), usesLargeHash);
}

function snapshotFields(session: Session): [hash: number, snapshot: ObjectGraphSnapshot] {
  return host.snapshotObjectGraph(session.instance, listExcludedObjects(session));
}

function addDeltas(first: number, second: number): number {
  return (((first + second) % HASH_MODULUS) + HASH_MODULUS) % HASH_MODULUS;
}

/**
 * Precedes the code of each turn, except the constructor. `newCallCount` is 1 if the turn's own call already counts as
 * unanswered. An instance without other work needs no snapshot, because a rollback ends it.
 */
export function recordInitialFields(session: Session, newCallCount = 0): void {
  const hasWaitingCall = session.unansweredCallCount > newCallCount;
  initialHash = NaN;
  usesLargeHash = false;
  if (session.skippedHashCount) session.skippedHashCount--;
  else {
    if (hasWaitingCall || session.operations?.size) {
      const [hash, graph] = snapshotFields(session);
      session.turnSnapshot = { graph, hash, cancellationCount: session.cancellationCount ?? 0 };
      initialHash = hash;
    } else initialHash = hashFields(session);
    if (!Number.isNaN(initialHash)) return;
    session.turnSnapshot = undefined;
    session.skippedHashCount = SKIPPED_TURN_COUNT;
    session.skipsLargeHash = false;
  }
  // Without a hash, each failed write causes a reset, which fails the waiting calls.
  if (!hasWaitingCall || session.skipsLargeHash) return;
  usesLargeHash = true;
  initialHash = hashFields(session);
  session.skipsLargeHash = Number.isNaN(initialHash);
}

/** Precedes the exception of a write, and so the `catch` and `finally` blocks that it runs. */
export function recordFailedWrite(): void {
  if (!trackDirectCall()) return;
  failedWriteCount++;
  const { handler } = getContext();
  handler.hasFailedWrite = true;
  if (failedWriteCount === 1 && handler.session.turnSnapshot)
    firstFailedWriteHash = hashFields(handler.session);
  const isNeeded = handler.committedFieldDelta && turnHandlers.length === 1;
  failedWriteHash =
    isNeeded && failedWriteCount <= MAX_HASHED_FAILURE_COUNT ? hashFields(handler.session) : NaN;
}

export function clearFailedWrites(): void {
  failedWriteCount = 0;
  firstFailedWriteHash = failedWriteHash = NaN;
}

/** Follows the turn's code. */
export function computeTurnDelta(session: Session): number {
  return Number.isNaN(initialHash) ? NaN : addDeltas(hashFields(session), -initialHash);
}

function sumDeltas(handlers: Handler[], turnDelta: number): number {
  let sum = turnDelta;
  for (const { fieldDelta } of handlers) if (fieldDelta !== undefined) sum = addDeltas(sum, fieldDelta);
  return sum;
}

/** Whether an earlier turn of `handler` has left a change, such as a lock that it holds. */
function hasEarlierChange({ fieldDelta = 0, committedFieldDelta = 0 }: Handler): boolean {
  return fieldDelta !== 0 || committedFieldDelta !== 0;
}

function countCancelledOperations({ turnSnapshot, cancellationCount = 0 }: Session): number {
  return turnSnapshot === undefined ? 0 : cancellationCount - turnSnapshot.cancellationCount;
}

/** Ends a turn. Handlers that share a turn can pass a lock to each other, so their own deltas are unknown. */
export function attributeTurnDelta(session: Session, turnDelta: number): void {
  if (attributeWrites() > 0 || failedWriteCount > 0 || countCancelledOperations(session) > 0)
    for (const handler of turnHandlers)
      if (handler.responseTurnId === undefined) handler.hasEarlierEffect = true;
  if (session.turnSnapshot) session.turnSnapshot = undefined;
  if (turnDelta === 0 && !turnHandlers.some(hasEarlierChange)) return;
  const sum = sumDeltas(turnHandlers, turnDelta);
  const hasWrites = host.hasStorageWrites();
  for (const handler of turnHandlers) {
    handler.fieldDelta = turnHandlers.length === 1 || sum === 0 ? sum : NaN;
    if (hasWrites) handler.committedFieldDelta = handler.fieldDelta;
  }
}

/**
 * Whether the failed `handlers` have left no change, for example because they have released their lock. The reversal
 * of a change that was committed with a write belongs to the failed write, unless it followed that write's exception.
 */
export function hasNoRemainingChange(handlers: Handler[], turnDelta: number): boolean {
  if (sumDeltas(handlers, turnDelta) !== 0) return false;
  for (const { fieldDelta = 0, committedFieldDelta = 0 } of handlers) {
    const failedWriteDelta = addDeltas(fieldDelta, failedWriteHash - initialHash);
    if (committedFieldDelta !== 0 && committedFieldDelta !== failedWriteDelta) return false;
  }
  return true;
}

/** Undoes `this.wake = resolve` and returns true, if that is the only change that the failed `handlers` have made. */
export function removeResolveFunction(session: Session, handlers: Handler[]): boolean {
  const instance = session.instance as Instance;
  const hasCommittedOtherChange = ({ fieldDelta, committedFieldDelta = 0 }: Handler): boolean =>
    committedFieldDelta !== 0 && committedFieldDelta !== fieldDelta;
  // A proxy would run application code.
  if (host.getClassId(instance) !== OBJECT_CLASS_ID || handlers.some(hasCommittedOtherChange)) return false;
  for (const key of Reflect.ownKeys(instance)) {
    const value: unknown = Reflect.getOwnPropertyDescriptor(instance, key)?.value;
    if (host.getClassId(value) !== RESOLVE_FUNCTION_CLASS_ID) continue;
    Reflect.set(instance, key, undefined);
    if (sumDeltas(handlers, computeTurnDelta(session)) === 0) return true;
    Reflect.set(instance, key, value);
  }
  return false;
}

/**
 * Whether `turnSnapshot` has the fields as they would be if the turn's handlers had never run. It does not if they have
 * had an effect that stays, which this turn's changes may describe. A change that follows the exception of a write must
 * not be undone either, because it may discard the stale cache that has caused the exception.
 */
export function isTurnReversible(session: Session, turnDelta: number): boolean {
  return (
    session.turnSnapshot !== undefined &&
    countCancelledOperations(session) === (session.turnSnapshot.clearedTimers?.length ?? 0) &&
    !turnHandlers.some((handler) => handler.hasEarlierEffect === true || hasEarlierChange(handler)) &&
    (failedWriteCount === 0 || addDeltas(firstFailedWriteHash, -initialHash) === turnDelta)
  );
}

/**
 * Undoes all changes of a reversible turn and returns true. If that is not possible, it leaves the fields as they
 * are, so that they stay consistent with each other.
 */
export function restoreFields(session: Session): boolean {
  const snapshot = session.turnSnapshot as FieldSnapshot;
  const [finalHash, finalSnapshot] = snapshotFields(session);
  // The fields can reach a handler, as through a WebSocket before the end of its handshake.
  if (Number.isNaN(finalHash) || !host.restoreObjectGraph(snapshot.graph, turnHandlers)) return false;
  const isRestored = hashFields(session) === snapshot.hash;
  if (!isRestored) host.restoreObjectGraph(finalSnapshot, []);
  else restartClearedTimers(session);
  return isRestored;
}

/** Whether the turn has cleared the timer of a handler that had not run in it. */
export function hasClearedTimers({ turnSnapshot }: Session): boolean {
  return (turnSnapshot?.clearedTimers?.length ?? 0) > 0;
}

/** The turn must be reversible. */
export function restartClearedTimers(session: Session): void {
  const { clearedTimers, cancellationCount } = session.turnSnapshot as FieldSnapshot;
  if (clearedTimers === undefined) return;
  for (const timer of clearedTimers.splice(0)) loadModule("timers").restartTimer(timer);
  session.cancellationCount = cancellationCount;
}
