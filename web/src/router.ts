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

  /** Returns the instance whose `url` is `text`, unless it has left the player to itself. */
  findEntryViewer(text: string | null | undefined): Viewer | undefined {
    return this.viewers.find((viewer) => text && viewer.claimEntryUrl(text));
  }

  /**
   * Returns undefined if the player is to load `url` by itself. Titles can have equal URLs, so the
   * instance of `sourceUrl`, which the player is loading, comes first. An instance that does not
   * know its title's files yet gets the unclaimed URLs that `mayClaim` accepts, unless the player
   * is loading a source outside the directory of its `url`.
   */
  findViewer(
    url: string,
    sourceUrl: string | null | undefined,
    mayClaim: (viewer: Viewer) => boolean,
  ): Viewer | undefined {
    const owner = this.findEntryViewer(url) ?? this.findEntryViewer(sourceUrl);
    const viewers = owner && owner.claimUrl(url) !== false ? [owner] : this.viewers;
    const claims = viewers.map((viewer) => viewer.claimUrl(url));
    const isCandidate = (viewer: Viewer) =>
      (owner ? viewer === owner : viewer.urls.isInEntryDirectory(sourceUrl ?? url)) &&
      mayClaim(viewer);
    return (
      viewers[claims.indexOf(true)] ??
      viewers.find((viewer, index) => claims[index] === undefined && isCandidate(viewer))
    );
  }
}
