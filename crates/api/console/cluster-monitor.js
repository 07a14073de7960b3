// Polls the cluster's status and activity while a view is visible.

import { fetchJson } from "./api.js";
import { createAlert, createElement, createNote, updateChildren } from "./dom.js";
import { compareNames } from "./format.js";

const HISTORY_SPAN_MS = 600_000;
const MIN_POLL_INTERVAL_MS = 2000;
/** Each poll asks every node, so a large cluster is polled less often. */
const POLL_INTERVAL_PER_NODE_MS = 4;
const POLL_TIMEOUT_MS = 10_000;

/**
 * Returns an element that holds `children`. It hides them until the first snapshot, and marks them as stale while
 * polls fail.
 * @param {object} options
 * @param {Content[]} options.children
 * @param {(snapshot: ClusterSnapshot) => void} options.renderSnapshot
 * @param {AbortSignal} options.signal
 * @param {string} [options.nodeId] Restricts the activity to one node.
 * @returns {HTMLElement}
 */
export function createClusterMonitor({ children, renderSnapshot, signal, nodeId = "" }) {
  const message = createElement("div", {}, createNote("Loading…"));
  const content = createElement("div", { class: "stack", hidden: "" }, ...children);
  /** @type {ClusterSnapshot | undefined} */
  let snapshot;

  const pollCluster = async () => {
    if (signal.aborted) return;
    try {
      if (snapshot && document.hidden) return;
      const pollSignal = AbortSignal.any([signal, AbortSignal.timeout(POLL_TIMEOUT_MS)]);
      snapshot = await fetchSnapshot(nodeId, snapshot?.activity.history ?? [], pollSignal);
      renderSnapshot(snapshot);
      message.replaceChildren();
      content.hidden = false;
      content.classList.remove("stale");
    } catch (error) {
      updateChildren(message, [
        createAlert(`Cannot load the cluster's state: ${/** @type {Error} */ (error).message}`),
      ]);
      content.classList.add("stale");
    } finally {
      const nodeCount = snapshot?.status.nodes.length ?? 0;
      setTimeout(pollCluster, Math.max(MIN_POLL_INTERVAL_MS, nodeCount * POLL_INTERVAL_PER_NODE_MS));
    }
  };
  void pollCluster();
  return createElement("div", { class: "stack" }, message, content);
}

/**
 * Extends `history`. Its last sample is fetched again, in case a node recorded that interval late.
 * @param {string} nodeId
 * @param {ActivitySample[]} history
 * @param {AbortSignal} signal
 * @returns {Promise<ClusterSnapshot>}
 */
async function fetchSnapshot(nodeId, history, signal) {
  /** @type {[ClusterStatus, ClusterActivity]} */
  const [status, activity] = await Promise.all([
    fetchJson("/v1/status", signal),
    fetchJson("/v1/activity", signal, { node: nodeId, since_ms: String(history.at(-1)?.time_ms ?? 0) }),
  ]);
  const earlier = history.filter((sample) => sample.time_ms < (activity.history[0]?.time_ms ?? Infinity));
  const samples = [...earlier, ...activity.history];
  const startMs = (samples.at(-1)?.time_ms ?? 0) - HISTORY_SPAN_MS;
  activity.history = samples.filter((sample) => sample.time_ms >= startMs);
  status.nodes.sort((left, right) => compareNames(left.id, right.id));
  return { status, activity };
}
