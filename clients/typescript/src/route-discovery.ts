// Loads the routes of placement groups, and repairs single routes. Both run in the background.
import { createXXHash3, type IHasher } from "hash-wasm";

import { PindbError } from "./error.ts";
import { Attempt } from "./exchange.ts";
import type { Node } from "./node.ts";
import { CLUSTER_TARGET, type Request, type Target } from "./request.ts";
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

/** Returns undefined for a body that pindb did not write, such as a proxy's. */
function parseLocation(body: string): EncodedLocation | undefined {
  try {
    const location = JSON.parse(body) as EncodedLocation;
    return typeof location.url === "string" ? location : undefined;
  } catch {
    return undefined;
  }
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

  /** Looks `target` up on `owner`, and if that does not respond, on another node that probes it. */
  testPath(owner: Node, standby: Node | undefined, target: Target): void {
    owner.path.startTest(this.#createLookup(target, "location"), (confirmOwner) => {
      const { routes } = this.#transport;
      // The standby may be as unreachable as the owner.
      const prefersStandby = standby?.isUsable && Math.random() < 0.75;
      const node = prefersStandby ? standby : routes.findAnyNode((node) => node === owner);
      if (!node) return;
      this.#sendLookup(node, this.#createLookup(target, "location?probe_owner=true"), (location) => {
        if (location && normalizeUrl(location.url) === owner.url) confirmOwner();
      });
    });
  }

  /** With the cluster as its target, the lookup does not wait behind the entity's backlog. */
  #createLookup(target: Target, suffix: string): Request {
    const request = this.#transport.requestFactory.createRequest(target, suffix, undefined, LOOKUP_OPTIONS);
    return { ...request, target: CLUSTER_TARGET };
  }

  /** `handleLocation` is not called after a timeout. */
  #sendLookup(node: Node, request: Request, handleLocation: (location?: EncodedLocation) => void): void {
    const attempt = new Attempt(node, request, (result) => {
      clearTimeout(timer);
      handleLocation(
        result instanceof PindbError || result.status !== 200 ? undefined : parseLocation(result.body),
      );
    });
    const timer = setBackgroundTimeout(() => attempt.cancel(), LOOKUP_OPTIONS.timeoutMs);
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
    const suffix = formerOwner ? `location?former_owner=${encodeURIComponent(formerOwner.url)}` : "location";
    this.#sendLookup(node, this.#createLookup(target, suffix), (location) => {
      if (route.lookupNode === node) {
        route.lookupNode = undefined;
        route.nextLookupTime = now + MIN_LOOKUP_INTERVAL_MS;
      }
      if (location) this.#applyLocation(table, route, location);
    });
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
