// Refuses a lost update of a key between a `blockConcurrencyWhile` callback and another handler.
//
// A block holds back events, but not the handlers that resume in its turns (X1). If both read a key and both write it,
// the later write throws. See journal/bugs/block_admits_call_of_same_turn.md.

import { currentTurnId, getContext, type Handler, turnHandlers } from "./context.ts";
import { recordFailedWrite } from "./fields.ts";
import { findOpenSection, type Section } from "./gate.ts";

/** A serialized value, or `undefined` for an absent key. */
type StoredValue = string | undefined;

interface ConcurrentWrite {
  previousValue: StoredValue;
  value: StoredValue;
}

/** The keys that a callback has read, or that a handler has read outside callbacks in one turn. */
export type KeyReads = Map<string, ConcurrentWrite | undefined>;

/** Bounds the memory of one `KeyReads`. Further keys are not checked. */
const MAX_KEY_COUNT = 4096;

/** Nested callbacks share the reads of the outermost one. */
function getSectionReads(section: Section): KeyReads {
  while (section.parent !== undefined) section = section.parent;
  return (section.keyReads ??= new Map());
}

function findCurrentSection(): Section | undefined {
  const { handler, section } = getContext();
  return handler.session.gate && findOpenSection(handler.session.gate, section);
}

function findHandlerReads({ keyReads, keyReadTurnId }: Handler): KeyReads | undefined {
  return keyReadTurnId === currentTurnId ? keyReads : undefined;
}

function getCurrentReads(): KeyReads {
  const section = findCurrentSection();
  if (section !== undefined) return getSectionReads(section);
  const { handler } = getContext();
  handler.keyReads = findHandlerReads(handler) ?? new Map();
  handler.keyReadTurnId = currentTurnId;
  return handler.keyReads;
}

/** Returns the reads of the other handlers' code on the other side of the block. */
function listConcurrentReads(): (KeyReads | undefined)[] {
  const { handler } = getContext();
  if (findCurrentSection() !== undefined)
    return turnHandlers.filter((other) => other !== handler).map(findHandlerReads);
  const sections = [...(handler.session.gate?.sections ?? [])];
  return sections.filter((section) => section.handler !== handler).map(getSectionReads);
}

export function recordKeyRead(key: string): void {
  // A direct call stays untracked.
  if (turnHandlers.length === 0) return;
  const reads = getCurrentReads();
  if (reads.size < MAX_KEY_COUNT || reads.has(key)) reads.set(key, undefined);
}

/**
 * Precedes the write of `value` to `key`, and throws if that would lose an update. Code that has not read `key` is not
 * checked, because it may share a field with the other code.
 */
export function checkKeyWrite(key: string, value: StoredValue, selectValue: () => StoredValue): void {
  if (turnHandlers.length === 0) return;
  const { handler } = getContext();
  const { gate } = handler.session;
  if (gate === undefined && findHandlerReads(handler)?.get(key) === undefined) return;
  const reads = getCurrentReads();
  if (!reads.has(key)) return;
  const lostWrite = reads.get(key);
  const concurrentReads = listConcurrentReads().filter(
    (other): other is KeyReads => other?.has(key) === true,
  );
  if (lostWrite === undefined && concurrentReads.length === 0) return;

  const previousValue = selectValue();
  if (previousValue === undefined && value === undefined) return;
  // The other write may have been rolled back, or may have stored the value that was read.
  if (lostWrite && lostWrite.value === previousValue && lostWrite.previousValue !== previousValue) {
    recordFailedWrite();
    throw new Error(
      `the write of the key "${key}" would lose an update: since it was read, another call has changed it ` +
        "during a blockConcurrencyWhile() callback; use blockConcurrencyWhile() in both calls",
    );
  }
  reads.set(key, undefined);
  for (const other of concurrentReads) other.set(key, { previousValue, ...other.get(key), value });
}
