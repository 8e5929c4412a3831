// Loading one page of a list, with its position among the matches.

/** @import {LedgerRecord, Omission, RecordPage} from "../types" */
/** @import {PageAnchor} from "./view-state.js" */

/** @typedef {{after?: string, before?: string, limit: number, count?: boolean, stale?: boolean}} PageQuery */
/** @typedef {(query: PageQuery) => Promise<RecordPage>} PageFetcher */

/**
 * @typedef {object} LoadedPage
 * @property {LedgerRecord[]} records oldest first
 * @property {PageAnchor} [anchor] selects the same records again; absent if nothing matches
 * @property {number} matchCount matches up to anchor.latestCursor
 * @property {number} olderCount matches before `records`
 * @property {number} arrivalCount matches after anchor.latestCursor
 * @property {Omission[]} omissions
 */

/**
 * Counts the matches on both sides of `latestCursor` in one response. Since a count can read
 * every record, it returns undefined if no match follows `latestCursor`.
 * @param {PageFetcher} fetchPage @param {string} latestCursor
 */
export async function countArrivals(fetchPage, latestCursor) {
  if ((await fetchPage({ after: latestCursor, limit: 1 })).records.length === 0) return undefined;
  const { records, count = 0, older_count: olderCount = 0 } = await fetchPage({ after: latestCursor, limit: 1, count: true });
  return records.length > 0 ? { matchCount: olderCount, arrivalCount: count - olderCount } : undefined;
}

/**
 * Counts the matches up to `latestCursor`. That number changes if the node repairs or loses its archive.
 * @param {PageFetcher} fetchPage @param {string} latestCursor
 */
export async function countShownMatches(fetchPage, latestCursor) {
  const { older_count: matchCount = 0, omissions = [] } = await fetchPage({ after: latestCursor, limit: 1, count: true });
  return { matchCount, omissions };
}

/** @param {PageFetcher} fetchPage @param {string} before */
async function findCursorBefore(fetchPage, before) {
  return (await fetchPage({ before, limit: 1 })).records.at(0)?.cursor;
}

/**
 * @param {PageFetcher} fetchPage
 * @param {PageQuery & {latestCursor?: string}} position a PageAnchor, or the query of a new page
 * @returns {Promise<LoadedPage>}
 */
export async function loadPage(fetchPage, { latestCursor, ...query }) {
  const isAnchor = latestCursor !== undefined;
  // The cursor precedes the count, so a match that arrives in between is an arrival.
  if (query.before !== "end") latestCursor ??= await findCursorBefore(fetchPage, "end");
  const response = await fetchPage({ ...query, count: true });
  const records = query.before ? response.records.toReversed() : response.records;
  // The node limits a page's size, so the rows of one descending page can need several ascending ones.
  for (let added = records; isAnchor && added.length > 0 && records.length < query.limit; records.push(...added)) {
    added = (await fetchPage({ after: records.at(-1)?.cursor, limit: query.limit - records.length })).records;
  }
  const page = { records, matchCount: response.count ?? 0, olderCount: response.older_count ?? 0, arrivalCount: 0, omissions: response.omissions ?? [] };
  if (query.before === "end") latestCursor = records.at(-1)?.cursor;
  if (!latestCursor) return page;
  // The node has just caught up for `response`, so the remaining requests need not wait for another block.
  /** @type {PageFetcher} */
  const fetchStoredPage = (storedQuery) => fetchPage({ ...storedQuery, stale: true });
  const after = query.before && records.length > 0 && page.olderCount > 0 ? await findCursorBefore(fetchStoredPage, records[0].cursor) : query.after;
  return { ...page, ...await countArrivals(fetchStoredPage, latestCursor), anchor: { after, limit: records.length, latestCursor } };
}
