import { openDB, type DBSchema, type IDBPDatabase } from "idb";
import { areEqual, hashBytes, type Bytes } from "./bytes.js";
import type { Credential } from "./credential.js";
import { SowatchError } from "./errors.js";
import { addAbortListener, limitWait } from "./timers.js";
import { accessWebStorage } from "./web-storage.js";

/** One record, so that a peer id is never kept without its map version. */
interface Identity {
  peerId: string;
  credential: string;
  mapVersion: string;
}

export interface CachedTitle {
  id: number;
  manifestDigest: string;
  pieceBytes: number;
  byteCount: number;
  openedEpochMs: number;
}

interface Schema extends DBSchema {
  identity: { key: typeof IDENTITY_KEY; value: Identity };
  titles: { key: number; value: CachedTitle };
  pieces: { key: [titleId: number, piece: number]; value: { bytes: Bytes; hash: Bytes } };
}

const IDENTITY_KEY = "identity";
const MAX_PROFILE_COUNT = 4;
const READ_TIMEOUT_MS = 5_000;

/** A release is asynchronous. Without waiting for it, this page would take another profile. */
let latestRelease: Promise<unknown> | undefined;

/** The keys under which this page has stored its first profile's index, for a reload of the tab. */
const storedKeys = new Set<string>();

/**
 * A peer id with its map version and its cache. A Web Lock gives it to one tab at a time. Without
 * storage, or beyond `MAX_PROFILE_COUNT` tabs, the peer id lasts for one page and nothing is cached.
 */
export class Profile {
  /** Whether an earlier page may have offered slots under this peer id. */
  isRestart = true;

  private storedMapVersion: string;

  private constructor(
    private readonly database?: IDBPDatabase<Schema>,
    private identity?: Identity,
    readonly quotaBytes = Infinity,
  ) {
    this.storedMapVersion = identity?.mapVersion ?? "0";
  }

  /**
   * The profile is held until `lifetime` aborts, which also happens if the browser evicts it. One
   * without storage keeps the peer id of such a `previous` one, since new ids are limited.
   */
  static async open(
    accountUrl: string,
    lifetime: AbortController,
    previous: Profile | undefined,
  ): Promise<Profile> {
    const opening = Profile.openStored(accountUrl, lifetime).catch(() => undefined);
    return (
      (await limitWait(opening, READ_TIMEOUT_MS)) ??
      new Profile(undefined, previous?.database ? undefined : previous?.identity)
    );
  }

  private static async openStored(
    accountUrl: string,
    lifetime: AbortController,
  ): Promise<Profile | undefined> {
    const interrupt = () =>
      lifetime.abort(new SowatchError("interrupted", "the storage has been evicted"));
    const estimate = navigator.storage.estimate().catch(() => ({ quota: undefined }));
    await latestRelease;
    const key = `sowatch ${accountUrl}`;
    const tabIndex = Number(accessWebStorage(() => sessionStorage.getItem(key))) || 0;
    for (const index of new Set([tabIndex, ...Array(MAX_PROFILE_COUNT).keys()])) {
      const name = `${key} ${index}`;
      lifetime.signal.throwIfAborted();
      if (await tryLock(name, lifetime.signal)) {
        if (!storedKeys.has(key)) {
          storedKeys.add(key);
          accessWebStorage(() => sessionStorage.setItem(key, String(index)));
        }
        const database = await openDB<Schema>(name, 1, {
          upgrade(created, _oldVersion, _newVersion, transaction) {
            ignoreAbort(transaction);
            created.createObjectStore("identity");
            created.createObjectStore("titles", { keyPath: "id" });
            created.createObjectStore("pieces");
          },
          blocking: interrupt,
          terminated: interrupt,
        });
        addAbortListener(lifetime.signal, () => database.close());
        const identity = await ignoreAbort(database.transaction("identity")).store.get(
          IDENTITY_KEY,
        );
        return new Profile(database, identity, (await estimate).quota);
      }
    }
    return undefined;
  }

  get hasStorage(): boolean {
    return this.database !== undefined;
  }

  get credential(): string | undefined {
    return this.identity?.credential;
  }

  get mapVersion(): string {
    return this.identity?.mapVersion ?? "0";
  }

  /** A new peer id may be another cluster's, so it starts without a map version or a cache. */
  storeCredential({ peerId, text }: Credential): void {
    if (peerId !== this.identity?.peerId) {
      this.isRestart = false;
      this.identity = undefined;
      this.storedMapVersion = "0";
      void this.tryAccess((database) =>
        Promise.all([database.clear("pieces"), database.clear("titles")]),
      );
    }
    this.identity = { peerId, credential: text, mapVersion: this.mapVersion };
    void this.tryWriteIdentity(this.identity);
  }

  isMapVersionStored(mapVersion: string): boolean {
    return BigInt(mapVersion) <= BigInt(this.storedMapVersion);
  }

  /** If the version cannot be written, the peer id is deleted, so that no later page uses it. */
  async storeMapVersion(mapVersion: string): Promise<void> {
    if (!this.identity || this.isMapVersionStored(mapVersion)) {
      return;
    }
    if (BigInt(mapVersion) > BigInt(this.identity.mapVersion)) {
      this.identity = { ...this.identity, mapVersion };
    }
    const { identity } = this;
    if (
      !this.database ||
      (await this.tryWriteIdentity(identity)) ||
      (await this.tryWriteIdentity(undefined))
    ) {
      this.storedMapVersion = identity.mapVersion;
    }
  }

  /** Registers `opened`, and returns the titles that have pieces, least recently opened first. */
  async openTitle(opened: CachedTitle): Promise<{ title: CachedTitle; pieces: number[] }[]> {
    const titles = await this.tryRead(async (database) => {
      const transaction = ignoreAbort(database.transaction(["titles", "pieces"], "readwrite"));
      const titleStore = transaction.objectStore("titles");
      const pieceStore = transaction.objectStore("pieces");
      if ((await titleStore.get(opened.id))?.manifestDigest !== opened.manifestDigest) {
        await pieceStore.delete(IDBKeyRange.bound([opened.id], [opened.id + 1]));
      }
      await titleStore.put(opened);
      const keys = await pieceStore.getAllKeys();
      const cached = [];
      for (const title of await titleStore.getAll()) {
        const pieces = keys.filter(([id]) => id === title.id).map(([, piece]) => piece);
        if (pieces.length > 0) {
          cached.push({ title, pieces });
        } else if (title.id !== opened.id) {
          await titleStore.delete(title.id);
        }
      }
      return cached;
    });
    return (titles ?? []).sort((a, b) => a.title.openedEpochMs - b.title.openedEpochMs);
  }

  /** `hash` is the manifest's. Returns whether the piece was stored. */
  async storePiece(titleId: number, piece: number, bytes: Bytes, hash: Bytes): Promise<boolean> {
    const key = await this.tryAccess((database) =>
      database.put("pieces", { bytes, hash }, [titleId, piece]),
    );
    return key !== undefined;
  }

  /** Returns undefined if the piece is gone, or does not match `hash` or else its stored hash. */
  readPiece(titleId: number, piece: number, hash?: Bytes): Promise<Bytes | undefined> {
    return this.tryRead(async (database) => {
      const stored = await ignoreAbort(database.transaction("pieces")).store.get([titleId, piece]);
      const isIntact = stored && areEqual(await hashBytes(stored.bytes), hash ?? stored.hash);
      return isIntact ? stored.bytes : undefined;
    });
  }

  deletePiece(titleId: number, piece: number): void {
    void this.tryAccess((database) => database.delete("pieces", [titleId, piece]));
  }

  private tryWriteIdentity(identity: Identity | undefined): Promise<true | undefined> {
    return this.tryAccess(async (database) => {
      const { store, done } = database.transaction("identity", "readwrite", {
        durability: "strict",
      });
      await Promise.all([identity ? store.put(identity, IDENTITY_KEY) : store.clear(), done]);
      return true as const;
    });
  }

  /** As `tryAccess`, for an operation that playback waits for. */
  private tryRead<T>(
    operation: (database: IDBPDatabase<Schema>) => Promise<T>,
  ): Promise<T | undefined> {
    return limitWait(this.tryAccess(operation), READ_TIMEOUT_MS);
  }

  /** Returns undefined if the storage is absent, full or failing. */
  private async tryAccess<T>(
    operation: (database: IDBPDatabase<Schema>) => Promise<T>,
  ): Promise<T | undefined> {
    try {
      return this.database && (await operation(this.database));
    } catch {
      return undefined;
    }
  }
}

/**
 * idb gives each transaction a `done` promise, which rejects if an eviction aborts it. Its shortcuts
 * for reads, such as `database.get`, leave that promise without a handler, so do not use them.
 */
function ignoreAbort<T extends { done: Promise<void> }>(transaction: T): T {
  transaction.done.catch(() => undefined);
  return transaction;
}

/** Holds the lock until `signal` aborts. Resolves to false if another tab has it. */
function tryLock(name: string, signal: AbortSignal): Promise<boolean> {
  return new Promise((resolve, reject) => {
    const release = navigator.locks
      .request(name, { ifAvailable: true }, (lock) => {
        resolve(lock !== null);
        return lock && new Promise<void>((onAbort) => addAbortListener(signal, onAbort));
      })
      .catch(reject);
    addAbortListener(signal, () => {
      latestRelease = release;
    });
  });
}
