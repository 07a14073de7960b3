// The author of a function is the call whose code has created it. `src/host/authors.rs` uses it.

import { host } from "./host.ts";

/** `CallId::MAX_AUTHOR`. */
const MAX_CALL_AUTHOR = 2 ** 31 - 1;

let contextAuthor = 0;
let isPinned = false;

/** A constructor has the author 0, so its functions run as the code that calls them. */
export function getCallAuthor(callId: number | undefined): number {
  return (callId ?? 0) & MAX_CALL_AUTHOR;
}

export function setContextAuthor(author: number): void {
  if (author !== contextAuthor) host.setContextAuthor((contextAuthor = author), isPinned);
}

/** `author` is the one that the host has set for a direct call, or sets at the start of the next turn. */
export function resetContextAuthor(author: number): void {
  contextAuthor = author;
  isPinned = false;
}

/** Makes `author` that of all code, whoever has created its functions, until the returned function is called. */
export function pinAuthor(author: number): () => void {
  const [outerAuthor, wasPinned] = [host.getAuthor(), isPinned];
  host.setAuthor(author, (isPinned = true));
  return () => host.setAuthor(outerAuthor, (isPinned = wasPinned));
}
