// The form that filters a list of records.

import { getElement, getTypedElement } from "./dom.js";
import { getRoute } from "./route.js";

/** @import {RouteParameters} from "./route.js" */

const form = getTypedElement("search-form", HTMLFormElement);
const fields = [...form.querySelectorAll("input"), ...form.querySelectorAll("select")];

/** Shows the fields of the current view, with the values in its URL. */
export function fillSearchForm() {
  const { view, parameters } = getRoute();
  getElement("state-field").hidden = view !== "outbox";
  getElement("direction-field").hidden = view !== "timeline";
  for (const field of fields) field.value = parameters[field.name] ?? "";
}

/** @returns {RouteParameters} */
export function readFilter() {
  return Object.fromEntries(fields.filter((field) => !field.closest("label")?.hidden).map((field) => [field.name, field.value.trim()]));
}

/** @param {RouteParameters} filter */
export function hasCondition(filter) {
  return fields.some((field) => filter[field.name]);
}

/** A partly typed date has an empty value, but is invalid. @param {RouteParameters} filter */
export function isShownInForm(filter) {
  const shown = readFilter();
  return fields.every((field) => field.validity.valid && shown[field.name] === filter[field.name]);
}

/** Returns `filter` with its dates as the bounds of UTC days. @param {RouteParameters} filter @returns {RouteParameters} */
export function convertDates(filter) {
  return { ...filter, since: filter.since && `${filter.since}T00:00:00Z`, until: filter.until && `${filter.until}T23:59:59.999999999Z` };
}
