import type { AgentConnection, PathHandle, SignalHandle } from "sowatch-agent";
import type { Download } from "./download.js";
import type { AgentDriver } from "./driver.js";
import type { Greeting } from "./gateway.js";
import { decodeChunk, parseMessage, type PieceRequest, type RequestEnd } from "./peer-messages.js";
import { addAbortListener } from "./timers.js";
import { PeerChannel } from "./webrtc.js";

/** A viewer's connection to one source. It carries the transfers of all leases on that source. */
export class SourceConnection implements AgentConnection {
  private readonly controller = new AbortController();
  private readonly downloadsById = new Map<number, Download>();
  private peer: PeerChannel | undefined;
  private latestId = 0;

  constructor(
    private readonly path: PathHandle,
    private readonly driver: AgentDriver,
    greeting: Greeting,
    lifetime: AbortSignal,
  ) {
    const removeListener = addAbortListener(lifetime, () => this.close());
    addAbortListener(this.controller.signal, () => {
      removeListener();
      // The agent may be the caller.
      queueMicrotask(() => {
        driver.callAgent((agent) => agent.onPathFailed(path));
        this.downloadsById.forEach((download) => download.fail());
      });
    });
    this.sendOffer(greeting).catch(() => this.close());
  }

  applyAnswer(answer: SignalHandle): void {
    this.peer?.applySignal("answer", answer).catch(() => this.close());
  }

  close(): void {
    this.controller.abort();
  }

  startDownload(titleId: number, download: Download): void {
    const id = ++this.latestId;
    const { piece, offset, length, ticket } = download.transfer;
    this.downloadsById.set(id, download);
    addAbortListener(download.controller.signal, () => {
      this.downloadsById.delete(id);
      if (!download.isReceived) {
        this.sendMessage({ id, status: 0 });
      }
    });
    download.isConnected = this.sendMessage({
      id,
      title_id: titleId,
      piece,
      offset,
      length,
      ticket,
    });
    if (!download.isConnected) {
      queueMicrotask(() => download.fail());
    }
  }

  private async sendOffer(greeting: Greeting): Promise<void> {
    this.peer = new PeerChannel(greeting, this.controller);
    const { channel } = this.peer;
    channel.onopen = () => this.driver.callAgent((agent) => agent.onPathOpened(this.path));
    channel.onmessage = ({ data }: MessageEvent<string | ArrayBuffer>) => {
      try {
        this.receiveMessage(data);
      } catch {
        this.close();
      }
    };
    const description = await this.peer.createDescription();
    if (!this.controller.signal.aborted) {
      this.driver.callAgent((agent) => agent.sendOffer(this.path, description));
    }
  }

  private receiveMessage(data: string | ArrayBuffer): void {
    if (typeof data === "string") {
      const message = parseMessage(data);
      this.downloadsById.get(message.id)?.fail("status" in message ? message.status : 0);
    } else {
      const { id, bytes } = decodeChunk(data);
      this.downloadsById.get(id)?.appendBytes(bytes);
    }
  }

  private sendMessage(message: PieceRequest | RequestEnd): boolean {
    return this.peer?.trySend(JSON.stringify(message)) ?? false;
  }
}
