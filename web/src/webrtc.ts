import type { Description, SignalHandle } from "sowatch-agent";
import type { Greeting } from "./gateway.js";
import { buildSession, describeSession, isSameAddress, parseCandidate } from "./sdp.js";
import type { Candidate } from "./sdp.js";
import { addAbortListener, limitWait, startTimer } from "./timers.js";

/** Covers a lost STUN request. A peer in the same home needs only the host candidate. */
const GATHER_TIMEOUT_MS = 1_500;

const CLASSIFY_TIMEOUT_MS = 5_000;
const OPEN_TIMEOUT_MS = 10_000;

export function hasWebRtc(): boolean {
  return typeof RTCPeerConnection === "function";
}

/** A WebRTC connection with one ordered data channel. */
export class PeerChannel {
  readonly channel: RTCDataChannel;
  private readonly connection: RTCPeerConnection;

  /** The connection closes when `controller` aborts, and aborts it when it fails. */
  constructor(
    private readonly greeting: Greeting,
    controller: AbortController,
    stunUrls = greeting.stun_urls.slice(0, 1),
  ) {
    const connection = new RTCPeerConnection({ iceServers: stunUrls.map((urls) => ({ urls })) });
    this.connection = connection;
    this.channel = connection.createDataChannel("", { negotiated: true, id: 0 });
    this.channel.binaryType = "arraybuffer";
    const abortConnection = () => controller.abort();
    this.channel.addEventListener("open", startTimer(abortConnection, OPEN_TIMEOUT_MS));
    this.channel.onclose = abortConnection;
    connection.oniceconnectionstatechange = () => {
      if (connection.iceConnectionState === "failed") {
        abortConnection();
      }
    };
    addAbortListener(controller.signal, () => connection.close());
  }

  /** Returns the offer, or after `applySignal("offer")` the answer. */
  async createDescription(): Promise<Description> {
    const { address } = this.greeting;
    const candidates = await this.gatherCandidates(GATHER_TIMEOUT_MS, (gathered) =>
      gathered.some((candidate) => isSameAddress(candidate.address, address)),
    );
    return describeSession(this.connection.localDescription?.sdp ?? "", candidates, address);
  }

  applySignal(type: "offer" | "answer", signal: SignalHandle): Promise<void> {
    return this.connection.setRemoteDescription(buildSession(type, signal));
  }

  /** Returns false if the channel is not open, or its buffer is full. */
  trySend(message: string | Uint8Array<ArrayBuffer>): boolean {
    try {
      // The overloads of `send` do not accept a union.
      this.channel.send(message as string);
      return true;
    } catch {
      return false;
    }
  }

  async gatherCandidates(
    timeoutMs: number,
    isSufficient: (candidates: Candidate[]) => boolean,
  ): Promise<Candidate[]> {
    const candidates: Candidate[] = [];
    const gathering = new Promise<void>((resolve) => {
      this.connection.onicecandidate = (event) => {
        const candidate = parseCandidate(event.candidate?.candidate ?? "");
        if (candidate) {
          candidates.push(candidate);
        }
        if (!event.candidate || isSufficient(candidates)) {
          resolve();
        }
      };
    });
    await this.connection.setLocalDescription();
    await limitWait(gathering, timeoutMs);
    return candidates;
  }
}

/** Returns whether both STUN ports see one mapping, at the address that trackers see. */
export async function canConnectToPeers(greeting: Greeting): Promise<boolean> {
  // Firefox uses no loopback candidate, but reaches the peers on its own machine by mDNS.
  if (/^127\./.test(greeting.address) || isSameAddress(greeting.address, "::1")) {
    return true;
  }
  const controller = new AbortController();
  try {
    const probe = new PeerChannel(greeting, controller, greeting.stun_urls);
    const mappings = (await probe.gatherCandidates(CLASSIFY_TIMEOUT_MS, () => false)).filter(
      ({ address }) => isSameAddress(address, greeting.address),
    );
    return (
      mappings.length > 0 &&
      mappings.every((first) =>
        mappings.every((second) => first.base !== second.base || first.port === second.port),
      )
    );
  } catch {
    return false;
  } finally {
    controller.abort();
  }
}
