// The routes of one placement group. A hash is 16 lowercase hexadecimal digits, so it compares as text.
import type { Node } from "./node.ts";

const MIN_HASH = "0".repeat(16);
const MAX_HASH = "f".repeat(16);

/** The route of a hash range that ends where the next one starts. */
export interface Route {
  firstHash: string;
  owner?: Node;
  standby?: Node;
  /** The owner's epoch if a lookup has reported it, and otherwise 0. */
  epoch: number;
  nextLookupTime: number;
  /** The node that a running lookup asks. If it becomes unusable, `nextLookupTime` does not apply. */
  lookupNode?: Node;
}

export class RouteTable {
  /** In hash order. The first starts at `MIN_HASH`. */
  routes: Route[] = [{ firstHash: MIN_HASH, epoch: 0, nextLookupTime: 0 }];
  /** One for each host in the client's site, which is the route's owner. The next host is its standby. */
  siteRoutes: Route[] = [];
  nextLoadTime = 0;
  /** Whether a load has ended, with or without success. */
  isInitialized = false;

  getRoute(hash: string): Route {
    return this.routes[this.#findIndex(hash)];
  }

  /** The route of a stale read: to the owner if that is in the client's site, and otherwise to the site's replica. */
  getSiteRoute(hash: string): Route {
    const route = this.getRoute(hash);
    if (this.siteRoutes.length === 0 || this.siteRoutes.some(({ owner }) => owner === route.owner))
      return route;
    return this.siteRoutes[Number(BigInt(`0x${hash}`) % BigInt(this.siteRoutes.length))];
  }

  setSiteHosts(hosts: Node[]): void {
    this.siteRoutes = hosts.map((owner, index) => {
      const standby = hosts[(index + 1) % hosts.length];
      return { firstHash: MIN_HASH, owner, standby, epoch: 0, nextLookupTime: 0 };
    });
  }

  /** The interval grows with the table, so that a client reads at most about 3 KB of routes per second. */
  postponeLoad(): void {
    this.nextLoadTime = performance.now() + Math.max(10_000, 10 * this.routes.length);
  }

  /** Replaces all routes, unless `routes` does not start at the first hash. */
  replaceRoutes(routes: Route[]): void {
    if (routes[0]?.firstHash !== MIN_HASH) return;
    // A route without an owner keeps its nodes, since the table may come from an isolated node.
    for (const route of routes.filter(({ owner }) => !owner)) {
      const previous = this.getRoute(route.firstHash);
      route.owner = previous.owner;
      route.standby ??= previous.standby;
    }
    this.routes = routes;
  }

  /** Replaces the hashes from `route.firstHash` to `lastHash`, unless their route has a later epoch. */
  insertRoute(route: Route, lastHash: string): void {
    const firstIndex = this.#findIndex(route.firstHash);
    const lastIndex = this.#findIndex(lastHash);
    const first = this.routes[firstIndex];
    if (lastHash < route.firstHash || route.epoch < first.epoch) return;
    const replacements =
      first.firstHash < route.firstHash ? [{ ...first, nextLookupTime: 0 }, route] : [route];
    const nextHash = (BigInt(`0x${lastHash}`) + 1n).toString(16).padStart(16, "0");
    if (lastHash !== MAX_HASH && nextHash !== this.routes[lastIndex + 1]?.firstHash)
      replacements.push({ ...this.routes[lastIndex], firstHash: nextHash, nextLookupTime: 0 });
    this.routes.splice(firstIndex, lastIndex - firstIndex + 1, ...replacements);
  }

  #findIndex(hash: string): number {
    let low = 0;
    for (let high = this.routes.length; high - low > 1;) {
      const middle = (low + high) >> 1;
      if (this.routes[middle].firstHash <= hash) low = middle;
      else high = middle;
    }
    return low;
  }
}
