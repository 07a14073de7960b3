// One page of the cluster's entities, filtered by class and name prefix.

import { fetchJson } from "./api.js";
import {
  createAsyncElement,
  createElement,
  createEntityLink,
  createForm,
  createPanel,
  createTable,
  formatViewUrl,
} from "./dom.js";
import { formatOptional, formatTime } from "./format.js";
import { createMonitor } from "./monitor.js";
import { fetchNodes } from "./serving-node.js";

const PAGE_SIZE = 50;
const LIST_TIMEOUT_MS = 8000;

/** @type {ViewFactory} */
export function createEntityListView(parameters, signal) {
  const filter = { class: parameters.get("class") ?? "", prefix: parameters.get("prefix") ?? "" };
  const classInput = createElement("input", { value: filter.class, placeholder: "All classes" });
  const prefixInput = createElement("input", { value: filter.prefix, placeholder: "All names" });
  const results = createElement(
    "div",
    {},
    createAsyncElement(loadPage(filter, parameters.get("cursor"), signal)),
  );
  const searchEntities = () => {
    const url = formatViewUrl({
      view: "entities",
      class: classInput.value.trim(),
      prefix: prefixInput.value,
    });
    // Navigation to the current URL dispatches no `hashchange`.
    if (url === location.hash) results.replaceChildren(createAsyncElement(loadPage(filter, null, signal)));
    else location.assign(url);
  };
  const form = createForm(
    searchEntities,
    createElement("label", {}, "Class", classInput),
    createElement("label", {}, "Name prefix", prefixInput),
    createElement("button", { class: "primary" }, "Search"),
  );
  const monitor = createMonitor([], (pollSignal) => fetchNodes(pollSignal).then(() => []), signal);
  return [monitor, createPanel("Entities", form, results)];
}

/**
 * @param {{class: string, prefix: string}} filter
 * @param {string | null} cursor
 * @param {AbortSignal} signal
 * @returns {Promise<Content[]>}
 */
async function loadPage(filter, cursor, signal) {
  const parameters = { ...filter, cursor, limit: String(PAGE_SIZE) };
  /** @type {EntityPage} */
  const page = await fetchJson("/v1/entities", signal, parameters, {
    "Pindb-Timeout-Ms": String(LIST_TIMEOUT_MS),
  });
  const table = createTable(
    [
      { title: "Class", renderCell: (entity) => entity.class },
      { title: "Name", renderCell: (entity) => createEntityLink(entity) },
      { title: "Sequence", isNumeric: true, renderCell: (entity) => String(entity.sequence) },
      { title: "Last commit", renderCell: (entity) => formatTime(entity.commit_time_ms) },
      { title: "Alarm", renderCell: (entity) => formatOptional(entity.alarm_time_ms, formatTime) },
    ],
    page.entities,
    "No entity matches.",
  );
  if (page.next_cursor === null) return [table];
  const href = formatViewUrl({ view: "entities", ...filter, cursor: page.next_cursor });
  return [table, createElement("a", { href }, "Next page")];
}
