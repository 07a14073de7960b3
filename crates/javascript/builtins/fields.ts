// Detects the turns that change an instance's fields, which a rollback cannot restore.

import { env } from "./classes.ts";
import { host } from "./host.ts";
import type { Session } from "./session.ts";
import { EntityState } from "./state.ts";
import { EntityStorage } from "./storage.ts";

/** The number of turns without a further attempt, after the fields were too large to hash. */
const SKIPPED_TURN_COUNT = 64;

/**
 * Follows the code of each tracked turn. Returns false only if the turn is known to have changed nothing that the
 * fields refer to. That is not known for a turn before or after which the instance is idle.
 */
export function detectFieldChanges(session: Session): boolean {
  const previousHash = session.fieldHash;
  if (previousHash) session.fieldHash = 0;
  if (session.skippedHashCount) session.skippedHashCount--;
  else if (session.unansweredCallCount > 0 || session.operations?.size) {
    const excluded = [session, env, EntityState.prototype, EntityStorage.prototype];
    session.fieldHash = host.hashObjectGraph(session.instance, excluded);
    if (session.fieldHash === 0) session.skippedHashCount = SKIPPED_TURN_COUNT;
  }
  return !previousHash || session.fieldHash !== previousHash;
}
