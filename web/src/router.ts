import type { Viewer } from "./viewer.js";

/** Selects the instance for each request of a player, which may load several titles. */
export class Router {
  /** The latest attachment comes first. */
  viewers: Viewer[] = [];

  /** In a router that several players share, instances with the same URL do not replace each other. */
  constructor(private readonly isShared = false) {}

  addViewer(viewer: Viewer): void {
    const isKept = ({ state, urls }: Viewer) =>
      state !== "closed" && (this.isShared || urls.entryUrl !== viewer.urls.entryUrl);
    this.viewers = [viewer, ...this.viewers.filter((each) => each !== viewer && isKept(each))];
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
