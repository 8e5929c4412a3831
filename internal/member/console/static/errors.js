// Error messages, and their removal when the cause has ended.

import { ApiError, ConnectionError } from "./api.js";
import { formatSentence } from "./format.js";

const MIN_DISPLAY_DURATION_MS = 3000;

/**
 * The elements that show an outage. If `isAlarmPossible`, an active alarm may be its cause.
 * `laterText` replaces the error once the outage has ended.
 * @type {Map<HTMLElement, {startTime: number, isAlarmPossible: boolean, laterText: string}>}
 */
const outages = new Map();
let isNodeCaughtUp = true;

export function isNodeBehind() {
  return !isNodeCaughtUp;
}

/** @param {unknown} error */
function isUnavailableError(error) {
  return error instanceof ApiError && error.statusCode === 503;
}

/** @param {unknown} error */
export function isBehindError(error) {
  return isUnavailableError(error) && !isNodeCaughtUp;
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
 * @param {string} laterText replaces an outage's error once the node is available again
 */
export async function runAction(button, output, action, laterText = `“${button.textContent}” did not succeed. The node is available now, so try again.`) {
  if (button.ariaBusy === "true" || button.ariaDisabled === "true") return;
  button.ariaBusy = "true";
  clearError(output);
  try {
    await action();
  } catch (error) {
    output.textContent = describeError(error);
    if (error instanceof ConnectionError || isUnavailableError(error)) {
      outages.set(output, { startTime: performance.now(), isAlarmPossible: isUnavailableError(error) && !isBehindError(error), laterText });
    }
  }
  button.ariaBusy = null;
}

/** @param {HTMLElement} output */
export function clearError(output) {
  output.textContent = "";
  outages.delete(output);
}

/**
 * Takes the result of a health request, and replaces the errors of an outage that has ended.
 * @param {import("../types").Health} health
 */
export function updateOutageErrors(health) {
  isNodeCaughtUp = health.is_caught_up;
  for (const [output, { startTime, isAlarmPossible, laterText }] of outages) {
    const hasEnded = health.is_caught_up && !(isAlarmPossible && health.alarms.length > 0);
    if (!hasEnded || performance.now() - startTime <= MIN_DISPLAY_DURATION_MS) continue;
    output.textContent = laterText;
    outages.delete(output);
  }
}
