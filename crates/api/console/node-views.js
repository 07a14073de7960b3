// The table of nodes, and the page of one node.

import { createActivityCharts, createHostTables } from "./activity-panels.js";
import { createClusterMonitor } from "./cluster-monitor.js";
import {
  createElement,
  createNodeLink,
  createNodeLinks,
  createNote,
  createPanel,
  createPropertyList,
  createStateBadge,
  createTable,
  updateChildren,
} from "./dom.js";
import {
  NO_VALUE,
  formatBytes,
  formatCount,
  formatMilliseconds,
  formatNumber,
  formatOptional,
  formatSeconds,
} from "./format.js";
import { isRunning } from "./serving-node.js";

const MAX_ROW_COUNT = 100;

/** @type {{title: string, field: keyof ActivitySample, format: (value: number) => string}[]} */
const ACTIVITY_COLUMNS = [
  { title: "Requests/s", field: "requests_per_second", format: formatNumber },
  { title: "Commits/s", field: "commits_per_second", format: formatNumber },
  { title: "Failures/s", field: "failures_per_second", format: formatNumber },
  { title: "p99", field: "latency_p99_ms", format: formatMilliseconds },
  { title: "Archive lag", field: "archive_lag_seconds", format: formatSeconds },
  { title: "Cores", field: "cpu_cores", format: formatNumber },
  { title: "Memory", field: "resident_bytes", format: formatBytes },
];

/** @type {(node: NodeStatus) => string} */
const formatPartitionCount = (node) => (isRunning(node) ? formatNumber(node.partition_count) : NO_VALUE);

/** @type {(node: NodeStatus) => string} */
const formatRoles = (node) => [...node.roles, ...(node.is_coordinator ? ["coordinator"] : [])].join(", ");

/** @type {Column<NodeStatus>[]} */
const IDENTITY_COLUMNS = [
  { title: "Node", renderCell: (node) => createNodeLink(node.id) },
  { title: "Site", renderCell: (node) => node.site },
  { title: "State", renderCell: createStateBadge },
];

/** @type {ViewFactory} */
export function createNodeListView(parameters, signal) {
  const site = parameters.get("site");
  const filterInput = createElement("input", {
    type: "search",
    size: 26,
    placeholder: "Node, site, state or role",
  });
  const sortOptions = ACTIVITY_COLUMNS.map(({ title }) => new Option(title));
  const sortSelect = createElement("select", {}, new Option("State"), ...sortOptions);
  const results = createElement("div", { class: "stack" });

  /** @param {ClusterSnapshot} snapshot */
  const renderSnapshot = (snapshot) => {
    filterInput.oninput = sortSelect.onchange = () => renderSnapshot(snapshot);
    const filter = filterInput.value.trim().toLowerCase();
    const sortField = ACTIVITY_COLUMNS.find(({ title }) => title === sortSelect.value)?.field;
    /** @type {(node: NodeStatus) => number} */
    const getSortValue = (node) =>
      sortField ? (snapshot.activity.nodes[node.id]?.[sortField] ?? -1) : Number(node.state !== "active");
    const nodes = snapshot.status.nodes
      .filter((node) => site === null || node.site === site)
      .filter((node) =>
        [node.id, node.site, node.state, formatRoles(node)].join(" ").toLowerCase().includes(filter),
      )
      .sort((left, right) => getSortValue(right) - getSortValue(left));
    const prefix = nodes.length > MAX_ROW_COUNT ? `The first ${MAX_ROW_COUNT} of ` : "";
    updateChildren(results, [
      createNodeTable(nodes.slice(0, MAX_ROW_COUNT), snapshot.activity),
      createNote(prefix + formatCount(nodes.length, "node")),
    ]);
  };
  const controls = createElement(
    "div",
    { class: "controls" },
    createElement("label", {}, "Filter", filterInput),
    createElement("label", {}, "Sort by", sortSelect),
  );
  const panel = createPanel(site === null ? "Nodes" : `Nodes in ${site}`, controls, results);
  return [createClusterMonitor({ children: [panel], renderSnapshot, signal })];
}

/**
 * @param {NodeStatus[]} nodes
 * @param {ClusterActivity} activity
 * @returns {HTMLElement}
 */
function createNodeTable(nodes, activity) {
  /** @type {Column<NodeStatus>[]} */
  const activityColumns = ACTIVITY_COLUMNS.map(({ title, field, format }) => ({
    title,
    isNumeric: true,
    renderCell: (node) => formatOptional(activity.nodes[node.id]?.[field], format),
  }));
  return createTable(
    [
      ...IDENTITY_COLUMNS,
      { title: "Partitions", isNumeric: true, renderCell: formatPartitionCount },
      ...activityColumns,
      { title: "Relays", renderCell: (node) => createNodeLinks(node.relays) },
    ],
    nodes,
    "No node matches.",
  );
}

/** @type {ViewFactory} */
export function createNodeView(parameters, signal) {
  const nodeId = parameters.get("id") ?? "";
  const properties = createElement("div", { class: "panel" });
  const charts = createActivityCharts();
  const details = createElement("div", { class: "stack" });

  /** @param {ClusterSnapshot} snapshot */
  const renderSnapshot = ({ status, activity }) => {
    const node = status.nodes.find(({ id }) => id === nodeId);
    if (!node) throw new Error(`the cluster has no node "${nodeId}"`);
    const sample = activity.nodes[nodeId];
    const propertyList = createPropertyList({
      State: createStateBadge(node),
      Site: node.site,
      Roles: formatRoles(node),
      URL: node.url,
      Partitions: formatPartitionCount(node),
      Unarchived: formatOptional(sample?.unarchived_bytes, formatBytes),
      "CPU cores in use": formatOptional(sample?.cpu_cores, formatNumber),
      Memory: formatOptional(sample?.resident_bytes, formatBytes),
    });
    updateChildren(properties, [propertyList]);
    charts.drawActivity(activity);
    const relays = status.nodes.filter(({ id }) => node.relays.includes(id));
    const hosts = status.nodes.filter((host) => host.relays.includes(nodeId));
    const replication = createElement(
      "div",
      { class: "columns" },
      createPanel("Relays of this host", createTable(IDENTITY_COLUMNS, relays, "The node has no open log.")),
      createPanel(
        "Hosts that use this relay",
        createTable(IDENTITY_COLUMNS, hosts, "The node stores no log."),
      ),
    );
    updateChildren(details, [replication, createHostTables(status, (host) => host === nodeId)]);
  };
  const children = [properties, charts.element, details];
  return [
    createElement("h1", {}, nodeId),
    createClusterMonitor({ children, renderSnapshot, signal, nodeId }),
  ];
}
