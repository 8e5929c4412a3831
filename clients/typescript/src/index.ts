/** Client of a Meridian member node: post, wait, follow and acknowledge. */

import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

const POLL_WAIT = "20s";
const REQUEST_TIMEOUT_MS = 50_000;
const MAX_RETRY_DELAY_MS = 5000;
const RETRIED_STATUS_CODES = [408, 429, 500, 503];
/** The node sets this header on every response, and a proxy sets it on none of its own. */
const NODE_HEADER = "Cross-Origin-Resource-Policy";

/** The node refused the request. Repeating it does not help. */
export class RefusalError extends Error {
  constructor(readonly statusCode: number, message: string) {
    super(`status ${statusCode}: ${message}`);
  }
}

/** The node gave no final answer within retryTimeoutMs. A post may still be saved. */
export class UnavailableError extends Error {}

/** The node has lost records that may match the subscription. */
export class IncompleteError extends Error {}

export interface Status {
  id: string;
  state: "queued" | "submitted" | "saved" | "cancelled" | "failed" | "unverifiable";
  height: number;
  detail?: string;
}

export interface Fields {
  /** What the record is about, such as a container. */
  subject?: string;
  /** The recipient that takes the subject over. */
  handsTo?: string;
  /** The ID of another record. */
  acknowledges?: string;
  /** The ID of a record of the same author. */
  corrects?: string;
}

export interface ReceivedRecord extends Fields {
  id: string;
  author: string;
  body: Uint8Array;
  time: string;
  /** The argument of Client.acknowledge. */
  cursor: string;
  /** The author's previous record had not arrived. */
  followsGap: boolean;
}

export interface InboxFilter {
  query?: string;
  subject?: string;
  author?: string;
  since?: string;
  until?: string;
}

export interface PostOptions extends Fields {
  to: string[];
  /** Pass one of your own to make the call safe to repeat after your program restarts. */
  idempotencyKey?: string;
  orderingKey?: string;
}

export interface ClientOptions {
  /** Defaults to MERIDIAN_URL. */
  url?: string;
  /** Defaults to the content of the file MERIDIAN_TOKEN_FILE. */
  token?: string;
  /** How long a request is repeated while its outcome is unknown. */
  retryTimeoutMs?: number;
}

interface Page {
  records: (Omit<ReceivedRecord, "body" | "handsTo" | "followsGap"> & { body: string; hands_to?: string; follows_gap?: boolean })[];
  cursor: string;
  omissions?: { kind: string; detail: string }[];
}

function getSubscriptionPath(name: string): string {
  return `/v1/subscriptions/${encodeURIComponent(name)}`;
}

function readTokenFile(): string {
  if (!process.env.MERIDIAN_TOKEN_FILE) throw new TypeError("pass token, or set MERIDIAN_TOKEN_FILE");
  return readFileSync(process.env.MERIDIAN_TOKEN_FILE, "utf8");
}

function throwIncomplete(details: string[]): void {
  throw new IncompleteError(details.join(" "));
}

export class Client {
  readonly #url: string;
  readonly #token: string;
  readonly #retryTimeoutMs: number;
  #nodeTime?: Date;

  constructor({ url = process.env.MERIDIAN_URL ?? "http://127.0.0.1:7400", token = readTokenFile(), retryTimeoutMs = 60_000 }: ClientOptions = {}) {
    this.#url = new URL(url).href.replace(/\/+$/, "");
    this.#token = token.trim();
    this.#retryTimeoutMs = retryTimeoutMs;
  }

  /** Seals body to the named members, and resolves once it is durable in the outbox. */
  async post(body: string | Uint8Array, { to, idempotencyKey, orderingKey, subject, handsTo, acknowledges, corrects }: PostOptions): Promise<Status> {
    const item = {
      payload: Buffer.from(body).toString("base64"), to, ordering_key: orderingKey, subject, hands_to: handsTo, acknowledges, corrects,
      idempotency_key: idempotencyKey || randomUUID(), first_submission_time: idempotencyKey ? undefined : this.#nodeTime,
    };
    return (await this.#sendRequest<{ statuses: Status[] }>("POST", "/v1/batch", { items: [item] })).statuses[0];
  }

  /** Resolves when the post's state is final. Check that it is "saved". */
  async wait(postId: string): Promise<Status> {
    for (;;) {
      const status = await this.#sendRequest<Status>("GET", `/v1/entries/${encodeURIComponent(postId)}?wait=${POLL_WAIT}`);
      if (status.state !== "queued" && status.state !== "submitted") return status;
    }
  }

  /** Creates a durable subscription unless it exists. */
  async subscribe(name: string, filter: InboxFilter = {}): Promise<void> {
    await this.#sendRequest("PUT", getSubscriptionPath(name), filter);
  }

  /**
   * Yields the subscription's records in order, without end. A page is acknowledged when the loop asks for the record
   * after it, so a crash repeats records and skips none. onOmissions gets the node's reports of lost records, and by
   * default throws IncompleteError.
   */
  async *follow(name: string, onOmissions: (details: string[]) => void = throwIncomplete): AsyncGenerator<ReceivedRecord, never> {
    for (;;) {
      const { records, cursor, omissions = [] } = await this.#sendRequest<Page>("GET", `${getSubscriptionPath(name)}/records?wait=${POLL_WAIT}`);
      const details = omissions.filter(({ kind }) => kind !== "held_records" && kind !== "blocked_sender").map(({ detail }) => detail);
      if (details.length > 0) onOmissions(details);
      for (const { body, hands_to: handsTo, follows_gap: followsGap = false, ...record } of records) {
        yield { ...record, body: Buffer.from(body, "base64"), handsTo, followsGap };
      }
      if (records.length > 0) await this.acknowledge(name, cursor);
    }
  }

  /** Durably acknowledges every record up to cursor. */
  async acknowledge(name: string, cursor: string): Promise<void> {
    await this.#sendRequest("POST", `${getSubscriptionPath(name)}/ack`, { cursor });
  }

  async #sendRequest<T>(method: string, path: string, body?: object): Promise<T> {
    for (let deadline: number | undefined, delayMs = 100; ; delayMs = Math.min(2 * delayMs, MAX_RETRY_DELAY_MS)) {
      try {
        return await this.#sendOnce<T>(method, path, body);
      } catch (cause) {
        if (cause instanceof RefusalError) throw cause;
        deadline ??= performance.now() + this.#retryTimeoutMs;
        if (performance.now() + delayMs > deadline) throw new UnavailableError(`${method} ${this.#url}${path}: ${cause}`, { cause });
      }
      await sleep(delayMs);
    }
  }

  async #sendOnce<T>(method: string, path: string, body?: object): Promise<T> {
    const response = await fetch(this.#url + path, {
      method, body: body && JSON.stringify(body), redirect: "error", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
      headers: { Authorization: `Bearer ${this.#token}`, "Content-Type": "application/json" },
    });
    const text = await response.text();
    if (!response.headers.has(NODE_HEADER)) throw new Error(`status ${response.status} is not from the node`);
    this.#nodeTime = new Date(response.headers.get("Date") ?? NaN);
    const value = JSON.parse(text);
    if (RETRIED_STATUS_CODES.includes(response.status)) throw new Error(`status ${response.status}: ${value.error}`);
    if (!response.ok) throw new RefusalError(response.status, value.error);
    return value;
  }
}
