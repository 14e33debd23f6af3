import type { SignalHandle, UploadHandle } from "sowatch-agent";
import { decodeBase64, formatHex, type Bytes } from "./bytes.js";
import type { PieceCache } from "./cache.js";
import { BUSY_STATUS } from "./download.js";
import type { AgentDriver } from "./driver.js";
import type { Recorder } from "./events.js";
import type { Greeting } from "./gateway.js";
import type { Grant } from "./grant.js";
import { encodeChunk, MAX_CHUNK_BYTES, parseMessage, type PieceRequest } from "./peer-messages.js";
import { sleep } from "./timers.js";
import { PeerChannel } from "./webrtc.js";

/** Unpaced, SCTP's slow start overflows a home router's queue. See journal/browser.md. */
const PACE_FACTOR = 1.15;

/** What an upload may send at once after a late timer. */
const MAX_CATCH_UP_MS = 100;

const MAX_BUFFERED_BYTES = 128 * 1_024;
const BUFFER_POLL_INTERVAL_MS = 10;
const STALL_TIMEOUT_MS = 4_000;
const MAX_CONNECTION_COUNT = 64;
const MAX_REQUEST_COUNT = 16;

/** The first two bytes of a ticket's subject that is a content tag. */
const CONTENT_TAG_PREFIX = "8000";

/** Answers viewers' offers, and serves cached pieces to those that have a ticket. */
export class Uploader {
  /** The rate that an upload can expect. */
  slotBitsPerSecond = 0;

  /** The least recently used first. */
  private readonly connections = new Set<AbortController>();

  private readonly uploads = new Set<UploadHandle>();

  constructor(
    private readonly grant: Grant,
    private readonly cache: PieceCache,
    private readonly driver: AgentDriver,
    private readonly recorder: Recorder,
    private readonly onUploadEnded: () => void,
  ) {}

  acceptOffer(offer: SignalHandle, greeting: Greeting): void {
    const connection = new AbortController();
    connection.signal.onabort = () => this.connections.delete(connection);
    this.connections.add(connection);
    if (this.connections.size > MAX_CONNECTION_COUNT) {
      const [oldest] = this.connections;
      oldest?.abort();
    }
    this.sendAnswer(offer, greeting, connection).catch(() => connection.abort());
  }

  closeConnections(): void {
    this.connections.forEach((connection) => connection.abort());
  }

  private async sendAnswer(
    offer: SignalHandle,
    greeting: Greeting,
    connection: AbortController,
  ): Promise<void> {
    const peer = new PeerChannel(greeting, connection);
    const requestsById = new Map<number, AbortController>();
    const receiveMessage = async (text: string) => {
      const message = parseMessage(text);
      if (!("ticket" in message)) {
        requestsById.get(message.id)?.abort();
        return;
      }
      if (requestsById.has(message.id) || requestsById.size >= MAX_REQUEST_COUNT) {
        throw new RangeError(`request ${message.id} is a duplicate, or exceeds the limit`);
      }
      if (this.connections.delete(connection)) {
        this.connections.add(connection);
      }
      const controller = new AbortController();
      requestsById.set(message.id, controller);
      const status = await this.serveRequest(peer, message, controller);
      requestsById.delete(message.id);
      if (status !== 200) {
        peer.trySend(JSON.stringify({ id: message.id, status }));
      }
    };
    peer.channel.onmessage = ({ data }: MessageEvent<string>) =>
      receiveMessage(data).catch(() => connection.abort());
    await peer.applySignal("offer", offer);
    const description = await peer.createDescription();
    this.driver.callAgent((agent) => agent.sendAnswer(offer, description));
  }

  /** Returns the status as in HTTP, or 0 if the upload was aborted. */
  private async serveRequest(
    peer: PeerChannel,
    request: PieceRequest,
    controller: AbortController,
  ): Promise<number> {
    const { title_id: titleId, piece, offset, length, ticket } = request;
    if (!(await this.isTicketAuthentic(ticket, titleId))) {
      return 403;
    }
    const upload = controller.signal.aborted
      ? undefined
      : this.driver.callAgent((agent) =>
          agent.admitUpload(ticket, titleId, () => controller.abort()),
        );
    if (upload?.verdict !== "ADMITTED") {
      return upload?.verdict === "INVALID_TICKET" ? 403 : BUSY_STATUS;
    }
    const concurrentCount = this.uploads.add(upload).size;
    controller.signal.onabort = () => this.uploads.delete(upload);
    try {
      // Only the holder of a valid ticket may learn what the cache holds.
      if (!this.cache.containsPiece(titleId, piece)) {
        return 404;
      }
      const bytes = (await this.cache.readPiece(titleId, piece))?.subarray(offset, offset + length);
      if (bytes?.length !== length) {
        return bytes ? 416 : 404;
      }
      const byteCount = await this.sendBytes(peer, request.id, bytes, upload, controller.signal);
      const isComplete = byteCount === length;
      this.recorder.emitEvent("upload", { titleId, piece, byteCount, isComplete, concurrentCount });
      return isComplete ? 200 : 0;
    } finally {
      this.uploads.delete(upload);
      upload.releaseSlot();
      this.onUploadEnded();
    }
  }

  /** Checks the MAC and any content tag. The agent's gate checks the other fields. */
  private async isTicketAuthentic(text: string, titleId: number): Promise<boolean> {
    const ticket = /^[\w-]{70,72}$/.test(text) ? decodeBase64(text) : new Uint8Array();
    const subject = formatHex(ticket.subarray(8, 16));
    const digest = this.cache.digestsByTitleId.get(titleId) ?? "";
    const isOtherContent =
      subject.startsWith(CONTENT_TAG_PREFIX) &&
      !digest.startsWith(subject.slice(CONTENT_TAG_PREFIX.length));
    const results = this.grant.listCredentials().map((each) => each.isTicketAuthentic(ticket));
    return (await Promise.all(results)).includes(true) && !isOtherContent;
  }

  /** Returns how many bytes were sent before the upload ended. */
  private async sendBytes(
    peer: PeerChannel,
    id: number,
    bytes: Bytes,
    { endMs }: UploadHandle,
    signal: AbortSignal,
  ): Promise<number> {
    const bytesPerMs = (PACE_FACTOR * this.slotBitsPerSecond) / 8_000;
    let sentBytes = 0;
    let dueMs = performance.now();
    while (sentBytes < bytes.length) {
      const nowMs = performance.now();
      if (signal.aborted || nowMs >= Math.min(endMs, dueMs + STALL_TIMEOUT_MS)) {
        break;
      }
      if (nowMs < dueMs || peer.channel.bufferedAmount > MAX_BUFFERED_BYTES) {
        await sleep(Math.max(dueMs - nowMs, BUFFER_POLL_INTERVAL_MS));
        continue;
      }
      const chunk = bytes.subarray(sentBytes, sentBytes + MAX_CHUNK_BYTES);
      if (!this.grant.checkValidity() || !peer.trySend(encodeChunk(id, chunk))) {
        break;
      }
      sentBytes += chunk.length;
      this.recorder.statistics.uploadedBytes += chunk.length;
      dueMs = Math.max(dueMs, nowMs - MAX_CATCH_UP_MS) + chunk.length / bytesPerMs;
    }
    return sentBytes;
  }
}
