// Read-only SQL on one entity. The entity's calls wait for a query, so it has a short timeout and can be cancelled.

import { ResponseError, runReadOnlySql } from "./api.js";
import {
  createAsyncElement,
  createElement,
  createForm,
  createNote,
  createPanel,
  createTable,
} from "./dom.js";
import { formatBytes, formatCount, formatMilliseconds } from "./format.js";

const MAX_ROW_COUNT = 1000;
const MAX_TEXT_LENGTH = 2000;
const MAX_BLOB_BYTES = 64;
/** The first is the default. */
const TIMEOUTS_MS = [1000, 5000, 30_000];

/**
 * @param {EntityKey} key
 * @param {AbortSignal} signal
 * @returns {{element: HTMLElement, runSql: (sql: string) => void, isRunning: () => boolean}}
 */
export function createSqlEditor(key, signal) {
  const input = createElement("textarea", {
    rows: 4,
    spellcheck: "false",
    "aria-label": "Statement",
    placeholder: "SELECT …",
  });
  // The text belongs to the page's history entry, so it survives going back and a reload.
  input.value = history.state?.sql ?? "";
  const saveText = () => history.replaceState({ sql: input.value }, "");
  input.addEventListener("change", saveText);
  const timeoutOptions = TIMEOUTS_MS.map(
    (timeoutMs) => new Option(formatMilliseconds(timeoutMs), String(timeoutMs)),
  );
  const timeoutSelect = createElement("select", {}, ...timeoutOptions);
  const cancelButton = createElement("button", { type: "button", disabled: "" }, "Cancel");
  const output = createElement("div");
  let queryController = new AbortController();

  const executeQuery = async () => {
    queryController.abort();
    const controller = (queryController = new AbortController());
    const timeoutMs = Number(timeoutSelect.value);
    cancelButton.disabled = false;
    saveText();
    try {
      const querySignal = AbortSignal.any([signal, controller.signal]);
      const { results, sequence } = await runReadOnlySql(key, input.value, timeoutMs, querySignal);
      return results.flatMap((result) => renderResult(result, sequence.digits));
    } catch (error) {
      if (controller.signal.aborted) return [createNote("The query was cancelled.")];
      if (error instanceof ResponseError && error.code === "deadline_exceeded")
        error.message = `The query was stopped at its timeout of ${formatMilliseconds(timeoutMs)}.`;
      throw error;
    } finally {
      if (controller === queryController) cancelButton.disabled = true;
    }
  };
  const form = createForm(
    () => output.replaceChildren(createAsyncElement(executeQuery(), "The query is running…")),
    input,
    createElement("button", { class: "primary", title: "Ctrl+Enter" }, "Run"),
    cancelButton,
    createElement(
      "label",
      { class: "inline" },
      "Timeout",
      timeoutSelect,
      "The entity's calls wait while the query runs.",
    ),
  );
  cancelButton.addEventListener("click", () => queryController.abort());
  input.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) form.requestSubmit();
  });
  return {
    element: createPanel("Read-only SQL", form, output),
    isRunning: () => !cancelButton.disabled,
    runSql(sql) {
      input.value = sql;
      form.requestSubmit();
    },
  };
}

/**
 * @param {SqlResponse["results"][number]} result
 * @param {string} sequence
 * @returns {Content[]}
 */
function renderResult({ columns, rows }, sequence) {
  /** @type {Column<SqlValue[]>[]} */
  const tableColumns = columns.map((title, index) => ({
    title,
    renderCell: (row) => renderValue(row[index]),
  }));
  const prefix = rows.length > MAX_ROW_COUNT ? `The first ${MAX_ROW_COUNT} of ` : "";
  return [
    createNote(`${prefix}${formatCount(rows.length, "row")} at sequence ${sequence}`),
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
    if (value.length <= MAX_TEXT_LENGTH) return createElement("span", { class: "user-text" }, value);
    // The cut precedes the character that crosses the limit, which may have several UTF-16 units.
    const prefixLength = new Intl.Segmenter().segment(value).containing(MAX_TEXT_LENGTH)?.index;
    const text = createElement("span", { class: "user-text" }, value.slice(0, prefixLength));
    const size = formatBytes(new TextEncoder().encode(value).length);
    text.append(createElement("em", { class: "note" }, ` … truncated (${size})`));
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
