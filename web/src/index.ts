import type Hls from "hls.js";
import type { Diagnostics, Events, State, Statistics } from "./events.js";
import { attachHls } from "./hls.js";
import { checkSharingMode, resolveOptions, type Options, type SharingMode } from "./options.js";
import { attachShaka } from "./shaka.js";
import type { ShakaLibrary, ShakaPlayer } from "./shaka-types.js";
import { Viewer } from "./viewer.js";

export { SowatchError, type ErrorCode } from "./errors.js";
export type { Diagnostics, Events, PieceRecord, SourceKind, State, Statistics } from "./events.js";
export type { Options, SharingMode } from "./options.js";

/** Plays one title with the help of peers, and serves them the cache. */
export class Sowatch {
  private readonly viewer: Viewer;

  /** Starts to open the title. Throws if an option is invalid. */
  constructor(options: Options) {
    this.viewer = new Viewer(resolveOptions(options));
  }

  /** The URL for the player: the option `url`, or else a placeholder for this instance. */
  get url(): string {
    return this.viewer.urls.entryUrl;
  }

  get state(): State {
    return this.viewer.state;
  }

  /**
   * Call it before `hls.loadSource`. Destroying `hls` closes this instance. For the next title,
   * attach another instance to the same player.
   */
  attachHls(hls: Hls): void {
    attachHls(this.viewer, hls);
  }

  /**
   * Call it before `player.load`, and `close` when the player has finished with the title. For the
   * next title, attach another instance to the same player.
   */
  attachShaka(player: ShakaPlayer, shaka: ShakaLibrary): void {
    attachShaka(this.viewer, player, shaka);
  }

  getStatistics(): Statistics {
    return { ...this.viewer.recorder.statistics };
  }

  /** Returns undefined unless the title is open. */
  getDiagnostics(): Diagnostics | undefined {
    return this.viewer.getDiagnostics();
  }

  /** Returns a function that removes the listener. */
  on<Type extends keyof Events>(type: Type, listener: (event: Events[Type]) => void): () => void {
    return this.viewer.recorder.addListener(type, listener);
  }

  /** Any mode but `full` also ends the running uploads. */
  setSharing(mode: SharingMode): void {
    checkSharingMode(mode);
    this.viewer.setSharing(mode);
  }

  /**
   * Leaves the swarm, and the player to its own loaders unless the title is refused. The cache stays
   * for the next page.
   */
  close(): void {
    this.viewer.close();
  }
}
