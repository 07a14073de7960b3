// Reverts the built-ins' own state, such as that of a WebSocket, when a turn or a savepoint is rolled back.

/** The current turn's changes, in order. */
export const undoLog: { undo: () => unknown; isOutput: boolean }[] = [];

/** The turn must be tracked. With `isOutput`, the change outlasts a rollback that keeps outputs. */
export function recordUndo(undo: () => unknown, isOutput: boolean): void {
  undoLog.push({ undo, isOutput });
}

export function undoChanges(firstIndex: number, keepsOutputs: boolean): void {
  const entries = undoLog.splice(firstIndex);
  for (const { undo, isOutput } of entries.toReversed()) if (!(keepsOutputs && isOutput)) undo();
  if (keepsOutputs) for (const entry of entries) if (entry.isOutput) undoLog.push(entry);
}
