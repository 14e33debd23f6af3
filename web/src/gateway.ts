import { joinBytes, type Bytes } from "./bytes.js";
import { startTimer } from "./timers.js";

/** The gateway's first message. `address` is the one that trackers see. */
export interface Greeting {
  address: string;
  stun_urls: string[];
}

export interface GatewayListener {
  onConnected(url: string, greeting: Greeting): void;
  onDisconnected(url: string): void;
  onDatagram(datagram: Bytes): void;
}

const CONNECT_TIMEOUT_MS = 4_000;
const ECHO_DELAY_MS = 1_000;
const ECHO_TIMEOUT_MS = 2_000;
const RECONNECT_SPREAD_MS = 3_000;
const MAX_BACKOFF_MS = 30_000;

/** Older datagrams have been replaced by the agent's repetitions. */
const MAX_QUEUE_LENGTH = 4;

/** Carries sealed datagrams over a WebSocket to one of the web gateways. See docs/protocol.md. */
export class GatewayLink {
  private socket: WebSocket | undefined;
  private isAccepted = false;
  private urlIndex: number;
  private failureCount = 0;
  private queue: Bytes[] = [];

  /** Whether a datagram may end the wait for the next connection. */
  private canConnectEarly = false;

  /** Cancels the one timer that runs: for a connection, an echo, or the next attempt. */
  private cancelTimer: (() => void) | undefined;

  constructor(
    private readonly urls: string[],
    private readonly listener: GatewayListener,
  ) {
    this.urlIndex = Math.floor(Math.random() * urls.length);
  }

  connect(): void {
    const url = this.urls[this.urlIndex];
    if (url === undefined) {
      return;
    }
    this.canConnectEarly = false;
    this.restartTimer(() => this.reconnect(url), CONNECT_TIMEOUT_MS);
    try {
      this.socket = new WebSocket(url);
    } catch {
      return; // The page's security policy forbids this URL.
    }
    this.socket.binaryType = "arraybuffer";
    this.socket.onclose = ({ reason }) => this.reconnect(url, Number(reason) || 0);
    this.socket.onmessage = ({ data }: MessageEvent<string | ArrayBuffer>) => {
      this.stopTimer();
      if (typeof data === "string") {
        this.isAccepted = true;
        this.listener.onConnected(url, JSON.parse(data) as Greeting);
        this.queue.splice(0).forEach((message) => this.sendMessage(message));
      } else if (data.byteLength > 0) {
        this.failureCount = 0;
        this.listener.onDatagram(new Uint8Array(data));
      }
    };
  }

  /** `tracker` is the 18-byte form of an endpoint. */
  sendDatagram(tracker: Int8Array, datagram: Bytes): void {
    const message = joinBytes(tracker, datagram);
    if (this.isAccepted) {
      this.sendMessage(message);
      return;
    }
    this.queue = [...this.queue, message].slice(-MAX_QUEUE_LENGTH);
    if (this.canConnectEarly) {
      this.connect();
    }
  }

  close(): void {
    this.stopTimer();
    this.isAccepted = false;
    this.canConnectEarly = false;
    if (this.socket) {
      this.socket.onclose = this.socket.onmessage = null;
      this.socket.close();
      this.socket = undefined;
    }
  }

  /** The gateway returns an empty message, which tells its silence from a tracker's. */
  private sendMessage(message: Bytes): void {
    const { socket } = this;
    socket?.send(message);
    if (socket && !this.cancelTimer) {
      this.restartTimer(() => {
        socket.send(new Uint8Array());
        this.restartTimer(() => this.reconnect(socket.url), ECHO_TIMEOUT_MS);
      }, ECHO_DELAY_MS);
    }
  }

  /** After a first failure, the next datagram connects at once, so heartbeats spread the return. */
  private reconnect(url: string, retryAfterMs = 0): void {
    if (this.isAccepted) {
      this.listener.onDisconnected(url);
    }
    this.close();
    this.urlIndex = (this.urlIndex + 1) % this.urls.length;
    const backoffMs = Math.min(MAX_BACKOFF_MS, RECONNECT_SPREAD_MS * 2 ** this.failureCount++);
    this.canConnectEarly = this.failureCount === 1 && (retryAfterMs === 0 || this.urls.length > 1);
    const delayMs = Math.max(retryAfterMs, backoffMs * Math.random());
    this.restartTimer(
      () => this.connect(),
      this.canConnectEarly && this.queue.length ? 0 : delayMs,
    );
  }

  private restartTimer(callback: () => void, delayMs: number): void {
    this.stopTimer();
    this.cancelTimer = startTimer(callback, delayMs);
  }

  private stopTimer(): void {
    this.cancelTimer?.();
    this.cancelTimer = undefined;
  }
}
