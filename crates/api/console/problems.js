// Derives the banners of the cluster's pages from a snapshot.

import { formatCount, formatNumber, formatSeconds } from "./format.js";
import { isServingNodeIsolated } from "./serving-node.js";

const ARCHIVE_LAG_WARNING_SECONDS = 60;
const CONFIRMATION_LAG_WARNING_SECONDS = 1;
const RECENT_SPAN_MS = 10_000;
const FAILURE_WARNING_FRACTION = 0.01;
/** An object store fails a request now and then. A request that fails for good counts about 6 times. */
const STORE_ERROR_WARNING_RATE = 2;
const MAX_NAMED_NODES = 5;

/**
 * @param {ClusterSnapshot} snapshot
 * @returns {string[]}
 */
export function listProblems({ status, activity }) {
  /** @type {string[]} */
  const problems = [];
  if (activity.object_store_error)
    problems.push(`${status.node} cannot read from the object store: ${activity.object_store_error}`);
  if (isServingNodeIsolated()) return problems;

  const recent = activity.history.filter((sample) => sample.time_ms > activity.time_ms - RECENT_SPAN_MS);
  /** @type {(field: "failures_per_second" | "requests_per_second") => number} */
  const computeMean = (field) => recent.reduce((sum, sample) => sum + sample[field] / recent.length, 0);
  const failureRate = computeMean("failures_per_second");
  if (failureRate > FAILURE_WARNING_FRACTION * computeMean("requests_per_second"))
    problems.push(`Requests are failing with status 429 or 5xx: ${formatNumber(failureRate)} per second`);
  if (status.unowned_partition_count > 0)
    problems.push(`${formatCount(status.unowned_partition_count, "partition")} without a serving owner`);

  /** @type {(description: string, isAffected: (node: NodeStatus) => boolean) => void} */
  const checkNodes = (description, isAffected) => {
    const ids = status.nodes.filter(isAffected).map((node) => node.id);
    const names = ids.slice(0, MAX_NAMED_NODES).join(", ") + (ids.length > MAX_NAMED_NODES ? ", …" : "");
    if (ids.length > 0) problems.push(`${formatCount(ids.length, "node")} ${description}: ${names}`);
  };
  /** @type {(description: string, field: keyof ActivitySample, limit: number) => void} */
  const checkLimit = (description, field, limit) =>
    checkNodes(description, (node) => (activity.nodes[node.id]?.[field] ?? 0) > limit);
  checkNodes("down", (node) => node.state === "down");
  checkNodes("not answering", (node) => Object.hasOwn(activity.failures, node.id));
  checkLimit(
    `whose writes wait more than ${formatSeconds(CONFIRMATION_LAG_WARNING_SECONDS)} for their relays`,
    "confirmation_lag_seconds",
    CONFIRMATION_LAG_WARNING_SECONDS,
  );
  checkLimit(
    "with failing object store requests",
    "object_store_errors_per_second",
    STORE_ERROR_WARNING_RATE,
  );
  checkLimit(
    `with an archive lag above ${formatSeconds(ARCHIVE_LAG_WARNING_SECONDS)}`,
    "archive_lag_seconds",
    ARCHIVE_LAG_WARNING_SECONDS,
  );
  return problems;
}
