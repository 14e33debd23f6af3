import { gcm } from "@noble/ciphers/aes.js";
import { areEqual, createView, decodeBase64, joinBytes, type Bytes } from "./bytes.js";

const PREFIX = "sowatch1.";
const KEY_BYTES = 16;
const NONCE_BYTES = 12;
const MAC_BYTES = 16;
const REQUEST_HEADER = [2, 1];
const REPLY_HEADER_BYTES = 10;

/** A token with its session key, and the cryptography of docs/protocol.md. */
export class Credential {
  readonly token: Bytes;
  readonly peerId: string;
  readonly expiryEpochSecond: number;
  private readonly datagramKey: Bytes;
  private readonly ticketKey: Bytes;

  constructor(readonly text: string) {
    const bytes = decodeBase64(text.slice(PREFIX.length));
    this.token = bytes.subarray(0, -2 * KEY_BYTES);
    this.datagramKey = bytes.slice(-2 * KEY_BYTES, -KEY_BYTES);
    this.ticketKey = bytes.slice(-KEY_BYTES);
    this.peerId = String(createView(this.token).getBigInt64(0));
    this.expiryEpochSecond = createView(this.token).getUint32(8);
  }

  /** WebCrypto is asynchronous, and would finish too late for the notice of a closing page. */
  sealDatagram(
    plaintext: Uint8Array,
    nonce = crypto.getRandomValues(new Uint8Array(NONCE_BYTES)),
  ): Bytes {
    const header = joinBytes(REQUEST_HEADER, this.token);
    return joinBytes(header, nonce, gcm(this.datagramKey, nonce, header).encrypt(plaintext));
  }

  /** Returns undefined unless `datagram` is authentic. */
  openDatagram(datagram: Uint8Array): Uint8Array | undefined {
    const header = datagram.subarray(0, REPLY_HEADER_BYTES);
    const nonce = datagram.subarray(header.length, header.length + NONCE_BYTES);
    try {
      const ciphertext = datagram.subarray(header.length + NONCE_BYTES);
      return header[1] === 2 ? gcm(this.datagramKey, nonce, header).decrypt(ciphertext) : undefined;
    } catch {
      return undefined;
    }
  }

  async isTicketAuthentic(ticket: Bytes): Promise<boolean> {
    const algorithm = { name: "HMAC", hash: "SHA-256" };
    const key = await crypto.subtle.importKey("raw", this.ticketKey, algorithm, false, ["sign"]);
    const mac = await crypto.subtle.sign("HMAC", key, ticket.subarray(0, -MAC_BYTES));
    return areEqual(new Uint8Array(mac, 0, MAC_BYTES), ticket.subarray(-MAC_BYTES));
  }
}
