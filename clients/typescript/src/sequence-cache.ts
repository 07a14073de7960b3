// The highest sequence that a client has seen of each entity, which its stale reads must include (L2).

/** The cache has at least this many of the most recently seen entities, and at most twice as many. */
const GENERATION_SIZE = 32_768;

export class SequenceCache {
  #current = new Map<string, number>();
  #previous = new Map<string, number>();

  /** Returns 0 for an unknown entity. */
  getSequence(path: string): number {
    return this.#current.get(path) ?? this.#previous.get(path) ?? 0;
  }

  recordSequence(path: string, sequence: number): void {
    this.#current.set(path, Math.max(sequence, this.getSequence(path)));
    if (this.#current.size >= GENERATION_SIZE) [this.#previous, this.#current] = [this.#current, new Map()];
  }

  removeSequence(path: string): void {
    this.#current.delete(path);
    this.#previous.delete(path);
  }
}
