// Completion of member names.

import { fetchJson } from "./api.js";
import { createElement, getTypedElement, setContent } from "./dom.js";

const MAX_SUGGESTION_COUNT = 20;

/** Returns the distinct names of a list, sorted. @param {string} text */
export function parseMemberNames(text) {
  return [...new Set(text.split(/[,\s]+/).filter(Boolean))].sort();
}

/**
 * Fills the datalist #inputId-names with completions of the input's last name.
 * @param {string} inputId
 */
export function suggestMemberNames(inputId) {
  const input = getTypedElement(inputId, HTMLInputElement);
  /** @type {string[]} */
  let names = [];
  const renderSuggestions = () => {
    const prefix = input.value.replace(/[^,\s]*$/, "");
    const suggestions = names.map((name) => prefix + name).filter((text) => text.startsWith(input.value));
    setContent(`${inputId}-names`, ...suggestions.slice(0, MAX_SUGGESTION_COUNT).map((text) => createElement("option", "", text)));
  };
  input.addEventListener("input", renderSuggestions);
  input.addEventListener("focus", async () => {
    try {
      /** @type {{members: {name: string, is_revoked: boolean}[]}} */
      const { members } = await fetchJson("members?stale=true");
      names = members.filter((member) => !member.is_revoked).map((member) => member.name);
      renderSuggestions();
    } catch {
      // Suggestions are optional, and the health loop reports an unreachable node.
    }
  });
}
