// Every figure comes through the node that serves the page. If that node fails, the operator must use another.

import { fetchJson } from "./api.js";
import { createAlert, createElement } from "./dom.js";
import { compareNames, formatCount } from "./format.js";

const MAX_LINK_COUNT = 8;

/**
 * The latest list that the serving node has sent.
 * @type {NodeListing}
 */
let knownList = { node: "", nodes: [] };

/** @type {(node: NodeStatus) => boolean} */
export const isRunning = (node) => node.state === "active" || node.state === "draining";

/** @type {() => number} */
export const countKnownNodes = () => knownList.nodes.length;

/** @type {() => boolean} */
export const isServingNodeIsolated = () => knownList.nodes.some((node) => node.state === "unreachable");

/**
 * Remembers and sorts `list`. A node that reaches at most half of the nodes cannot tell their failure from its own
 * isolation, so their state becomes `unreachable`.
 * @param {NodeListing} list
 * @param {Connectivity} connectivity
 */
export function recordNodes(list, connectivity) {
  list.nodes.sort((left, right) => compareNames(left.id, right.id));
  const expected = list.nodes.filter((node) => node.state !== "stopped");
  const missing = expected.filter(
    (node) => node.id !== list.node && (node.state === "down" || connectivity.is_isolated),
  );
  if (2 * missing.length >= expected.length) for (const node of missing) node.state = "unreachable";
  knownList = list;
}

/**
 * @param {AbortSignal} signal
 * @returns {Promise<NodeStatus[]>}
 */
export async function fetchNodes(signal) {
  /** @type {[NodeListing, Connectivity]} */
  const responses = await Promise.all([
    fetchJson("/v1/nodes", signal),
    fetchJson("/v1/connectivity", signal),
  ]);
  recordNodes(...responses);
  return knownList.nodes;
}

/**
 * Links to the current view on other nodes, in as many sites as possible. A link does not contain the token.
 * @param {string} message
 * @returns {HTMLElement}
 */
function createAlertWithLinks(message) {
  const candidates = knownList.nodes.filter(
    (node) =>
      node.id !== knownList.node &&
      (isServingNodeIsolated() ? node.state === "unreachable" : isRunning(node)),
  );
  const links = [...Map.groupBy(candidates, (node) => node.site).values()]
    .flatMap((members) => members.map((node, siteIndex) => ({ node, siteIndex })))
    .sort((left, right) => left.siteIndex - right.siteIndex)
    .slice(0, MAX_LINK_COUNT)
    .map(({ node }) => createElement("a", { href: `${node.url}/console${location.hash}` }, node.id));
  const alert = createAlert(message);
  if (links.length > 0)
    alert.append(" Sign in on another node: ", createElement("span", { class: "links" }, ...links));
  return alert;
}

/** @returns {HTMLElement} */
export function createOutageAlert() {
  return createAlertWithLinks(
    `Cannot load the cluster's state: ${knownList.node || location.host}, which serves this console, does not answer.`,
  );
}

/** @returns {HTMLElement[]} */
export function createIsolationAlerts() {
  if (!isServingNodeIsolated()) return [];
  const count = knownList.nodes.filter((node) => node.state === "unreachable").length;
  return [
    createAlertWithLinks(
      `${knownList.node}, which serves this console, cannot reach ${formatCount(count, "other node")}. ` +
        "It may be isolated, so their state is unknown.",
    ),
  ];
}
