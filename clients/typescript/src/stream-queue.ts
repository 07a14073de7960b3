// Shares a node's streams among entities, so that one entity's backlog does not delay calls to others.
import { setBackgroundTimeout } from "./timer.ts";

/** A slower response suggests that the server's queue is at least half full. */
const MAX_FAST_LATENCY_MS = 100;
/** A window that has not changed for this long grows by one, so that long calls cannot block their entity. */
const WINDOW_STALL_TIMEOUT_MS = 500;
/** An older stream does not count against `maxConcurrentAttempts`, so that slow calls cannot block all others. */
const MAX_RECENT_AGE_MS = 1000;
const POLL_INTERVAL_MS = 100;

/** A window shrinks by one per refusal, so it settles where the server refuses about one call in 33. */
export function computeWindowGrowth(latencyMs: number, remainingMs: number): number {
  if (latencyMs > remainingMs / 3) return 0;
  return latencyMs > MAX_FAST_LATENCY_MS ? 1 / 32 : 1 / 8;
}

/** One item's position in the queue, and then its right to a stream. */
export interface Permit<Item> {
  readonly item: Item;
  readonly entity: EntityQueue<Item>;
  state: "waiting" | "granted" | "released";
  /** When half of the request's timeout has passed. */
  readonly lateTime: number;
  previous: Permit<Item> | undefined;
  next: Permit<Item> | undefined;
}

class EntityQueue<Item> {
  openCount = 0;
  /** The limit on `openCount` since the server refused a call to the entity. */
  window = Infinity;
  windowChangeTime = 0;
  /** The linked list of the waiting permits. */
  head: Permit<Item> | undefined;
  tail: Permit<Item> | undefined;

  constructor(readonly key: string) {}
}

export class StreamQueue<Item> {
  readonly #startItem: (item: Item) => void;
  readonly #entities = new Map<string, EntityQueue<Item>>();
  /** In round-robin order. */
  readonly #waitingEntities = new Set<EntityQueue<Item>>();
  readonly #recentGrantTimes = new Map<Permit<Item>, number>();
  #streamLimit = 0;
  #recentLimit = Infinity;
  #openCount = 0;
  #isDispatchScheduled = false;
  #isPollScheduled = false;

  constructor(startItem: (item: Item) => void) {
    this.#startItem = startItem;
  }

  /** `recentLimit` applies to the streams that are under a second old. */
  setLimits(streamLimit: number, recentLimit = Infinity): void {
    this.#streamLimit = streamLimit;
    this.#recentLimit = recentLimit;
    this.#scheduleDispatch();
  }

  /** Starts `item` now, or in the turn of the entity `key`. */
  requestPermit(key: string, item: Item, lateTime: number): Permit<Item> {
    let entity = this.#entities.get(key);
    if (!entity) this.#entities.set(key, (entity = new EntityQueue(key)));
    const permit: Permit<Item> = {
      item,
      entity,
      state: "waiting",
      lateTime,
      previous: entity.tail,
      next: undefined,
    };
    if (entity.tail) entity.tail = entity.tail.next = permit;
    else if (!this.#isDispatchScheduled && this.#canStart(entity)) this.#grantPermit(permit);
    else {
      entity.head = entity.tail = permit;
      this.#waitingEntities.add(entity);
      this.#scheduleDispatch();
    }
    return permit;
  }

  /** `isRefused` means a 429 or a timeout. Returns false if `permit` was released before. */
  releasePermit(permit: Permit<Item>, isRefused: boolean, windowGrowth: number): boolean {
    const { entity, state } = permit;
    if (state === "released") return false;
    permit.state = "released";
    if (state === "granted") {
      entity.openCount--;
      this.#openCount--;
      this.#recentGrantTimes.delete(permit);
      if (isRefused) this.#setWindow(entity, Math.max(entity.openCount, 1));
      else if (entity.window < Infinity && windowGrowth > 0)
        this.#setWindow(entity, entity.window + windowGrowth);
      this.#scheduleDispatch();
    } else this.#unlinkPermit(permit);
    if (entity.openCount === 0 && !entity.head) this.#entities.delete(entity.key);
    return true;
  }

  listWaitingItems(): Item[] {
    const items: Item[] = [];
    for (const entity of this.#waitingEntities)
      for (let permit = entity.head; permit; permit = permit.next)
        if (permit.state === "waiting") items.push(permit.item);
    return items;
  }

  #setWindow(entity: EntityQueue<Item>, window: number): void {
    entity.window = window;
    entity.windowChangeTime = performance.now();
  }

  #countFreeStreams(): number {
    return this.#recentGrantTimes.size < this.#recentLimit ? this.#streamLimit - this.#openCount : 0;
  }

  #canStart(entity: EntityQueue<Item>): boolean {
    return entity.openCount + 1 <= Math.min(entity.window, this.#countFreeStreams());
  }

  #grantPermit(permit: Permit<Item>): void {
    permit.state = "granted";
    permit.entity.openCount++;
    this.#openCount++;
    if (this.#recentLimit < Infinity) this.#recentGrantTimes.set(permit, performance.now());
    this.#startItem(permit.item);
  }

  #unlinkPermit(permit: Permit<Item>): void {
    const { entity, previous, next } = permit;
    if (previous) previous.next = next;
    else entity.head = next;
    if (next) next.previous = previous;
    else entity.tail = previous;
    permit.previous = permit.next = undefined;
    if (!entity.head) this.#waitingEntities.delete(entity);
  }

  #scheduleDispatch(): void {
    if (this.#isDispatchScheduled || this.#waitingEntities.size === 0) return;
    this.#isDispatchScheduled = true;
    queueMicrotask(() => this.#dispatchPermits());
  }

  #dispatchPermits(): void {
    this.#isDispatchScheduled = false;
    const now = performance.now();
    for (const [permit, grantTime] of this.#recentGrantTimes) {
      if (now - grantTime < MAX_RECENT_AGE_MS) break;
      this.#recentGrantTimes.delete(permit);
    }
    // The iterator also visits the entities that this loop moves to the end.
    for (const entity of this.#waitingEntities) {
      if (this.#countFreeStreams() <= 0) break;
      if (entity.window < Infinity && now - entity.windowChangeTime >= WINDOW_STALL_TIMEOUT_MS)
        this.#setWindow(entity, entity.window + 1);
      if (!entity.head || !entity.tail || !this.#canStart(entity)) continue;
      this.#waitingEntities.delete(entity);
      this.#waitingEntities.add(entity);
      // In a lasting overload, FIFO order would send every request just before its deadline.
      const permit = entity.head.lateTime <= now ? entity.tail : entity.head;
      this.#unlinkPermit(permit);
      this.#grantPermit(permit);
    }
    if (this.#isPollScheduled) return;
    this.#isPollScheduled = true;
    setBackgroundTimeout(() => {
      this.#isPollScheduled = false;
      this.#scheduleDispatch();
    }, POLL_INTERVAL_MS);
  }
}
