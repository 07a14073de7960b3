// Polls the cluster's status and activity for a view.

import { fetchJson } from "./api.js";
import { createMonitor } from "./monitor.js";
import { listProblems } from "./problems.js";
import { recordNodes } from "./serving-node.js";

const HISTORY_SPAN_MS = 600_000;
/** A node can record an interval late, so this many of the newest intervals count as the present. */
const RECENT_SAMPLE_COUNT = 3;

/**
 * @param {object} options
 * @param {Content[]} options.children
 * @param {(snapshot: ClusterSnapshot) => void} options.renderSnapshot
 * @param {AbortSignal} options.signal
 * @param {string} [options.nodeId] Restricts the activity to one node.
 * @returns {HTMLElement}
 */
export function createClusterMonitor({ children, renderSnapshot, signal, nodeId = "" }) {
  /** @type {ActivityTotal[]} */
  let history = [];
  /** @param {AbortSignal} pollSignal */
  const refreshView = async (pollSignal) => {
    const snapshot = await fetchSnapshot(nodeId, history, pollSignal);
    history = snapshot.activity.history;
    renderSnapshot(snapshot);
    return listProblems(snapshot);
  };
  return createMonitor(children, refreshView, signal);
}

/**
 * Extends `history`. Of two totals for one interval, the one that covers more nodes is kept.
 * @param {string} nodeId
 * @param {ActivityTotal[]} history
 * @param {AbortSignal} signal
 * @returns {Promise<ClusterSnapshot>}
 */
async function fetchSnapshot(nodeId, history, signal) {
  const sinceMs = history.at(-RECENT_SAMPLE_COUNT)?.time_ms ?? 0;
  /** @type {[ClusterStatus, ClusterActivity, Connectivity]} */
  const [status, activity, connectivity] = await Promise.all([
    fetchJson("/v1/status", signal),
    fetchJson("/v1/activity", signal, { node: nodeId, since_ms: String(sinceMs) }),
    fetchJson("/v1/connectivity", signal),
  ]);
  recordNodes(status, connectivity);
  const expectedCount = nodeId ? 1 : status.nodes.filter((node) => node.state !== "stopped").length;
  const totals = new Map(history.map((total) => [total.time_ms, total]));
  for (const total of activity.history) {
    if (total.node_count > (totals.get(total.time_ms)?.node_count ?? 0))
      totals.set(total.time_ms, { ...total, isPartial: total.node_count < expectedCount });
  }
  activity.history = [...totals.values()]
    .filter((total) => total.time_ms >= activity.time_ms - HISTORY_SPAN_MS)
    .sort((left, right) => left.time_ms - right.time_ms);
  if (Object.keys(activity.nodes).length > 0) {
    const startMs = activity.time_ms - RECENT_SAMPLE_COUNT * activity.interval_ms;
    activity.current = activity.history.findLast((total) => total.time_ms >= startMs);
  }
  return { status, activity };
}
