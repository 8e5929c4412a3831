// Sign-in, navigation and the two polling loops. Health has its own loop, so that a slow
// view cannot delay it.

import { ApiError, fetchHealth, getTokens, hasPermission, setTokens } from "./api.js";
import { initializeBlocks, openBlocks, refreshBlocks } from "./blocks.js";
import { getElement, getTypedElement, handleClicks, handleSubmissions, setContent } from "./dom.js";
import { describeError, updateOutageErrors } from "./errors.js";
import { renderHealth, renderUnreachable } from "./health.js";
import { clearTabPosts, openOverview, refreshOverview } from "./overview.js";
import { initializePostForm, resetPostForm } from "./post.js";
import { initializeRecords, openRecords, refreshRecords } from "./records.js";
import { getRoute } from "./route.js";
import { renderTraffic } from "./traffic.js";
import { clearViewState, initializeScrollTracking, resumeScrollTracking, suspendScrollTracking } from "./view-state.js";

const POLL_INTERVAL_MS = 500;
/** A health request that takes longer marks the node as unreachable, but is not aborted. */
const MAX_HEALTH_LATENCY_MS = 2000;
const TOKEN_PREFIX = "#token=";

/** @typedef {{elementId: string, open: () => void, refresh: (signal: AbortSignal) => Promise<void>}} View */

const recordsView = { elementId: "records-view", open: openRecords, refresh: refreshRecords };
/** @type {Record<string, View>} */
const VIEWS = {
  overview: { elementId: "overview-view", open: openOverview, refresh: refreshOverview },
  inbox: recordsView,
  outbox: recordsView,
  timeline: recordsView,
  blocks: { elementId: "blocks-view", open: openBlocks, refresh: refreshBlocks },
};

/** True once the node has accepted the tokens. */
let isSignedIn = false;
let viewController = new AbortController();
let healthController = new AbortController();

/**
 * Repeats `refresh` while the tab is visible. Calls never overlap, so an old response cannot replace a newer one.
 * @param {(signal: AbortSignal) => Promise<void>} refresh
 */
function startPolling(refresh) {
  const controller = new AbortController();
  const runIteration = async () => {
    if (controller.signal.aborted) return;
    if (!document.hidden) await refresh(controller.signal);
    setTimeout(runIteration, POLL_INTERVAL_MS);
  };
  runIteration();
  return controller;
}

/** @param {AbortSignal} signal */
async function refreshHealth(signal) {
  const timer = setTimeout(() => signal.aborted || renderUnreachable(), MAX_HEALTH_LATENCY_MS);
  try {
    const health = await fetchHealth();
    if (signal.aborted) return;
    if (!hasPermission("read") && !hasPermission("post")) return startSession([], "This token is only for metrics. Use one that can read or post.");
    renderHealth(health);
    renderTraffic(health);
    updateOutageErrors(health);
    if (!isSignedIn) {
      isSignedIn = true;
      showCurrentView();
    }
  } catch (error) {
    if (signal.aborted) return;
    if (error instanceof ApiError && error.statusCode === 401) startSession([], "The node refused the token.");
    else renderUnreachable(error instanceof ApiError ? error.message : "");
  } finally {
    clearTimeout(timer);
  }
}

/** @param {string[]} tokens empty to show the sign-in form */
function startSession(tokens, errorMessage = "") {
  if (tokens.join() !== getTokens().join()) {
    clearTabPosts();
    resetPostForm();
  }
  setTokens(tokens);
  isSignedIn = false;
  healthController.abort();
  const hasToken = getTokens().length > 0;
  getElement("sign-in").hidden = hasToken;
  getElement("identity").hidden = !hasToken;
  setContent("sign-in-error", errorMessage);
  setContent("alarms");
  showCurrentView();
  if (hasToken) healthController = startPolling(refreshHealth);
  else getElement("token").focus();
}

function showCurrentView() {
  viewController.abort();
  suspendScrollTracking();
  setContent("view-error");
  const requestedName = getRoute().view;
  const name = Object.hasOwn(VIEWS, requestedName) && hasPermission("read") ? requestedName : "overview";
  const view = VIEWS[name];
  document.body.classList.toggle("can-read", hasPermission("read"));
  document.body.classList.toggle("can-post", hasPermission("post"));
  getElement("navigation").hidden = !isSignedIn;
  for (const { elementId } of Object.values(VIEWS)) getElement(elementId).hidden = !isSignedIn || elementId !== view.elementId;
  for (const link of getElement("navigation").querySelectorAll("a")) link.ariaCurrent = link.hash === `#${name}` ? "page" : null;
  if (!isSignedIn) return;
  view.open();
  viewController = startPolling(async (signal) => {
    const message = await view.refresh(signal).then(() => "", describeError);
    if (signal.aborted) return;
    setContent("view-error", message);
    if (!message) resumeScrollTracking();
  });
}

/** Removes a token from the URL, which is copied and bookmarked, and returns it in a list. */
function extractTokens() {
  if (!location.hash.startsWith(TOKEN_PREFIX)) return undefined;
  // A token in base64 can contain "+", which URLSearchParams would decode as a space.
  const tokens = new URLSearchParams(location.hash.slice(1).replace(/[+&]/g, encodeURIComponent)).getAll("token");
  history.replaceState(null, "", location.pathname);
  return tokens;
}

handleSubmissions("sign-in", () => {
  const form = getTypedElement("sign-in", HTMLFormElement);
  startSession([...form.querySelectorAll("input")].map((input) => input.value));
  form.reset();
});
handleClicks("sign-out", () => {
  startSession([]);
  location.reload();
});
addEventListener("hashchange", () => {
  const tokens = extractTokens();
  if (tokens) startSession(tokens);
  else showCurrentView();
});
// A link to the current URL causes no hashchange event.
getElement("navigation").addEventListener("click", ({ target }) => {
  if (!(target instanceof HTMLAnchorElement) || target.hash !== location.hash) return;
  clearViewState();
  showCurrentView();
});
initializeScrollTracking();
initializePostForm();
initializeRecords();
initializeBlocks();
startSession(extractTokens() ?? getTokens());
