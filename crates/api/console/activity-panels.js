// The charts and tables that the overview and a node's page share.

import { Chart } from "./chart.js";
import { createElement, createEntityLink, createNodeLink, createPanel, createTable } from "./dom.js";
import { formatMilliseconds, formatNumber, formatSeconds, formatTime } from "./format.js";

const MAX_ROW_COUNT = 10;

/** @returns {{element: HTMLElement, drawActivity: (activity: ClusterActivity) => void}} */
export function createActivityCharts() {
  const charts = [
    new Chart("Traffic per second", formatNumber, [
      { label: "Requests", field: "requests_per_second", color: "blue" },
      { label: "Commits", field: "commits_per_second", color: "green" },
      { label: "Failures", field: "failures_per_second", color: "red" },
    ]),
    new Chart("Latency", formatMilliseconds, [
      { label: "p50", field: "latency_p50_ms", color: "blue" },
      { label: "p99", field: "latency_p99_ms", color: "amber" },
    ]),
    new Chart("Archive lag", formatSeconds, [
      { label: "Oldest unarchived write", field: "archive_lag_seconds", color: "blue" },
    ]),
  ];
  return {
    element: createElement("div", { class: "columns" }, ...charts.map((chart) => chart.element)),
    drawActivity: (activity) => charts.forEach((chart) => chart.drawActivity(activity)),
  };
}

/**
 * Returns the hot entities and recent failovers of the hosts that `includesHost` accepts.
 * @param {ClusterStatus} status
 * @param {(host: string) => boolean} includesHost
 * @returns {HTMLElement}
 */
export function createHostTables(status, includesHost) {
  const entities = Object.entries(status.loads)
    .flatMap(([host, load]) => load.hot_entities.map((entity) => ({ host, ...entity })))
    .filter((entity) => includesHost(entity.host) && entity.calls_per_second >= 1)
    .sort((left, right) => right.calls_per_second - left.calls_per_second);
  const entityTable = createTable(
    [
      { title: "Class", renderCell: (entity) => entity.class },
      { title: "Name", renderCell: (entity) => createEntityLink(entity) },
      { title: "Host", renderCell: (entity) => createNodeLink(entity.host) },
      { title: "Calls/s", isNumeric: true, renderCell: (entity) => formatNumber(entity.calls_per_second) },
    ],
    entities.slice(0, MAX_ROW_COUNT),
    "No entity is busy.",
  );
  const failoverTable = createTable(
    [
      { title: "Failed host", renderCell: (event) => createNodeLink(event.host) },
      { title: "Taken over at", renderCell: (event) => formatTime(event.end_time_ms) },
      { title: "Partitions", isNumeric: true, renderCell: (event) => formatNumber(event.partition_count) },
      {
        title: "Since suspicion",
        isNumeric: true,
        renderCell: (event) => formatMilliseconds(event.duration_ms),
      },
    ],
    status.failovers.filter((event) => includesHost(event.host)).slice(0, MAX_ROW_COUNT),
    "No failover is recorded.",
  );
  return createElement(
    "div",
    { class: "columns" },
    createPanel("Hot entities", entityTable),
    createPanel("Recent failovers", failoverTable),
  );
}
