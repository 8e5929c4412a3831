// Blocking the sender by which the inbox is filtered.

import { appendQuery, fetchJson, hasFullToken } from "./api.js";
import { getElement, handleClicks, setContent } from "./dom.js";
import { clearError, runAction } from "./errors.js";

/** @typedef {{senders: {name: string}[]}} BlockedSenderList */

const errorOutput = getElement("sender-error");
/** The member that the displayed buttons concern. */
let senderName = "";

/** @param {() => void} reloadList */
export function initializeSenderToolbar(reloadList) {
  /** @param {string} id @param {string} method @param {boolean} purge */
  const handleAction = (id, method, purge) => handleClicks(id, () => runAction(getElement(id), errorOutput, async () => {
    await fetchJson(appendQuery(`blocked-senders/${encodeURIComponent(senderName)}`, { purge }), { method, permission: "post" });
    reloadList();
  }));
  handleAction("sender-block", "PUT", false);
  handleAction("sender-unblock", "DELETE", false);
  handleAction("sender-purge-confirm", "PUT", true);
  handleClicks("sender-purge", () => { getElement("sender-purge-warning").hidden = false; });
}

export function hideSenderToolbar() {
  getElement("sender-toolbar").hidden = getElement("sender-purge-warning").hidden = true;
  clearError(errorOutput);
}

/** @param {string | undefined} name @param {AbortSignal} signal */
export async function showSenderToolbar(name, signal) {
  if (!name || !hasFullToken() || name === getElement("member-name").textContent) return;
  /** @type {BlockedSenderList} */
  const { senders } = await fetchJson("blocked-senders", { signal });
  const isBlocked = senders.some((sender) => sender.name === name);
  senderName = name;
  setContent("sender-block", `Block ${name}`);
  setContent("sender-unblock", `Unblock ${name}`);
  setContent("sender-purge-text", `This deletes every record that ${name} has sent you, whatever the search shows, and blocks later ones.`);
  getElement("sender-block").hidden = isBlocked;
  getElement("sender-unblock").hidden = !isBlocked;
  getElement("sender-toolbar").hidden = false;
}
