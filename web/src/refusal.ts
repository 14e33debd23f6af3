import { createWithdrawalError, type SowatchError } from "./errors.js";
import type { Grant } from "./grant.js";
import type { Settings } from "./options.js";
import { accessWebStorage } from "./web-storage.js";

/**
 * The latest refusal. It lasts until an account service that can know better grants the title, so
 * that no outage bypasses it. A withdrawal also outlasts the page.
 */
export class Refusal {
  error: SowatchError | undefined;

  private readonly storageKey: string;

  /** The id of the refused title, if it is known. */
  private titleId: number | undefined;

  constructor({ accountUrl, title }: Settings) {
    this.storageKey = `sowatch withdrawal ${accountUrl} ${title}`;
    const stored = accessWebStorage(() => localStorage.getItem(this.storageKey));
    if (stored) {
      this.error = createWithdrawalError();
      this.titleId = (JSON.parse(stored) as { titleId?: number }).titleId;
    }
  }

  recordError(error: SowatchError, titleId: number | undefined): void {
    this.error = error;
    this.titleId = titleId;
    if (error.status === 410) {
      accessWebStorage(() => localStorage.setItem(this.storageKey, JSON.stringify({ titleId })));
    }
  }

  /** Ends the refusal, or throws it if the grant's service may have missed its cause. */
  applyGrant({ isStale, descriptor: { title } }: Grant): void {
    if (!isStale) {
      accessWebStorage(() => localStorage.removeItem(this.storageKey));
    } else if (this.error && this.error.status !== 401 && (this.titleId ?? title.id) === title.id) {
      throw this.error;
    }
    this.error = undefined;
  }
}
