// Shares a node's streams among entities, so that one entity's backlog does not delay calls to others.
import { setBackgroundTimeout } from "./timer.ts";

/** An entity's window shrinks by one per refusal, so it settles where the server refuses one call in nine. */
const WINDOW_GROWTH_PER_RESPONSE = 1 / 8;
/** A window that has not changed for this long grows by one, so that long calls cannot block their entity. */
const WINDOW_STALL_TIMEOUT_MS = 500;
/** An older stream does not count against `maxConcurrentAttempts`, so that slow calls cannot block all others. */
const MAX_RECENT_AGE_MS = 1000;
const POLL_INTERVAL_MS = 100;

/** One item's position in the queue, and then its right to a stream. */
export interface Permit<Item> {
  readonly item: Item;
  readonly entity: EntityQueue<Item>;
  state: "waiting" | "granted" | "released";
  next: Permit<Item> | undefined;
}

class EntityQueue<Item> {
  openCount = 0;
  /** The limit on `openCount` since the server refused a call to the entity. */
  window = Infinity;
  windowChangeTime = 0;
  /** A linked list. Its head is waiting, and later permits may have been released. */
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
  requestPermit(key: string, item: Item): Permit<Item> {
    let entity = this.#entities.get(key);
    if (!entity) this.#entities.set(key, (entity = new EntityQueue(key)));
    const permit: Permit<Item> = { item, entity, state: "waiting", next: undefined };
    if (entity.tail) entity.tail = entity.tail.next = permit;
    else if (!this.#isDispatchScheduled && this.#canStart(entity)) this.#grantPermit(permit);
    else {
      entity.head = entity.tail = permit;
      this.#waitingEntities.add(entity);
      this.#scheduleDispatch();
    }
    return permit;
  }

  /** `status` is that of the response, if there is one. Returns false if `permit` was released before. */
  releasePermit(permit: Permit<Item>, status?: number): boolean {
    const { entity, state } = permit;
    if (state === "released") return false;
    permit.state = "released";
    if (state === "granted") {
      entity.openCount--;
      this.#openCount--;
      this.#recentGrantTimes.delete(permit);
      if (status === 429) this.#setWindow(entity, Math.max(entity.openCount, 1));
      else if (entity.window < Infinity) this.#setWindow(entity, entity.window + WINDOW_GROWTH_PER_RESPONSE);
      this.#scheduleDispatch();
    }
    this.#trimEntity(entity);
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

  /** Unlinks the leading permits that no longer wait, and forgets an entity that has no permits. */
  #trimEntity(entity: EntityQueue<Item>): void {
    for (let permit = entity.head; permit && permit.state !== "waiting"; permit = entity.head) {
      entity.head = permit.next;
      permit.next = undefined;
    }
    if (entity.head) return;
    entity.tail = undefined;
    this.#waitingEntities.delete(entity);
    if (entity.openCount === 0) this.#entities.delete(entity.key);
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
      if (!entity.head || !this.#canStart(entity)) continue;
      this.#waitingEntities.delete(entity);
      this.#waitingEntities.add(entity);
      this.#grantPermit(entity.head);
      this.#trimEntity(entity);
    }
    if (this.#isPollScheduled) return;
    this.#isPollScheduled = true;
    setBackgroundTimeout(() => {
      this.#isPollScheduled = false;
      this.#scheduleDispatch();
    }, POLL_INTERVAL_MS);
  }
}
