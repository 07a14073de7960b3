// The whole cluster on one page.

import { createActivityCharts, createHostTables } from "./activity-panels.js";
import { createClusterMonitor } from "./cluster-monitor.js";
import { createElement, createPanel, createPropertyList, formatViewUrl, updateChildren } from "./dom.js";
import { compareNames, formatBytes, formatNumber, formatTotal } from "./format.js";
import { isServingNodeIsolated } from "./serving-node.js";

/** @type {ViewFactory} */
export function createOverviewView(_parameters, signal) {
  const summary = createElement("div", { class: "stack summary" });
  const charts = createActivityCharts();
  const details = createElement("div", { class: "stack" });
  /** @param {ClusterSnapshot} snapshot */
  const renderSnapshot = (snapshot) => {
    updateChildren(summary, [createSummary(snapshot)]);
    charts.drawActivity(snapshot.activity);
    updateChildren(details, [
      createSitePanel(snapshot.status.nodes),
      createHostTables(snapshot.status, () => true),
    ]);
  };
  return [createClusterMonitor({ children: [summary, charts.element, details], renderSnapshot, signal })];
}

/**
 * @param {NodeStatus[]} nodes
 * @returns {string}
 */
function formatActiveCount(nodes) {
  const isUnknown = nodes.some((node) => node.state === "unreachable");
  const activeCount = nodes.filter((node) => node.state === "active").length;
  return `${isUnknown ? "?" : formatNumber(activeCount)} of ${formatNumber(nodes.length)}`;
}

/**
 * @param {ClusterSnapshot} snapshot
 * @returns {HTMLElement}
 */
function createSummary({ status, activity: { current } }) {
  const servedCount = Math.max(0, status.partition_count - status.unowned_partition_count);
  const isUnknown = isServingNodeIsolated();
  return createPropertyList({
    "Active nodes": formatActiveCount(status.nodes),
    "Served partitions": `${isUnknown ? "?" : formatNumber(servedCount)} of ${formatNumber(status.partition_count)}`,
    "Commits per second": formatTotal(current, "commits_per_second", formatNumber),
    Unarchived: formatTotal(current, "unarchived_bytes", formatBytes),
    "CPU cores in use": formatTotal(current, "cpu_cores", formatNumber),
    Memory: formatTotal(current, "resident_bytes", formatBytes),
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
