// One entity: its location, its schema and read-only SQL.

import { fetchJson, formatEntityPath, runReadOnlySql } from "./api.js";
import {
  createAsyncElement,
  createElement,
  createForm,
  createNodeLink,
  createNodeLinks,
  createNote,
  createPanel,
  createPropertyList,
  createTable,
} from "./dom.js";
import { NO_VALUE, formatBytes, formatCount, formatOptional, formatTime } from "./format.js";

const MAX_ROW_COUNT = 1000;
const MAX_TEXT_LENGTH = 2000;
const MAX_BLOB_BYTES = 64;

/** @type {ViewFactory} */
export function createEntityView(parameters, signal) {
  const key = { class: parameters.get("class") ?? "", name: parameters.get("name") ?? "" };
  const className = createElement("span", { class: "note" }, `${key.class} / `);
  const heading = createElement("h1", {}, className, createElement("span", { class: "user-text" }, key.name));
  return [heading, createAsyncElement(loadEntity(key, signal))];
}

/**
 * @param {EntityKey} key
 * @param {AbortSignal} signal
 * @returns {Promise<Content[]>}
 */
async function loadEntity(key, signal) {
  const path = formatEntityPath(key);
  /** @type {[{result: EntityDescription}, EntityLocation]} */
  const [{ result: entity }, entityLocation] = await Promise.all([
    fetchJson(path, signal),
    fetchJson(`${path}/location`, signal),
  ]);
  if (!entity.exists) return [createNote("The entity does not exist.")];
  const properties = createPropertyList({
    Owner: createNodeLink(entityLocation.owner),
    Epoch: String(entityLocation.epoch),
    Relays: createNodeLinks(entityLocation.relays),
    Size: formatBytes(entity.size_bytes),
    Sequence: String(entity.sequence),
    Migrations: `${entity.applied_migration_count} of ${entity.deployed_migration_count ?? NO_VALUE}`,
    "Last commit": formatTime(entity.commit_time_ms),
    Alarm: formatOptional(entity.alarm_time_ms, formatTime),
  });
  const editor = createSqlEditor(key, signal);
  const schema = entity.schema.map((object) => createSchemaEntry(object, editor.runSql));
  return [
    createElement("div", { class: "panel" }, properties),
    createElement("div", { class: "sidebar-layout" }, createPanel("Schema", ...schema), editor.element),
  ];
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

/**
 * @param {EntityKey} key
 * @param {AbortSignal} signal
 * @returns {{element: HTMLElement, runSql: (sql: string) => void}}
 */
function createSqlEditor(key, signal) {
  const input = createElement("textarea", {
    rows: 4,
    spellcheck: "false",
    "aria-label": "Statement",
    placeholder: "SELECT …",
  });
  const output = createElement("div");
  const form = createForm(
    () =>
      output.replaceChildren(createAsyncElement(runReadOnlySql(key, input.value, signal).then(renderResult))),
    input,
    createElement("button", { class: "primary", title: "Ctrl+Enter" }, "Run"),
  );
  input.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) form.requestSubmit();
  });
  return {
    element: createPanel("Read-only SQL", form, output),
    runSql(sql) {
      input.value = sql;
      form.requestSubmit();
    },
  };
}

/**
 * @param {SqlResponse} response
 * @returns {Content[]}
 */
function renderResult({ results: [{ columns, rows }], sequence }) {
  /** @type {Column<SqlValue[]>[]} */
  const tableColumns = columns.map((title, index) => ({
    title,
    renderCell: (row) => renderValue(row[index]),
  }));
  const prefix = rows.length > MAX_ROW_COUNT ? `The first ${MAX_ROW_COUNT} of ` : "";
  return [
    createNote(`${prefix}${formatCount(rows.length, "row")} at sequence ${sequence.digits}`),
    createElement("div", { class: "result" }, createTable(tableColumns, rows.slice(0, MAX_ROW_COUNT), "")),
  ];
}

/**
 * @param {SqlValue} value
 * @returns {HTMLElement}
 */
function renderValue(value) {
  if (value === null) return createElement("em", { class: "note" }, "NULL");
  if (typeof value === "string") {
    const text = createElement("span", { class: "user-text" }, value.slice(0, MAX_TEXT_LENGTH));
    if (value.length > MAX_TEXT_LENGTH) text.append(createElement("em", { class: "note" }, " … truncated"));
    return text;
  }
  if ("$base64" in value) {
    const bytes = atob(value.$base64);
    const digits = Array.from(bytes.slice(0, MAX_BLOB_BYTES), (byte) =>
      byte.charCodeAt(0).toString(16).padStart(2, "0"),
    );
    const suffix = bytes.length > MAX_BLOB_BYTES ? `…' (${formatBytes(bytes.length)})` : "'";
    return createElement("span", { class: "amber" }, `x'${digits.join("")}${suffix}`);
  }
  return createElement("span", { class: "blue" }, "digits" in value ? value.digits : value.$float);
}
