/** The viewer's Java logic, compiled by TeaVM. The package com.sowatch.js.browser documents it. */
declare module "sowatch-agent" {
  export interface Setup {
    titleId: number;
    byteCount: number;
    pieceBytes: number;
    pieceDurationMs: number;
    tracks: Int32Array;
    seed: Int32Array;
    isRestart: boolean;
    mapVersion: string;
    cacheBytes: number;
  }

  export interface AgentDescriptor {
    accessPass: string;
    tokenLength: number;
    routingVersion: string;
    shardCount: number;
    getReplicas(shardId: number): string[];
    serverIds: string[];
    serverEndpoints: string[];
    originCount: number;
    joinDelayMs: number;
  }

  export interface AgentMemory {
    containsPiece(piece: number): boolean;
    getCapacity(): number;
    canVerifyBlocks(piece: number): boolean;
    findMissingBlock(piece: number, offset: number): number;
    findVerifiedBlock(piece: number, offset: number): number;
    listPartialPieces(): Int32Array;
  }

  export interface AgentDownload {
    readonly receivedBytes: number;
    readonly isConnected: boolean;
    readonly isRetryInvited: boolean;
    readonly isPieceMissing: boolean;
    readonly isPieceComplete: boolean;
    readonly isPieceStored: boolean;
    readonly corruptOffset: number;
    getArrivalBytesPerMs(): number;
    isSegmentCorrupt(endOffset: number, verified: this): boolean;
    cancel(): void;
  }

  export interface AgentConnection {
    applyAnswer(answer: SignalHandle): void;
    close(): void;
  }

  export interface Description {
    port: number;
    localAddress: Int8Array;
    localPort: number;
    fingerprint: Int8Array;
    usernameFragment: string;
    password: string;
  }

  export interface TransferHandle {
    readonly piece: number;
    readonly offset: number;
    readonly length: number;
    readonly sourceId: string;
    readonly endpoint: string;
    readonly originIndex: number;
    readonly ticket: string;
  }

  export interface PathHandle {
    readonly sourceId: string;
  }

  export interface SignalHandle {
    readonly endpoint: string;
    readonly localCandidate: Int8Array;
    readonly fingerprint: string;
    readonly usernameFragment: string;
    readonly password: string;
  }

  export interface UploadHandle {
    readonly verdict: "ADMITTED" | "BUSY" | "OVERLOADED" | "INVALID_TICKET";
    readonly endMs: number;
    releaseSlot(): void;
  }

  export interface MessageHandle {
    readonly mapVersion: string;
    listSourceIds(): string[];
  }

  export interface Host<Download extends AgentDownload, Connection extends AgentConnection> {
    readonly memory: AgentMemory;
    readClockMs(): number;
    sendDatagram(tracker: Int8Array, plaintext: Int8Array): void;
    isMapVersionStored(mapVersion: string): boolean;
    startTransfer(
      transfer: TransferHandle,
      previous: Download | null,
      connection: Connection | null,
    ): Download;
    openPath(path: PathHandle): Connection;
    acceptOffer(offer: SignalHandle): void;
    requestDescriptor(): void;
    onAccessConfirmed(): void;
    onTitleWithdrawn(): void;
    onStaleWithdrawal(stateVersion: string): void;
    onRevoked(): void;
    onCredentialExpired(): void;
    onPieceAccepted(piece: number, isLate: boolean): void;
    onPieceMissed(piece: number): void;
    onPieceEvicted(titleId: number, piece: number): void;
  }

  export interface Agent {
    poll(): number;
    applyDescriptor(descriptor: AgentDescriptor): void;
    setSharing(usesPeers: boolean, slotCount: number, quotaBytes: number): void;
    setUplinkRate(uplinkBitsPerSecond: number, maxSlotCount: number): number;
    leave(): void;
    decodeMessage(plaintext: Int8Array): MessageHandle | null;
    onMessage(message: MessageHandle): void;
    awaitBytes(readerId: number, position: number, endPosition: number, bufferMs: number): void;
    recordRead(position: number, byteCount: number): void;
    closeReader(readerId: number, lastPosition: number): void;
    onTransferFailed(transfer: TransferHandle, isRefused: boolean): void;
    onTransferFinished(transfer: TransferHandle, isVerified: boolean): void;
    sendOffer(path: PathHandle, description: Description): void;
    sendAnswer(offer: SignalHandle, description: Description): void;
    onPathOpened(path: PathHandle): void;
    onPathFailed(path: PathHandle): void;
    admitUpload(ticket: string, titleId: number, abortUpload: () => void): UploadHandle;
    setPieceSizes(titleId: number, pieceBytes: number, byteCount: number): void;
    addPiece(titleId: number, piece: number): void;
    containsPiece(titleId: number, piece: number): boolean;
    removePiece(titleId: number, piece: number): void;
    formatPieceRecords(): string;
    setStorageFailing(isFailing: boolean): void;
  }

  export function createAgent<Download extends AgentDownload, Connection extends AgentConnection>(
    host: Host<Download, Connection>,
    setup: Setup,
    descriptor: AgentDescriptor,
  ): Agent;
}
