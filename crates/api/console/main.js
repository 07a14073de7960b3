// Sign-in and navigation. The URL's fragment selects the view, as in `#view=node&id=node-1`.

import { fetchJson, hasToken, signOut, storeToken } from "./api.js";
import {
  createAlert,
  createElement,
  createForm,
  createNote,
  createPanel,
  createPropertyList,
  formatViewUrl,
} from "./dom.js";
import { createEntityListView } from "./entity-list-view.js";
import { createEntityView } from "./entity-view.js";
import { createNodeListView, createNodeView } from "./node-views.js";
import { createOverviewView } from "./overview-view.js";

/** A tab links to its first view. */
const VIEWS = [
  { name: "overview", tab: "Overview", createView: createOverviewView },
  { name: "nodes", tab: "Nodes", createView: createNodeListView },
  { name: "node", tab: "Nodes", createView: createNodeView },
  { name: "entities", tab: "Entities", createView: createEntityListView },
  { name: "entity", tab: "Entities", createView: createEntityView },
];

let viewController = new AbortController();
/**
 * The views that the token allows, once it is verified.
 * @type {typeof VIEWS}
 */
let allowedViews = [];

/**
 * @param {Content[]} navigation
 * @param {(signal: AbortSignal) => Content[]} createContent
 */
function renderPage(navigation, createContent) {
  viewController.abort();
  viewController = new AbortController();
  const logo = createElement(
    "strong",
    {},
    createElement("img", { src: "/console/icon.svg", alt: "" }),
    "pindb",
  );
  document.body.replaceChildren(
    createElement("header", {}, logo, ...navigation),
    createElement("main", { class: "stack" }, ...createContent(viewController.signal)),
  );
}

/** @param {string} reason */
function renderSignIn(reason) {
  allowedViews = [];
  const input = createElement("input", { type: "password", required: "", autocomplete: "off" });
  const signIn = () => {
    storeToken(input.value);
    void verifyToken();
  };
  const form = createForm(
    signIn,
    createElement("label", {}, "Token", input),
    createElement("button", { class: "primary" }, "Sign in"),
  );
  const note = createNote(
    "The cluster's pages need the admin scope, and the entity browser needs sql-read. The token stays in this tab.",
  );
  const sources = createPropertyList({
    "pindb dev prints a link that signs you in, and keeps its token in": createElement(
      "code",
      {},
      ".pindb/cluster.json",
    ),
    "pindb cluster init writes the first token to": createElement("code", {}, "pindb-cluster/admin-token"),
    "An administrator creates another with": createElement(
      "code",
      {},
      "pindb token create NAME --scope sql-read",
    ),
  });
  const panel = createPanel("Sign in", ...(reason ? [createAlert(reason)] : []), form, note, sources);
  panel.classList.add("sign-in");
  renderPage([], () => [panel]);
  input.focus();
}

async function verifyToken() {
  allowedViews = [];
  renderPage([], () => [createNote("Loading…")]);
  const { signal } = viewController;
  try {
    /** @type {{permissions: {scopes: string[]}}} */
    const { permissions } = await fetchJson("/v1/token", signal);
    const canReadSql = permissions.scopes.some((scope) => scope === "sql" || scope === "sql-read");
    allowedViews = VIEWS.filter(
      ({ tab }) => permissions.scopes.includes("admin") || (tab === "Entities" && canReadSql),
    );
    if (allowedViews.length > 0) renderCurrentView();
    else signOut("The token has none of the scopes admin, sql and sql-read.");
  } catch (error) {
    if (!signal.aborted) renderSignIn(/** @type {Error} */ (error).message);
  }
}

function renderCurrentView() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  // `pindb dev` prints a link with its token. A browser does not send the fragment to a server.
  const token = parameters.get("token");
  if (token !== null) {
    storeToken(token);
    parameters.delete("token");
    history.replaceState(null, "", `#${parameters}`);
  }
  if (!hasToken()) return renderSignIn("");
  if (token !== null || allowedViews.length === 0) return void verifyToken();

  const view = allowedViews.find(({ name }) => name === parameters.get("view")) ?? allowedViews[0];
  const tabs = [...Map.groupBy(allowedViews, ({ tab }) => tab)].map(([tab, [{ name }]]) =>
    createElement(
      "a",
      { href: formatViewUrl({ view: name }), "aria-current": String(tab === view.tab) },
      tab,
    ),
  );
  const signOutButton = createElement("button", {}, "Sign out");
  signOutButton.addEventListener("click", () => signOut(""));
  renderPage([createElement("nav", {}, ...tabs), signOutButton], (signal) =>
    view.createView(parameters, signal),
  );
}

addEventListener("hashchange", renderCurrentView);
addEventListener("signout", (event) => renderSignIn(/** @type {CustomEvent<string>} */ (event).detail));
renderCurrentView();
