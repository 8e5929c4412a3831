/** Client of a Meridian member node: post, wait, follow and acknowledge. */

import { createHash, randomUUID } from "node:crypto";
import { createReadStream, openAsBlob, readFileSync, statSync } from "node:fs";
import { basename } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

const POLL_WAIT = "20s";
const REQUEST_TIMEOUT_MS = 50_000;
/** A member with several machines answers once two have the content. */
const UPLOAD_TIMEOUT_MS = 600_000;
const MAX_DOCUMENT_SIZE = 16 << 20;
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
  /** The transfer of a pending document, in bytes. */
  progress?: { saved_size: number; size: number; remaining_seconds: number };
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
  /** With a kind, the record stands for a file. Client.download reads a document, unless it isIncomplete. */
  kind?: "document" | "file_hash" | "share";
  /** The author chooses its name, so do not use that as a path. */
  file?: { name: string; media_type: string; size: number; sha256?: string };
  isIncomplete: boolean;
  /** The member that has sent the record, if that is not its author. */
  sharedBy?: string;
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

export interface FileOptions extends PostOptions {
  /** Default to the last part of the path, and the type of its extension. */
  name?: string;
  mediaType?: string;
  /** Posts only a salted hash of a file of any size. Sending that by other means is observable. */
  isHashOnly?: boolean;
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
  records: (Omit<ReceivedRecord, "body" | "handsTo" | "followsGap" | "isIncomplete" | "sharedBy"> &
    { body: string; hands_to?: string; follows_gap?: boolean; is_incomplete?: boolean; shared_by?: string })[];
  cursor: string;
  omissions?: { kind: string; detail: string }[];
}

interface RequestOptions {
  /** A Blob, or a value to encode as JSON. */
  body?: object;
  headers?: Record<string, string>;
  /** Replaces the decoding of a successful response as JSON. */
  decode?: (content: Buffer) => unknown;
}

async function computeFileDigest(path: string): Promise<string> {
  const hash = createHash("sha256");
  for await (const data of createReadStream(path)) hash.update(data);
  return hash.digest("hex");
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
    return (await this.#sendRequest<{ statuses: Status[] }>("POST", "/v1/batch", { body: { items: [item] } })).statuses[0];
  }

  /** Is post for a file of up to 16 MiB, with its name and media type. Later posts can arrive before it. */
  async postFile(path: string, { to, name = basename(path), mediaType = "", isHashOnly, idempotencyKey, orderingKey, ...fields }: FileOptions): Promise<Status> {
    const { size } = statSync(path);
    if (size > MAX_DOCUMENT_SIZE && !isHashOnly) throw new RefusalError(413, `the file has ${size} bytes, and the limit of a document is ${MAX_DOCUMENT_SIZE}: pass isHashOnly`);
    await this.estimateSeconds(1); // A refusal of the token during an upload would look like a lost connection.
    const values = {
      "Idempotency-Key": idempotencyKey || randomUUID(), "Ordering-Key": orderingKey, "First-Submission-Time": idempotencyKey ? undefined : this.#nodeTime?.toJSON(),
      "Record-Subject": fields.subject, "Record-Hands-To": fields.handsTo, "Record-Acknowledges": fields.acknowledges, "Record-Corrects": fields.corrects,
    };
    // A header has one byte for each character. Headers refuses a line break at once, and not at each retry.
    const headers = Object.fromEntries(new Headers(Object.entries(values).flatMap(([header, value]) => (typeof value === "string" ? [[header, Buffer.from(value).toString("latin1")]] : []))));
    const query = new URLSearchParams({ to: to.join(","), name, media_type: mediaType });
    const body = isHashOnly ? { size, sha256: await computeFileDigest(path) } : await openAsBlob(path);
    return this.#sendRequest<Status>("POST", `/v1/${isHashOnly ? "file-hashes" : "documents"}?${query}`, { body, headers });
  }

  /** Resolves to how long a new document of size bytes would take, if it does not compress. */
  async estimateSeconds(size: number): Promise<number> {
    return (await this.#sendRequest<{ seconds: number }>("GET", `/v1/documents/estimate?size=${size}`)).seconds;
  }

  /** Resolves to the file of a document, which it has checked against the record. */
  async download({ id, file }: ReceivedRecord): Promise<Uint8Array> {
    const decode = (content: Buffer): Buffer => {
      if (createHash("sha256").update(content).digest("hex") !== file?.sha256) throw new Error("the content was cut short or altered");
      return content;
    };
    return this.#sendRequest<Buffer>("GET", `/v1/records/${id}/content`, { decode });
  }

  /** Resolves when the post's state is final. Check that it is "saved". onProgress follows a document, once a second. */
  async wait(postId: string, onProgress?: (progress: NonNullable<Status["progress"]>) => void): Promise<Status> {
    for (;;) {
      const status = await this.#sendRequest<Status>("GET", `/v1/entries/${encodeURIComponent(postId)}?wait=${onProgress ? "1s" : POLL_WAIT}`);
      if (status.state !== "queued" && status.state !== "submitted") return status;
      if (status.progress) onProgress?.(status.progress);
    }
  }

  /** Creates a durable subscription unless it exists. */
  async subscribe(name: string, filter: InboxFilter = {}): Promise<void> {
    await this.#sendRequest("PUT", getSubscriptionPath(name), { body: filter });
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
      for (const { body, hands_to: handsTo, follows_gap: followsGap = false, is_incomplete: isIncomplete = false, shared_by: sharedBy, ...record } of records) {
        yield { ...record, body: Buffer.from(body, "base64"), handsTo, followsGap, isIncomplete, sharedBy };
      }
      if (records.length > 0) await this.acknowledge(name, cursor);
    }
  }

  /** Durably acknowledges every record up to cursor. */
  async acknowledge(name: string, cursor: string): Promise<void> {
    await this.#sendRequest("POST", `${getSubscriptionPath(name)}/ack`, { body: { cursor } });
  }

  async #sendRequest<T>(method: string, path: string, options: RequestOptions = {}): Promise<T> {
    for (let deadline: number | undefined, delayMs = 100; ; delayMs = Math.min(2 * delayMs, MAX_RETRY_DELAY_MS)) {
      try {
        return await this.#sendOnce<T>(method, path, options);
      } catch (cause) {
        if (cause instanceof RefusalError) throw cause;
        deadline ??= performance.now() + this.#retryTimeoutMs;
        if (performance.now() + delayMs > deadline) throw new UnavailableError(`${method} ${this.#url}${path}: ${cause}`, { cause });
      }
      await sleep(delayMs);
    }
  }

  async #sendOnce<T>(method: string, path: string, { body, headers, decode }: RequestOptions): Promise<T> {
    const response = await fetch(this.#url + path, {
      method, body: body instanceof Blob ? body : body && JSON.stringify(body), redirect: "error", signal: AbortSignal.timeout(body instanceof Blob ? UPLOAD_TIMEOUT_MS : REQUEST_TIMEOUT_MS),
      headers: { Authorization: `Bearer ${this.#token}`, "Content-Type": body instanceof Blob ? "application/octet-stream" : "application/json", ...headers },
    });
    const content = Buffer.from(await response.arrayBuffer());
    if (!response.headers.has(NODE_HEADER)) throw new Error(`status ${response.status} is not from the node`);
    this.#nodeTime = new Date(response.headers.get("Date") ?? NaN);
    if (response.ok && decode) return decode(content) as T;
    const value = JSON.parse(content.toString());
    if (RETRIED_STATUS_CODES.includes(response.status)) throw new Error(`status ${response.status}: ${value.error}`);
    if (!response.ok) throw new RefusalError(response.status, value.error);
    return value;
  }
}
