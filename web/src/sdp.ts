import type { Description, SignalHandle } from "sowatch-agent";
import { createView, decodeBase64, formatHex, joinBytes, parseHex } from "./bytes.js";

export interface Candidate {
  address: string;
  port: number;
  type: string;
  /** The local socket behind a server-reflexive candidate, as far as the browser discloses it. */
  base: string;
}

const CANDIDATE_PATTERN = /candidate:\S+ 1 udp \d+ (\S+) (\d+) typ (\w+)( raddr \S+ rport \d+)?/i;
const MDNS_PATTERN = /^[0-9a-f-]{36}\.local$/;
const IPV4_PATTERN = /^\d+(\.\d+){3}$/;
const IPV4_MAPPED_PREFIX = parseHex("00000000000000000000ffff");
const HOST_PRIORITY = 2_113_937_151;
const REFLEXIVE_PRIORITY = 1_677_729_535;

/** Returns undefined unless `line` is a UDP candidate. */
export function parseCandidate(line: string): Candidate | undefined {
  const [, address, port, type = "", base = ""] = CANDIDATE_PATTERN.exec(line) ?? [];
  return address === undefined ? undefined : { address, port: Number(port), type, base };
}

/** An IPv6 address has many text forms. */
export function isSameAddress(first: string, second: string): boolean {
  const normalize = (address: string) =>
    address.includes(":") ? new URL(`http://[${address.replace(/[[\]]|%.*/g, "")}]`).host : address;
  return normalize(first) === normalize(second);
}

/** Extracts what a signal carries. `publicAddress` is the one that trackers see. */
export function describeSession(
  sdp: string,
  candidates: Candidate[],
  publicAddress: string,
): Description {
  const readAttribute = (name: string) => new RegExp(`a=${name}(\\S+)`).exec(sdp)?.[1] ?? "";
  const local = candidates.find(
    ({ type, address }) =>
      type === "host" && (MDNS_PATTERN.test(address) || IPV4_PATTERN.test(address)),
  );
  const localAddress = local?.address ?? "0.0.0.0";
  return {
    port: candidates.find(({ address }) => isSameAddress(address, publicAddress))?.port ?? 0,
    localAddress: new Int8Array(
      IPV4_PATTERN.test(localAddress)
        ? joinBytes(IPV4_MAPPED_PREFIX, localAddress.split(".").map(Number))
        : parseHex(localAddress.slice(0, 36)),
    ),
    localPort: local?.port ?? 0,
    fingerprint: new Int8Array(parseHex(readAttribute("fingerprint:sha-256 "))),
    usernameFragment: readAttribute("ice-ufrag:"),
    password: readAttribute("ice-pwd:"),
  };
}

/** Builds the other end's description. Its only candidates are those that the shard has checked. */
export function buildSession(
  type: "offer" | "answer",
  signal: SignalHandle,
): RTCSessionDescriptionInit {
  const lines = [
    "v=0",
    "o=- 1 1 IN IP4 0.0.0.0",
    "s=-",
    "t=0 0",
    "a=group:BUNDLE 0",
    "m=application 9 UDP/DTLS/SCTP webrtc-datachannel",
    "c=IN IP4 0.0.0.0",
    "a=mid:0",
    `a=fingerprint:sha-256 ${formatHex(decodeBase64(signal.fingerprint), ":").toUpperCase()}`,
    `a=ice-ufrag:${signal.usernameFragment}`,
    `a=ice-pwd:${signal.password}`,
    "a=ice-options:trickle",
    `a=setup:${type === "offer" ? "actpass" : "active"}`,
    "a=sctp-port:5000",
    "a=max-message-size:262144",
  ];
  const [, address, port = "0"] = /^\[?(.*?)\]?:(\d+)$/.exec(signal.endpoint) ?? [];
  if (address !== undefined && port !== "0") {
    lines.push(
      `a=candidate:1 1 udp ${REFLEXIVE_PRIORITY} ${address} ${port} typ srflx raddr 0.0.0.0 rport 0`,
    );
  }
  const local = new Uint8Array(signal.localCandidate);
  const localPort = createView(local).getUint16(16);
  if (localPort !== 0) {
    const name =
      createView(local).getBigInt64(0) === BigInt(0)
        ? local.subarray(12, 16).join(".")
        : formatHex(local).replace(/(.{8})(.{4})(.{4})(.{4})(.{12}).*/, "$1-$2-$3-$4-$5.local");
    lines.push(`a=candidate:2 1 udp ${HOST_PRIORITY} ${name} ${localPort} typ host`);
  }
  return { type, sdp: lines.join("\r\n") + "\r\n" };
}
