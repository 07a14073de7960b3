// The attempts that wait to be sent to one node, and how they are divided into HTTP requests.
import type { Attempt } from "./exchange.ts";
import { countBatchBytes, isUpload, MAX_BATCH_BYTES } from "./request.ts";

/** Larger bodies share the connection's flow control window, so other entities wait for these. */
const MAX_UPLOADS_PER_ENTITY = 4;

/** A FIFO queue. `Array.shift` takes linear time on a long array. */
class Queue<Item> {
  #incoming: Item[] = [];
  #outgoing: Item[] = [];

  push(item: Item): void {
    this.#incoming.push(item);
  }

  peek(): Item | undefined {
    if (this.#outgoing.length === 0)
      [this.#outgoing, this.#incoming] = [this.#incoming.reverse(), this.#outgoing];
    return this.#outgoing.at(-1);
  }

  pop(): Item | undefined {
    this.peek();
    return this.#outgoing.pop();
  }
}

interface EntityQueue {
  path: string;
  attempts: Queue<Attempt>;
  uploadCount: number;
  /** Whether the entity is in `Outbox.#turns`. */
  hasTurn: boolean;
}

/** Each entity's attempts leave in order, and the entities take turns. */
export class Outbox {
  /** The entities that have attempts or uploads, by path. */
  readonly #entities = new Map<string, EntityQueue>();
  readonly #turns = new Queue<EntityQueue>();

  addAttempt(attempt: Attempt): void {
    this.#grantTurn(attempt.request.target.path).attempts.push(attempt);
  }

  finishUpload(attempt: Attempt): void {
    this.#grantTurn(attempt.request.target.path).uploadCount--;
  }

  canSend(): boolean {
    return this.#findNextAttempt() !== undefined;
  }

  /** Takes the attempts of the next HTTP request. After an upload, `finishUpload` must follow. */
  takeAttempts(allowsBatch: boolean): Attempt[] {
    const attempts: Attempt[] = [];
    let freeBytes = allowsBatch ? MAX_BATCH_BYTES : 0;
    for (let attempt = this.#findNextAttempt(); attempt; attempt = this.#findNextAttempt()) {
      freeBytes -= attempt.allowsBatch ? countBatchBytes(attempt.request) : Infinity;
      const entity = freeBytes >= 0 || attempts.length === 0 ? this.#turns.pop() : undefined;
      if (!entity) break;
      entity.attempts.pop();
      if (isUpload(attempt.request)) entity.uploadCount++;
      this.#turns.push(entity);
      attempts.push(attempt);
    }
    return attempts;
  }

  takeAllAttempts(): Attempt[] {
    const attempts: Attempt[] = [];
    for (const entity of this.#entities.values())
      for (let attempt = entity.attempts.pop(); attempt; attempt = entity.attempts.pop())
        attempts.push(attempt);
    return attempts;
  }

  #grantTurn(path: string): EntityQueue {
    let entity = this.#entities.get(path);
    if (!entity)
      this.#entities.set(path, (entity = { path, attempts: new Queue(), uploadCount: 0, hasTurn: false }));
    if (!entity.hasTurn) this.#turns.push(entity);
    entity.hasTurn = true;
    return entity;
  }

  /** Its entity is then the first of `#turns`. */
  #findNextAttempt(): Attempt | undefined {
    for (let entity = this.#turns.peek(); entity; entity = this.#turns.peek()) {
      while (entity.attempts.peek()?.hasEnded) entity.attempts.pop();
      const attempt = entity.attempts.peek();
      if (attempt && (entity.uploadCount < MAX_UPLOADS_PER_ENTITY || !isUpload(attempt.request)))
        return attempt;
      entity.hasTurn = false;
      if (entity.uploadCount === 0) this.#entities.delete(entity.path);
      this.#turns.pop();
    }
  }
}
