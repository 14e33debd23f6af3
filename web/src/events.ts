import type { SowatchError } from "./errors.js";

/** `bypassed` means that the player loads from `url` by itself. */
export type State = "starting" | "active" | "bypassed" | "refused" | "unavailable" | "closed";

export type SourceKind = "peer" | "server" | "origin";

/** The totals since the start of the page. */
export interface Statistics {
  /** Bytes received from each kind of source, including those that were rejected or not played. */
  peerBytes: number;
  serverBytes: number;
  originBytes: number;
  uploadedBytes: number;
  /** Verified bytes that the player was given, from any source or from the cache. */
  deliveredBytes: number;
  /** Requests that Sowatch left to the player. Their bytes are not counted. */
  bypassedRequestCount: number;
  pieceCount: number;
  latePieceCount: number;
  /** Transfers that failed verification. */
  rejectedTransferCount: number;
}

/** How one piece, or some blocks of it, was fetched. Times are those of `performance.now`. */
export interface PieceRecord {
  piece: number;
  startMs: number;
  durationMs: number;
  isComplete: boolean;
  lateCause:
    "CORRUPT_SOURCE" | "FAILED_SOURCE" | "SLOW_DOWNLINK" | "NO_SOURCE" | "SLOW_SOURCE" | null;
  transfers: {
    sourceId: string;
    sourceKind: "PEER" | "SERVER" | "DIRECT_SERVER" | "ORIGIN";
    startMs: number;
    durationMs: number;
    offset: number;
    byteCount: number;
    /** What the source was blamed for, such as `SLOW`. */
    failure: string | null;
  }[];
}

/** What a page can attach to a user's complaint. It has no credential, address or URL. */
export interface Diagnostics {
  /** As `sowatch explain` takes it. */
  peerId: string;
  canConnectToPeers: boolean;
  statistics: Statistics;
  /** The latest 200 timely and 50 late ones. */
  pieces: PieceRecord[];
}

export interface Events {
  state: { state: State; error: SowatchError | undefined };
  /** The viewer has joined, first or after an interruption. */
  join: { peerId: string; titleId: number; cachedPieceCount: number };
  gateway: { url: string; isConnected: boolean };
  /** A tracker's list of sources has arrived. */
  list: { mapVersion: string; sourceIds: string[] };
  transfer: {
    piece: number;
    source: SourceKind;
    sourceId: string;
    byteCount: number;
    durationMs: number;
    outcome: "verified" | "rejected" | "failed" | "cancelled";
  };
  piece: { piece: number; isLate: boolean };
  /** An upload has ended. `concurrentCount` is how many were running at its start, with itself. */
  upload: {
    titleId: number;
    piece: number;
    byteCount: number;
    isComplete: boolean;
    concurrentCount: number;
  };
}

/** Counts statistics and delivers events. */
export class Recorder {
  readonly statistics: Statistics = {
    peerBytes: 0,
    serverBytes: 0,
    originBytes: 0,
    uploadedBytes: 0,
    deliveredBytes: 0,
    bypassedRequestCount: 0,
    pieceCount: 0,
    latePieceCount: 0,
    rejectedTransferCount: 0,
  };

  private readonly target = new EventTarget();

  addListener<Type extends keyof Events>(
    type: Type,
    listener: (event: Events[Type]) => void,
  ): () => void {
    const wrapper = (event: Event) => listener((event as CustomEvent<Events[Type]>).detail);
    this.target.addEventListener(type, wrapper);
    return () => this.target.removeEventListener(type, wrapper);
  }

  /** Listeners run later, since they may call back while the agent is running. */
  emitEvent<Type extends keyof Events>(type: Type, detail: Events[Type]): void {
    queueMicrotask(() => this.target.dispatchEvent(new CustomEvent(type, { detail })));
  }
}
