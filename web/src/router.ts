import type { Viewer } from "./viewer.js";

/** Selects the instance for each request of a player, which may load several titles. */
export class Router {
  /** The latest attachment comes first. */
  viewers: Viewer[] = [];

  /** `viewer` replaces an earlier instance with the same URL. */
  addViewer(viewer: Viewer): void {
    const isKept = (earlier: Viewer) =>
      earlier.state !== "closed" && earlier.urls.entryUrl !== viewer.urls.entryUrl;
    this.viewers = [viewer, ...this.viewers.filter(isKept)];
  }

  /**
   * Returns undefined if the player is to load `url` by itself. An instance that does not know its
   * title's files yet gets the unclaimed URLs that `mayClaim` accepts.
   */
  findViewer(url: string, mayClaim: (viewer: Viewer) => boolean): Viewer | undefined {
    const claims = this.viewers.map((viewer) => viewer.claimUrl(url));
    return (
      this.viewers[claims.indexOf(true)] ??
      this.viewers.find((viewer, index) => claims[index] === undefined && mayClaim(viewer))
    );
  }
}
