// Chooses the node for each attempt. Any node forwards to the owner, so a stale route costs one hop.
import { createInvalidRequestError } from "./error.ts";
import { type Network, Node } from "./node.ts";
import { type Route, RouteTable } from "./route-table.ts";

/** Past this many tables, those of sites that do not exist are dropped. */
const MAX_TABLE_COUNT = 1024;

/** Returns the same text for all spellings of a base URL, or undefined if it is not an HTTP URL. */
export function normalizeUrl(text: string): string | undefined {
  const url = URL.canParse(text) ? new URL(text) : undefined;
  return url && /^https?:$/.test(url.protocol) ? url.origin + url.pathname.replace(/\/$/, "") : undefined;
}

/** Searches cyclically from a random index. */
function findRandomNode(nodes: Node[], isMatch: (node: Node) => boolean): Node | undefined {
  const startIndex = Math.floor(Math.random() * nodes.length);
  for (let offset = 0; offset < nodes.length; offset++) {
    const node = nodes[(startIndex + offset) % nodes.length];
    if (isMatch(node)) return node;
  }
}

export class Routes {
  readonly #network: Network;
  readonly #configuredNodes: Node[];
  readonly #nodes = new Map<string, Node>();
  readonly #tables = new Map<string | undefined, RouteTable>();

  constructor(urls: string[], network: Network) {
    if (urls.length === 0) throw createInvalidRequestError("urls must name at least one host");
    for (const text of urls) {
      const url = normalizeUrl(text);
      if (!url) throw createInvalidRequestError(`"${text}" is not an http:// or https:// URL`);
      this.#nodes.set(url, new Node(url, true, network));
    }
    this.#network = network;
    this.#configuredNodes = [...this.#nodes.values()];
  }

  /** Returns the node with a URL from the server, unless the URL is invalid or would downgrade from TLS. */
  registerNode(text: string): Node | undefined {
    const url = normalizeUrl(text);
    const requiresTls = this.#configuredNodes.every((node) => node.url.startsWith("https:"));
    if (!url || (requiresTls && !url.startsWith("https:"))) return undefined;
    const node = this.#nodes.get(url) ?? new Node(url, false, this.#network);
    node.isAdvertised = true;
    this.#nodes.set(url, node);
    return node;
  }

  /** Forgets the nodes that no route refers to. Their connections close when they are idle. */
  removeUnusedNodes(): void {
    const usedNodes = new Set<Node | undefined>(this.#configuredNodes);
    for (const table of this.#tables.values())
      for (const route of [...table.routes, ...table.siteRoutes])
        usedNodes.add(route.owner).add(route.standby);
    for (const [url, node] of this.#nodes) if (!usedNodes.has(node)) this.#nodes.delete(url);
  }

  getTable(site: string | undefined): RouteTable {
    let table = this.#tables.get(site);
    if (table) return table;
    if (this.#tables.size >= MAX_TABLE_COUNT) {
      for (const [key, { isInitialized, routes }] of this.#tables)
        if (isInitialized && !routes.some((route) => route.owner)) this.#tables.delete(key);
    }
    this.#tables.set(site, (table = new RouteTable()));
    return table;
  }

  /**
   * Returns the first usable node that `isExcluded` does not match: the owner, the standby, a configured node, or
   * any other. It reconnects in the background to the unusable nodes that it would have preferred.
   */
  findUsableNode(route: Route | undefined, isExcluded?: (node: Node) => boolean): Node | undefined {
    const checkNode = (node: Node): boolean => {
      if (!node.isUsable) node.reconnectIfDue();
      return node.isUsable && !isExcluded?.(node);
    };
    if (route?.owner && checkNode(route.owner)) return route.owner;
    if (route?.standby && checkNode(route.standby)) return route.standby;
    return findRandomNode(this.#configuredNodes, checkNode) ?? this.findAnyNode(isExcluded);
  }

  /** Returns a random usable node, unless only the configured ones are reachable. */
  findAnyNode(isExcluded?: (node: Node) => boolean): Node | undefined {
    if (this.#network.directAccess === "failing") return undefined;
    return findRandomNode([...this.#nodes.values()], (node) => node.isUsable && !isExcluded?.(node));
  }

  /** Returns the configured URLs in random rotation, with those that are not usable last. */
  listConfiguredUrls(): string[] {
    const nodes = [...this.#configuredNodes];
    nodes.push(...nodes.splice(0, Math.floor(Math.random() * nodes.length)));
    return nodes.sort((left, right) => Number(right.isUsable) - Number(left.isUsable)).map(({ url }) => url);
  }

  /** Returns the configured node that failed longest ago. */
  selectFallbackNode(): Node {
    const getFailureTime = (node: Node): number => node.failure?.time ?? 0;
    return this.#configuredNodes.reduce((best, node) =>
      getFailureTime(node) < getFailureTime(best) ? node : best,
    );
  }
}
