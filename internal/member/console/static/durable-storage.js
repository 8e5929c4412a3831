// A key-value store in IndexedDB. Unlike local storage, it confirms that a write is on the disk.

const DATABASE_NAME = "meridian";
const DATABASE_VERSION = 1;
const STORE_NAME = "items";

/**
 * Resolves with the result of the request once its transaction is durable. The store has {key, value} objects.
 * @template T
 * @param {IDBTransactionMode} mode @param {(store: IDBObjectStore) => IDBRequest<T>} createRequest
 * @returns {Promise<T>}
 */
export async function runTransaction(mode, createRequest) {
  /** @type {IDBDatabase} */
  const database = await new Promise((resolve, reject) => {
    const request = indexedDB.open(DATABASE_NAME, DATABASE_VERSION);
    request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME, { keyPath: "key" });
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
  return new Promise((resolve, reject) => {
    const transaction = database.transaction(STORE_NAME, mode, { durability: "strict" });
    const request = createRequest(transaction.objectStore(STORE_NAME));
    transaction.oncomplete = () => resolve(request.result);
    transaction.onabort = () => reject(transaction.error);
  }).finally(() => database.close());
}
