import { createView, type Bytes } from "./bytes.js";

/** The messages of a data channel. docs/browser.md specifies them. */
export interface PieceRequest {
  id: number;
  title_id: number;
  piece: number;
  offset: number;
  length: number;
  ticket: string;
}

/** Ends a request early: from the viewer a cancellation, and from the source a refusal. */
export interface RequestEnd {
  id: number;
  /** As in HTTP, or 0 for a cancelled or aborted upload. */
  status: number;
}

const ID_BYTES = 4;

/** The most that every browser delivers without delaying other messages. */
export const MAX_CHUNK_BYTES = 16_384 - ID_BYTES;

export function encodeChunk(id: number, bytes: Bytes): Bytes {
  const message = new Uint8Array(ID_BYTES + bytes.length);
  createView(message).setUint32(0, id);
  message.set(bytes, ID_BYTES);
  return message;
}

/** Throws if `message` is malformed. */
export function decodeChunk(message: ArrayBuffer): { id: number; bytes: Bytes } {
  return { id: new DataView(message).getUint32(0), bytes: new Uint8Array(message, ID_BYTES) };
}

/** Throws if `text` is malformed. */
export function parseMessage(text: string): PieceRequest | RequestEnd {
  const fields = JSON.parse(text) as Record<string, unknown>;
  const readInteger = (name: string) => {
    const value = fields[name];
    if (typeof value !== "number" || value !== (value & 0x7fffffff)) {
      throw new TypeError(`${name} is ${JSON.stringify(value)}; expected a non-negative integer`);
    }
    return value;
  };
  const { ticket } = fields;
  return typeof ticket === "string"
    ? {
        id: readInteger("id"),
        title_id: readInteger("title_id"),
        piece: readInteger("piece"),
        offset: readInteger("offset"),
        length: readInteger("length"),
        ticket,
      }
    : { id: readInteger("id"), status: readInteger("status") };
}
