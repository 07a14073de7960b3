// One entity: its location, its schema and read-only SQL.

import { ResponseError, fetchEntityJson } from "./api.js";
import {
  createElement,
  createNodeLink,
  createNodeLinks,
  createNote,
  createPanel,
  createPropertyList,
  createStateBadge,
  updateChildren,
} from "./dom.js";
import { NO_VALUE, formatBytes, formatOptional, formatTime } from "./format.js";
import { createMonitor } from "./monitor.js";
import { fetchNodes, isServingNodeIsolated } from "./serving-node.js";
import { createSqlEditor } from "./sql-editor.js";

/** @type {ViewFactory} */
export function createEntityView(parameters, signal) {
  const key = { class: parameters.get("class") ?? "", name: parameters.get("name") ?? "" };
  const className = createElement("span", { class: "note" }, `${key.class} / `);
  const heading = createElement("h1", {}, className, createElement("span", { class: "user-text" }, key.name));
  const properties = createElement("div", { class: "panel" });
  const schema = createElement("div", { class: "stack" });
  const editor = createSqlEditor(key, signal);
  const database = createElement(
    "div",
    { class: "sidebar-layout", hidden: "" },
    createPanel("Schema", schema),
    editor.element,
  );
  let schemaJson = "";

  /** @param {AbortSignal} pollSignal */
  const refreshView = async (pollSignal) => {
    /** @type {string[]} */
    const problems = [];
    /** @type {(error: unknown) => undefined} */
    const recordProblem = (error) => {
      if (!(error instanceof ResponseError)) throw error;
      problems[0] ??= `Cannot read the entity: ${error.message}`;
    };
    // A poll would wait behind the query, as the entity's calls do.
    if (editor.isRunning()) return problems;
    // The first request corrects the serving node's route, which the second one reports.
    const entity = (await fetchEntityJson(key, "", pollSignal).catch(recordProblem))?.result;
    if (editor.isRunning()) return [];
    const [reportedLocation, nodes] = await Promise.all([
      fetchEntityJson(key, "/location", pollSignal).catch(recordProblem),
      fetchNodes(pollSignal),
    ]);
    // An isolated node does not learn that the entity has moved.
    const entityLocation = isServingNodeIsolated() ? undefined : reportedLocation;
    const owner = nodes.find((node) => node.id === entityLocation?.owner);
    updateChildren(properties, [
      entity?.exists === false
        ? createNote("The entity does not exist.")
        : createProperties(entity, entityLocation, owner),
    ]);
    if (entity) database.hidden = !entity.exists;
    if (entity && JSON.stringify(entity.schema) !== schemaJson) {
      schemaJson = JSON.stringify(entity.schema);
      schema.replaceChildren(...entity.schema.map((object) => createSchemaEntry(object, editor.runSql)));
    }
    return problems;
  };
  return [heading, createMonitor([properties, database], refreshView, signal)];
}

/**
 * @param {EntityDescription | undefined} entity
 * @param {EntityLocation | undefined} entityLocation
 * @param {NodeStatus | undefined} owner
 * @returns {HTMLElement}
 */
function createProperties(entity, entityLocation, owner) {
  return createPropertyList({
    Owner: owner
      ? createElement("span", { class: "links" }, createNodeLink(owner.id), createStateBadge(owner))
      : NO_VALUE,
    Epoch: formatOptional(entityLocation?.epoch, String),
    Relays: entityLocation ? createNodeLinks(entityLocation.relays) : NO_VALUE,
    Size: formatOptional(entity?.size_bytes, formatBytes),
    Sequence: formatOptional(entity?.sequence, String),
    Migrations: entity
      ? `${entity.applied_migration_count} of ${entity.deployed_migration_count ?? NO_VALUE}`
      : NO_VALUE,
    "Last commit": formatOptional(entity?.commit_time_ms, formatTime),
    Alarm: formatOptional(entity?.alarm_time_ms, formatTime),
  });
}

/**
 * @param {EntityDescription["schema"][number]} object
 * @param {(sql: string) => void} runSql
 * @returns {HTMLElement}
 */
function createSchemaEntry({ kind, name, sql }, runSql) {
  const summary = createElement("summary", {}, name, createElement("span", { class: "note" }, ` ${kind}`));
  const details = createElement("details", {}, summary, createElement("pre", {}, sql));
  const entry = createElement("div", { class: "schema-entry" }, details);
  if (kind === "table" || kind === "view") {
    const button = createElement("button", { "aria-label": `Rows of ${name}` }, "Rows");
    button.addEventListener("click", () => runSql(`SELECT * FROM "${name.replaceAll('"', '""')}" LIMIT 100`));
    entry.append(button);
  }
  return entry;
}
