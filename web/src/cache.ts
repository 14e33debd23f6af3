import type { Bytes } from "./bytes.js";
import type { AgentDriver } from "./driver.js";
import type { Manifest } from "./manifest.js";
import type { PieceMemory } from "./memory.js";
import type { Profile } from "./profile.js";

/** Keeps the stored pieces and the agent's inventory in step. */
export class PieceCache {
  /** The manifest digest of each title that may have pieces. */
  readonly digestsByTitleId = new Map<number, string>();

  constructor(
    readonly titleId: number,
    private readonly manifest: Manifest,
    private readonly memory: PieceMemory,
    private readonly profile: Profile,
    private readonly driver: AgentDriver,
  ) {}

  containsPiece(titleId: number, piece: number): boolean {
    return this.driver.queryAgent((agent) => agent.containsPiece(titleId, piece)) ?? false;
  }

  /** Stores a piece of the open title, if `bytes` match the manifest. */
  async addPiece(piece: number, bytes: Bytes): Promise<{ isVerified: boolean; isStored: boolean }> {
    if (!(await this.manifest.matchesPiece(piece, bytes))) {
      return { isVerified: false, isStored: false };
    }
    this.memory.addPiece(piece, bytes);
    const hash = this.manifest.getPieceHash(piece);
    const isStored = await this.profile.storePiece(this.titleId, piece, bytes, hash);
    this.driver.callAgent((agent) => agent.setStorageFailing(!isStored));
    return { isVerified: true, isStored };
  }

  /** Hashes the piece again. One that is gone or damaged is reported as evicted. */
  async readPiece(titleId: number, piece: number): Promise<Bytes | undefined> {
    const hash = titleId === this.titleId ? this.manifest.getPieceHash(piece) : undefined;
    const bytes = await this.profile.readPiece(titleId, piece, hash);
    if (!bytes) {
      this.driver.callAgent((agent) => agent.removePiece(titleId, piece));
      this.profile.deletePiece(titleId, piece);
    }
    return bytes;
  }
}
