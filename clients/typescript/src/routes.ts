import QuickLRU from "quick-lru";

/** How long a node is avoided after it failed to answer. */
const FAILURE_COOLDOWN_MS = 30_000;
/** A node that answered another request this recently is only slow. Avoiding it would spread its overload. */
const RECENT_SUCCESS_MS = 500;

/** Chooses the node for each attempt. Any node forwards to the owner, so a stale route costs one hop. */
export class Routes {
  readonly #seedUrls: string[];
  readonly #ownerUrls = new QuickLRU<string, string>({ maxSize: 65_536 });
  readonly #failureTimes = new QuickLRU<string, number>({ maxSize: 4096, maxAge: FAILURE_COOLDOWN_MS });
  readonly #recentSuccesses = new QuickLRU<string, true>({ maxSize: 4096, maxAge: RECENT_SUCCESS_MS });

  constructor(seedUrls: string[]) {
    this.#seedUrls = seedUrls;
  }

  /** Returns the entity's owner, else a random healthy seed, else the seed that failed longest ago. */
  selectUrl(entityPath: string): string {
    const ownerUrl = this.#ownerUrls.get(entityPath);
    if (ownerUrl !== undefined && !this.#failureTimes.has(ownerUrl)) return ownerUrl;
    const failureTimes = this.#seedUrls.map((url) => this.#failureTimes.peek(url) ?? -Infinity);
    const earliestTime = Math.min(...failureTimes);
    const candidates = this.#seedUrls.filter((_, index) => failureTimes[index] === earliestTime);
    return candidates[Math.floor(Math.random() * candidates.length)];
  }

  /** Records the owner that the node at `sourceUrl` named, unless that would downgrade from TLS. */
  recordOwner(entityPath: string, ownerUrl: string, sourceUrl: string): void {
    if (
      ownerUrl.startsWith("https://") ||
      (ownerUrl.startsWith("http://") && sourceUrl.startsWith("http://"))
    ) {
      this.#ownerUrls.set(entityPath, ownerUrl.replace(/\/$/, ""));
    }
  }

  removeOwner(entityPath: string): void {
    this.#ownerUrls.delete(entityPath);
  }

  recordSuccess(url: string): void {
    this.#recentSuccesses.set(url, true);
  }

  recordFailure(url: string, isTimeout: boolean): void {
    if (isTimeout && this.#recentSuccesses.has(url)) return;
    this.#failureTimes.set(url, performance.now());
  }
}
