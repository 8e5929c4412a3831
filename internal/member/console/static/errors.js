// Error messages, and their removal when the cause has ended.

import { ApiError, ConnectionError } from "./api.js";
import { formatSentence } from "./format.js";

const MIN_DISPLAY_DURATION_MS = 3000;

/** The time at which each element began to show an outage. @type {Map<HTMLElement, number>} */
const outageTimes = new Map();
let isNodeCaughtUp = true;

/** @param {unknown} error */
export function isBehindError(error) {
  return error instanceof ApiError && error.statusCode === 503 && !isNodeCaughtUp;
}

/** @param {unknown} error */
export function describeError(error) {
  if (error instanceof ConnectionError) return "The node did not answer.";
  if (!(error instanceof ApiError)) return error instanceof Error ? error.message : String(error);
  if (isBehindError(error)) return "The node cannot do this until it has caught up with the ledger.";
  const message = error.message.replace("items[0]: ", "");
  if (error.statusCode === 503) return formatSentence(`the node is not ready for this yet: ${message}`);
  return formatSentence(`the node ${error.statusCode >= 500 ? "failed" : "refused this"}: ${message}`);
}

/**
 * Runs a user's action with `button` disabled, and shows its failure in `output`.
 * @param {HTMLElement} button @param {HTMLElement} output @param {() => Promise<unknown>} action
 */
export async function runAction(button, output, action) {
  if (button.ariaBusy === "true" || button.ariaDisabled === "true") return;
  button.ariaBusy = "true";
  clearError(output);
  try {
    await action();
  } catch (error) {
    output.textContent = describeError(error);
    if (error instanceof ConnectionError || isBehindError(error)) outageTimes.set(output, performance.now());
  }
  button.ariaBusy = null;
}

/** @param {HTMLElement} output */
export function clearError(output) {
  output.textContent = "";
  outageTimes.delete(output);
}

/**
 * Takes the result of a health request, and clears the errors of an outage that has ended.
 * @param {boolean} isCaughtUp
 */
export function updateOutageErrors(isCaughtUp) {
  isNodeCaughtUp = isCaughtUp;
  for (const [output, time] of outageTimes) {
    if (isCaughtUp && performance.now() - time > MIN_DISPLAY_DURATION_MS) clearError(output);
  }
}
