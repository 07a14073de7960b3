// Loads the routes of placement groups, and repairs single routes. Both run in the background.
import { createXXHash3, type IHasher } from "hash-wasm";

import { PindbError } from "./error.ts";
import { Attempt } from "./exchange.ts";
import { LIVENESS_TIMEOUT_MS, type Node } from "./node.ts";
import { CLUSTER_TARGET, type Target } from "./request.ts";
import type { Route, RouteTable } from "./route-table.ts";
import { normalizeUrl } from "./routes.ts";
import { setBackgroundTimeout } from "./timer.ts";
import type { Transport } from "./transport.ts";

const LOAD_OPTIONS = { isReadOnly: true, timeoutMs: 5000 };
const LOOKUP_OPTIONS = { isReadOnly: true, timeoutMs: 1000 };
const MIN_LOOKUP_INTERVAL_MS = 200;

interface EncodedTable {
  urls: string[];
  partitions: [firstHash: string, ownerIndex: number | null, standbyIndex: number | null][];
  /** The indexes in `urls` of the hosts in the answering node's site. */
  site_hosts?: number[];
}

interface EncodedLocation {
  url: string;
  standby_url?: string | null;
  partition: string;
  epoch: number;
}

/** Absent until the first table loads, and where WebAssembly is forbidden. Entities have no routes without it. */
let hasher: IHasher | undefined;

export function findRoute(table: RouteTable, target: Target): Route | undefined {
  target.hash ??= hasher
    ?.init()
    .update(target.routingKey ?? "")
    .digest();
  return target.hash === undefined ? undefined : table.getRoute(target.hash);
}

export class RouteDiscovery {
  readonly #transport: Transport;

  constructor(transport: Transport) {
    this.#transport = transport;
  }

  /** Returns the table of `site`, and starts a load if one is due. */
  refreshTable(site: string | undefined, now: number): RouteTable {
    const table = this.#transport.routes.getTable(site);
    if (now >= table.nextLoadTime) void this.#loadTable(site, table);
    return table;
  }

  /** Repairs the route of `target` if a reply from `node` contradicts it. */
  checkRoute(table: RouteTable, target: Target, node: Node, ownerUrl: string | undefined): void {
    const owner = findRoute(table, target)?.owner;
    // Behind a load balancer even the owner's responses come from another URL than the route's.
    const isBehindProxy = owner?.isConfigured === false && this.#transport.network.directAccess === "failing";
    const isConfirmed = ownerUrl
      ? owner && (owner.url === ownerUrl || owner.url === normalizeUrl(ownerUrl))
      : owner === node || isBehindProxy;
    if (!isConfirmed) this.#startLookup(table, target, () => node);
  }

  /** Asks a node other than the owner whether `target` has a new one. With `silentOwner`, it answers once there is. */
  lookForSuccessor(table: RouteTable, target: Target, prefersStandby: boolean, silentOwner?: Node): void {
    const selectNode = (route: Route): Node | undefined => {
      const { routes } = this.#transport;
      const isOwner = (node: Node): boolean => node === route.owner;
      // The standby and all configured nodes can be isolated together with an owner that answers pings.
      const isRandom = !prefersStandby || !route.standby || (!silentOwner && Math.random() < 0.25);
      return (isRandom ? routes.findAnyNode(isOwner) : undefined) ?? routes.findUsableNode(route, isOwner);
    };
    this.#startLookup(table, target, selectNode, silentOwner);
  }

  /** Asks `owner` itself for the location of `target`, if a liveness check is due. Any response passes it. */
  checkLiveness(owner: Node, target: Target): void {
    const startTime = performance.now();
    if (!owner.tryStartLivenessCheck(startTime)) return;
    const request = this.#transport.requestFactory.createRequest(
      target,
      "location",
      undefined,
      LOOKUP_OPTIONS,
    );
    const finishCheck = (hasTimedOut: boolean): void => {
      clearTimeout(timer);
      attempt.cancel();
      owner.finishLivenessCheck(startTime, hasTimedOut);
    };
    const attempt = new Attempt(owner, { ...request, target: CLUSTER_TARGET }, () => finishCheck(false));
    const timer = setBackgroundTimeout(() => finishCheck(true), LIVENESS_TIMEOUT_MS);
  }

  async #loadTable(site: string | undefined, table: RouteTable): Promise<void> {
    const { requestFactory, routes, network } = this.#transport;
    table.postponeLoad();
    try {
      hasher ??= await createXXHash3();
      const suffix = site === undefined ? "routes" : `routes?site=${encodeURIComponent(site)}`;
      const request = requestFactory.createRequest(CLUSTER_TARGET, suffix, undefined, LOAD_OPTIONS);
      const {
        urls,
        partitions,
        site_hosts = [],
      } = JSON.parse(await this.#transport.deliverRequest(request, true)) as EncodedTable;
      const nodes = urls.map((url) => routes.registerNode(url));
      const getNode = (index: number | null): Node | undefined => (index === null ? undefined : nodes[index]);
      table.setSiteHosts(site_hosts.flatMap((index) => nodes[index] ?? []));
      table.replaceRoutes(
        partitions.map(([firstHash, ownerIndex, standbyIndex]) => ({
          firstHash,
          owner: getNode(ownerIndex),
          standby: getNode(standbyIndex),
          epoch: 0,
          nextLookupTime: 0,
        })),
      );
    } catch {
      // The present routes stay, and lookups repair them.
    }
    table.isInitialized = true;
    table.postponeLoad();
    routes.removeUnusedNodes();
    network.notifyChange();
  }

  #startLookup(
    table: RouteTable,
    target: Target,
    selectNode: (route: Route) => Node | undefined,
    formerOwner?: Node,
  ): void {
    const now = performance.now();
    const route = findRoute(table, target);
    if (!route || (now < route.nextLookupTime && route.lookupNode?.isUsable !== false)) return;
    route.nextLookupTime = now + LOOKUP_OPTIONS.timeoutMs;
    const node = (route.lookupNode = selectNode(route));
    if (!node) return;
    const request = this.#transport.requestFactory.createRequest(
      target,
      formerOwner ? `location?former_owner=${encodeURIComponent(formerOwner.url)}` : "location",
      undefined,
      LOOKUP_OPTIONS,
    );
    // The lookup must not wait behind the entity's backlog.
    const attempt = new Attempt(node, { ...request, target: CLUSTER_TARGET }, (result) => {
      clearTimeout(timer);
      if (route.lookupNode === node) {
        route.lookupNode = undefined;
        route.nextLookupTime = now + MIN_LOOKUP_INTERVAL_MS;
      }
      if (result instanceof PindbError || result.status !== 200) return;
      try {
        this.#applyLocation(table, route, JSON.parse(result.body) as EncodedLocation);
      } catch {
        // A body that pindb did not write, such as a proxy's, leaves the route unchanged.
      }
    });
    const timer = setBackgroundTimeout(() => attempt.cancel(), LOOKUP_OPTIONS.timeoutMs);
  }

  #applyLocation(table: RouteTable, previousRoute: Route, location: EncodedLocation): void {
    const { routes, network } = this.#transport;
    const range = /-([0-9a-f]{16})-([0-9a-f]{16})$/.exec(location.partition);
    const owner = routes.registerNode(location.url);
    if (!range || !owner) return;
    const standby = routes.registerNode(location.standby_url ?? "");
    table.insertRoute(
      { ...previousRoute, firstHash: range[1], owner, standby, epoch: location.epoch },
      range[2],
    );
    if (owner !== previousRoute.owner) network.notifyChange();
  }
}
