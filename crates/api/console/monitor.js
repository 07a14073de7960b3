// Refreshes a view while it is visible, and says when its figures cannot be trusted.

import { ConnectionError } from "./api.js";
import { createAlert, createElement, createNote, updateChildren } from "./dom.js";
import { countKnownNodes, createIsolationAlerts, createOutageAlert } from "./serving-node.js";

const MIN_POLL_INTERVAL_MS = 2000;
/** The cost of a poll grows with the number of nodes, so a large cluster is polled less often. */
const POLL_INTERVAL_PER_NODE_MS = 4;
const POLL_TIMEOUT_MS = 10_000;

/**
 * Returns an element that shows `children` only while the latest call of `refreshView` has succeeded.
 * @param {Content[]} children
 * @param {(signal: AbortSignal) => Promise<string[]>} refreshView Returns the problems to show above `children`.
 * @param {AbortSignal} signal
 * @returns {HTMLElement}
 */
export function createMonitor(children, refreshView, signal) {
  const alerts = createElement(
    "div",
    { class: "stack" },
    ...(children.length ? [createNote("Loading…")] : []),
  );
  const content = createElement("div", { class: "stack", hidden: "" }, ...children);

  const pollNode = async () => {
    if (signal.aborted) return;
    try {
      if (document.hidden && !content.hidden) return;
      const problems = await refreshView(AbortSignal.any([signal, AbortSignal.timeout(POLL_TIMEOUT_MS)]));
      updateChildren(alerts, [...createIsolationAlerts(), ...problems.map(createAlert)]);
      content.hidden = false;
    } catch (error) {
      updateChildren(alerts, [
        error instanceof ConnectionError
          ? createOutageAlert()
          : createAlert(`Cannot load the cluster's state: ${/** @type {Error} */ (error).message}`),
      ]);
      content.hidden = true;
    } finally {
      setTimeout(pollNode, Math.max(MIN_POLL_INTERVAL_MS, countKnownNodes() * POLL_INTERVAL_PER_NODE_MS));
    }
  };
  void pollNode();
  return createElement("div", { class: "monitor" }, alerts, content);
}
