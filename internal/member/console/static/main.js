// Sign-in, navigation and the polling loop.

import { ApiError, describeError, fetchJson, getToken, setToken } from "./api.js";
import { initializeBlocks, refreshBlocks } from "./blocks.js";
import { createBadge, getElement, getTypedElement, handleSubmissions, setContent } from "./dom.js";
import { renderHealth } from "./health.js";
import { initializeInbox, refreshInbox } from "./inbox.js";
import { initializePostForm, refreshSubmissions } from "./post.js";
import { refreshTraffic } from "./traffic.js";

/** @import {Health, Status} from "./api.js" */

const POLL_INTERVAL_MS = 500;
const TOKEN_PREFIX = "#token=";

/** @type {Record<string, (status: Status, health: Health) => Promise<unknown>>} */
const viewRefreshers = {
  overview: (status, health) => Promise.all([refreshSubmissions(), refreshTraffic(status, health)]),
  inbox: refreshInbox,
  blocks: refreshBlocks,
};

let currentView = "overview";
/** Ends the delay that follows the refresh in progress, or the last refresh. */
let requestRefresh = () => {};

/** Moves a token from the URL, which is copied and bookmarked, to session storage. */
function extractToken() {
  if (!location.hash.startsWith(TOKEN_PREFIX)) return;
  // A token in base64 can contain "+", which URLSearchParams would decode as a space.
  setToken(new URLSearchParams(location.hash.slice(1).replace(/[+&]/g, encodeURIComponent)).get("token") ?? "");
  history.replaceState(null, "", location.pathname);
}

function showCurrentView() {
  extractToken();
  const hasToken = getToken() !== "";
  const requestedView = location.hash.slice(1);
  currentView = Object.hasOwn(viewRefreshers, requestedView) ? requestedView : "overview";
  getElement("sign-in").hidden = hasToken;
  getElement("navigation").hidden = getElement("identity").hidden = getElement("alarms").hidden = !hasToken;
  for (const view of Object.keys(viewRefreshers)) getElement(`${view}-view`).hidden = !hasToken || view !== currentView;
  for (const link of getElement("navigation").querySelectorAll("a")) link.ariaCurrent = link.hash === `#${currentView}` ? "page" : null;
  if (!hasToken) getElement("token").focus();
  requestRefresh();
}

async function refreshPage() {
  const token = getToken();
  let hasHealth = false;
  try {
    const [status, health] = await Promise.all([
      /** @type {Promise<Status>} */ (fetchJson("status")),
      /** @type {Promise<Health>} */ (fetchJson("health")),
    ]);
    renderHealth(status, health);
    hasHealth = true;
    await viewRefreshers[currentView](status, health);
    setContent("connection-error");
  } catch (error) {
    if (error instanceof ApiError && error.statusCode === 401 && token === getToken()) {
      setToken("");
      showCurrentView();
      setContent("connection-error", "The node refused the token.");
    } else {
      setContent("connection-error", `${describeError(error)} The console keeps retrying.`);
    }
  }
  document.body.classList.toggle("stale", !hasHealth);
  if (!hasHealth) setContent("node-state", createBadge("bad", "Unreachable"));
}

handleSubmissions("sign-in", () => {
  const input = getTypedElement("token", HTMLInputElement);
  setToken(input.value);
  input.value = "";
  showCurrentView();
});
addEventListener("hashchange", showCurrentView);
initializePostForm();
initializeInbox(() => requestRefresh());
initializeBlocks(() => requestRefresh());
showCurrentView();

// Refreshes never overlap, so an old response cannot replace a newer one.
for (;;) {
  const delay = new Promise((resolve) => {
    requestRefresh = () => resolve(undefined);
  });
  if (getToken() && !document.hidden) await refreshPage();
  setTimeout(requestRefresh, POLL_INTERVAL_MS);
  await delay;
}
