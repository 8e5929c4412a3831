// The URL fragment, "#view?name=value", which holds the view, its filter and its position.

import { appendQuery } from "./api.js";
import { clearViewState } from "./view-state.js";

/** @typedef {Record<string, string | undefined>} RouteParameters */

/** @returns {{view: string, parameters: RouteParameters}} */
export function getRoute() {
  const [view, ...query] = location.hash.slice(1).split("?");
  return { view, parameters: Object.fromEntries(new URLSearchParams(query.join("?"))) };
}

/**
 * Adds a history entry for the current view, or opens the view anew if `parameters` are unchanged.
 * @param {RouteParameters} parameters
 */
export function pushRoute(parameters) {
  const fragment = appendQuery(`#${getRoute().view}`, parameters);
  if (fragment !== location.hash) history.pushState(null, "", fragment);
  else clearViewState();
  dispatchEvent(new HashChangeEvent("hashchange"));
}
