// What a view shows beyond its URL. It is stored in the history entry, so that a reload and
// the Back button restore it, while a link opens the view anew.

/**
 * @typedef {object} PageAnchor
 * @property {string} [after] the cursor that precedes the page
 * @property {number} limit the number of rows
 * @property {string} latestCursor of the newest match on any page, when the page was first shown
 */

/**
 * @typedef {object} ViewState
 * @property {number} [scrollOffset]
 * @property {PageAnchor} [anchor]
 * @property {Record<number, "closed" | "readable" | "all" | undefined>} [blockDetails] by height
 */

/** Browsers limit the rate of history.replaceState. */
const SCROLL_DEBOUNCE_MS = 150;

/** False while a view loads, when the document is too short for its stored offset. */
let isScrollTracked = false;
let scrollTimer = 0;

/** @returns {ViewState} */
export function getViewState() {
  return history.state ?? {};
}

/** @param {ViewState} changes */
export function updateViewState(changes) {
  history.replaceState({ ...getViewState(), ...changes }, "");
}

export function clearViewState() {
  history.replaceState(null, "");
}

function saveScrollOffset() {
  if (isScrollTracked) updateViewState({ scrollOffset: scrollY });
}

export function initializeScrollTracking() {
  history.scrollRestoration = "manual";
  addEventListener("scroll", () => {
    clearTimeout(scrollTimer);
    scrollTimer = setTimeout(saveScrollOffset, SCROLL_DEBOUNCE_MS);
  });
  for (const type of ["click", "beforeunload"]) addEventListener(type, saveScrollOffset, { capture: true });
}

export function suspendScrollTracking() {
  isScrollTracked = false;
  scrollTo(0, 0);
}

/** Restores the stored offset, unless tracking has already resumed. */
export function resumeScrollTracking() {
  const { scrollOffset } = getViewState();
  if (!isScrollTracked && scrollOffset) scrollTo(0, scrollOffset);
  isScrollTracked = true;
}
