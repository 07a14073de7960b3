// Detects the turns that change an instance's fields, and undoes the changes of primitive values.

import { env } from "./classes.ts";
import { type Handler, turnHandlers } from "./context.ts";
import { host } from "./host.ts";
import type { Instance, PrimitiveFields, Session } from "./session.ts";
import { EntityState } from "./state.ts";
import { EntityStorage } from "./storage.ts";

/** The number of turns without a further attempt, after the fields were too large to hash. */
const SKIPPED_TURN_COUNT = 64;
const OBJECT_CLASS_ID = host.getClassId({});

function hashFields(session: Session): number {
  return host.hashObjectGraph(session.instance, [
    session,
    env,
    globalThis,
    EntityState.prototype,
    EntityStorage.prototype,
  ]);
}

/** Runs no application code, so it skips accessors and proxies. */
function listPrimitiveFields(instance: Instance): PrimitiveFields {
  const fields: PrimitiveFields = new Map();
  if (host.getClassId(instance) !== OBJECT_CLASS_ID) return fields;
  for (const key of Reflect.ownKeys(instance)) {
    const descriptor = Reflect.getOwnPropertyDescriptor(instance, key);
    if (descriptor?.writable && Object(descriptor.value) !== descriptor.value)
      fields.set(key, descriptor.value);
  }
  return fields;
}

/**
 * Follows the code of each tracked turn. Returns false only if the turn is known to have changed nothing that the
 * fields refer to. That is not known for a turn before or after which the instance is idle.
 */
export function detectFieldChanges(session: Session): boolean {
  const previousHash = session.fieldHash;
  if (previousHash) session.fieldHash = 0;
  if (session.skippedHashCount) session.skippedHashCount--;
  else if (session.unansweredCallCount > 0 || session.operations?.size) {
    session.fieldHash = hashFields(session);
    if (session.fieldHash === 0) session.skippedHashCount = SKIPPED_TURN_COUNT;
    else if (session.fieldHash !== previousHash)
      session.primitiveFields = listPrimitiveFields(session.instance as Instance);
  }
  return !previousHash || session.fieldHash !== previousHash;
}

/** Returns false only if `handler` has changed no field, or has undone its changes, as by releasing a lock. */
export function mayHaveChangedFields({ fieldHashes }: Handler): boolean {
  return (
    fieldHashes !== undefined && (fieldHashes.initial === 0 || fieldHashes.initial !== fieldHashes.latest)
  );
}

/** Attributes the change from `previousHash` to `currentHash` to the turn's handlers. A missing hash is 0. */
export function attributeFieldChange(previousHash: number, currentHash: number): void {
  for (const handler of turnHandlers) {
    if (currentHash === 0 && handler.responseTurnId !== undefined) continue;
    const hashes = (handler.fieldHashes ??= { initial: previousHash, latest: previousHash });
    if (turnHandlers.length > 1 || previousHash === 0 || hashes.latest !== previousHash) hashes.initial = 0;
    hashes.latest = currentHash;
    if (previousHash !== 0 && currentHash !== 0) handler.hasChangedFields = mayHaveChangedFields(handler);
  }
}

/**
 * Assigns `previousFields` to the instance, and returns true, if that undoes all changes since `previousHash`.
 * Otherwise it leaves the fields as they are, so that they stay consistent with each other.
 */
export function restorePrimitiveFields(
  session: Session,
  previousFields: PrimitiveFields | undefined,
  previousHash: number | undefined,
): boolean {
  const { instance, fieldHash, primitiveFields } = session;
  if (!instance || !previousHash || !fieldHash || !previousFields || !primitiveFields) return false;
  const keys = [...previousFields.keys()].filter((key) => primitiveFields.has(key));
  for (const key of keys) Reflect.set(instance, key, previousFields.get(key));
  if (hashFields(session) !== previousHash) {
    for (const key of keys) Reflect.set(instance, key, primitiveFields.get(key));
    return false;
  }
  session.fieldHash = previousHash;
  session.primitiveFields = previousFields;
  return true;
}
