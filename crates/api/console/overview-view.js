// The whole cluster on one page.

import { createActivityCharts, createHostTables } from "./activity-panels.js";
import { createClusterMonitor } from "./cluster-monitor.js";
import {
  createAlert,
  createElement,
  createPanel,
  createPropertyList,
  formatViewUrl,
  updateChildren,
} from "./dom.js";
import {
  compareNames,
  formatBytes,
  formatCount,
  formatNumber,
  formatOptional,
  formatSeconds,
} from "./format.js";

const ARCHIVE_LAG_WARNING_SECONDS = 60;
const MAX_NAMED_NODES = 5;

/** @type {ViewFactory} */
export function createOverviewView(_parameters, signal) {
  const summary = createElement("div", { class: "stack summary" });
  const charts = createActivityCharts();
  const details = createElement("div", { class: "stack" });
  /** @param {ClusterSnapshot} snapshot */
  const renderSnapshot = (snapshot) => {
    updateChildren(summary, [...listProblems(snapshot).map(createAlert), createSummary(snapshot)]);
    charts.drawActivity(snapshot.activity);
    updateChildren(details, [
      createSitePanel(snapshot.status.nodes),
      createHostTables(snapshot.status, () => true),
    ]);
  };
  return [createClusterMonitor({ children: [summary, charts.element, details], renderSnapshot, signal })];
}

/** @type {(nodes: NodeStatus[]) => string} */
const formatActiveCount = (nodes) =>
  `${formatNumber(nodes.filter((node) => node.state === "active").length)} of ${formatNumber(nodes.length)}`;

/**
 * @param {ClusterSnapshot} snapshot
 * @returns {string[]}
 */
function listProblems({ status, activity }) {
  const unservedCount = status.unowned_partition_count;
  const problems =
    unservedCount > 0 ? [`${formatCount(unservedCount, "partition")} without a serving owner`] : [];
  /** @type {(description: string, isAffected: (node: NodeStatus) => boolean) => void} */
  const checkNodes = (description, isAffected) => {
    const ids = status.nodes.filter(isAffected).map((node) => node.id);
    const names = ids.slice(0, MAX_NAMED_NODES).join(", ") + (ids.length > MAX_NAMED_NODES ? ", …" : "");
    if (ids.length > 0) problems.push(`${formatCount(ids.length, "node")} ${description}: ${names}`);
  };
  checkNodes("down", (node) => node.state === "down");
  checkNodes("not answering, and missing from the charts", (node) =>
    Object.hasOwn(activity.failures, node.id),
  );
  checkNodes(
    `with an archive lag above ${formatSeconds(ARCHIVE_LAG_WARNING_SECONDS)}`,
    (node) => (activity.nodes[node.id]?.archive_lag_seconds ?? 0) > ARCHIVE_LAG_WARNING_SECONDS,
  );
  return problems;
}

/**
 * @param {ClusterSnapshot} snapshot
 * @returns {HTMLElement}
 */
function createSummary({ status, activity }) {
  const total = activity.history.at(-1);
  const servedCount = Math.max(0, status.partition_count - status.unowned_partition_count);
  return createPropertyList({
    "Active nodes": formatActiveCount(status.nodes),
    "Served partitions": `${formatNumber(servedCount)} of ${formatNumber(status.partition_count)}`,
    "Commits per second": formatOptional(total?.commits_per_second, formatNumber),
    Unarchived: formatOptional(total?.unarchived_bytes, formatBytes),
    "CPU cores in use": formatOptional(total?.cpu_cores, formatNumber),
    Memory: formatOptional(total?.resident_bytes, formatBytes),
  });
}

/**
 * Shows one square for each node. Sites with a node that is down come first.
 * @param {NodeStatus[]} nodes
 * @returns {HTMLElement}
 */
function createSitePanel(nodes) {
  const sites = [...Map.groupBy(nodes, (node) => node.site)]
    .map(([name, members]) => ({
      name,
      members,
      downCount: members.filter((node) => node.state === "down").length,
    }))
    .sort((left, right) => right.downCount - left.downCount || compareNames(left.name, right.name));
  const siteElements = sites.map(({ name, members }) => {
    const squares = members.map(({ id, state }) =>
      createElement("a", {
        class: `square ${state}`,
        href: formatViewUrl({ view: "node", id }),
        title: `${id}: ${state}`,
      }),
    );
    return createElement(
      "div",
      { class: "site" },
      createElement("a", { href: formatViewUrl({ view: "nodes", site: name }) }, name),
      createElement("span", { class: "note" }, formatActiveCount(members)),
      createElement("div", { class: "squares" }, ...squares),
    );
  });
  return createPanel("Sites", createElement("div", { class: "sites" }, ...siteElements));
}
