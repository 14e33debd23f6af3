import { LoginError, type AccountClient, type Descriptor } from "./account.js";
import { createView, decodeBase64 } from "./bytes.js";
import { Credential } from "./credential.js";
import { convertError, SowatchError } from "./errors.js";
import type { Profile } from "./profile.js";
import { sleep } from "./timers.js";

const TICK_MS = 250;
const MIN_REQUEST_SPACING_MS = 2_000;
const MAX_RETRY_DELAY_MS = 20_000;
const MAX_PASS_VALIDITY_MS = 3_600_000;
const PASS_EXPIRY_OFFSET = 14;

/** Leases outlast a renewal, so the previous ticket key is accepted for the length of one. */
const PREVIOUS_KEY_VALIDITY_MS = 30_000;

/** The time to get a new peer id, if a revoked subject only has the same hash as this one. */
const REVOCATION_DELAY_MS = 15_000;

/** The monotonic clock may stop while the device sleeps, which shows as a skew. */
const MAX_CLOCK_SKEW_MS = 2_000;

/** After a longer freeze, a withdrawal may be overdue. */
const MAX_TICK_GAP_MS = 20_000;

/**
 * The viewer's right to one title. It renews the credential and the descriptor, and aborts
 * `lifetime` when the right ends, the peer id changes, or the page has been suspended.
 */
export class Grant {
  credential!: Credential;
  descriptor!: Descriptor;
  onRenewed: (() => void) | undefined;

  /** Without a current tracker's reply for this long, the account service is asked. */
  private readonly checkIntervalMs = 30_000 + 10_000 * Math.random();

  private previous: { credential: Credential; expiryMs: number } | undefined;
  private credentialDueMs = 0;
  private credentialExpiryMs = 0;
  private descriptorDueMs = 0;
  private expiryMs = 0;
  private expiryError: SowatchError | undefined;
  private revocationMs = Infinity;
  private checkedMs = 0;
  private nextRequestMs = 0;
  private failureCount = 0;
  private isRenewing = false;
  private tick = readClocks();

  /** The highest record version among stale trackers' withdrawals that nothing has overruled. */
  private withdrawalVersion: number | undefined;

  private constructor(
    private readonly account: AccountClient,
    private readonly profile: Profile,
    private readonly lifetime: AbortController,
  ) {}

  /** With `previous`, the grant is for that descriptor's content, whatever has the name now. */
  static async open(
    account: AccountClient,
    profile: Profile,
    lifetime: AbortController,
    previous: Descriptor | undefined,
  ): Promise<Grant> {
    const grant = new Grant(account, profile, lifetime);
    const requestMs = performance.now();
    const titleId = previous?.title.id;
    const descriptor =
      (await grant.renewCredential(true, titleId)) ??
      (await account.fetchDescriptor(grant.credential.text, titleId)).body;
    if (previous && descriptor.manifest_digest !== previous.manifest_digest) {
      throw new SowatchError("unavailable", `title id ${titleId} now names other content`);
    }
    grant.applyDescriptor(descriptor, requestMs);
    void grant.runRenewals();
    return grant;
  }

  /** Returns the credentials under which a reply or a ticket may have been issued. */
  listCredentials(): Credential[] {
    return this.previous && performance.now() < this.previous.expiryMs
      ? [this.credential, this.previous.credential]
      : [this.credential];
  }

  /** Returns whether the grant still holds. Call it before using the monotonic clock or a byte. */
  checkValidity(): boolean {
    const tick = readClocks();
    const gapMs = tick.monotonicMs - this.tick.monotonicMs;
    const skewMs = Math.abs(tick.wallMs - this.tick.wallMs - gapMs);
    this.tick = tick;
    if (gapMs > MAX_TICK_GAP_MS || skewMs > MAX_CLOCK_SKEW_MS) {
      this.lifetime.abort(new SowatchError("interrupted", "the page has been suspended"));
    } else if (tick.monotonicMs >= this.revocationMs) {
      this.lifetime.abort(new SowatchError("refused", "the user is revoked", 403));
    } else if (tick.monotonicMs >= this.expiryMs) {
      this.lifetime.abort(
        this.expiryError ?? new SowatchError("unavailable", "the access pass has expired"),
      );
    }
    return !this.lifetime.signal.aborted;
  }

  requestDescriptor(): void {
    this.descriptorDueMs = 0;
  }

  requestCredential(): void {
    this.credentialDueMs = 0;
  }

  recordConfirmation(): void {
    this.checkedMs = performance.now();
    this.withdrawalVersion = undefined;
    this.revocationMs = Infinity;
  }

  recordRevocation(): void {
    this.revocationMs = Math.min(this.revocationMs, performance.now() + REVOCATION_DELAY_MS);
    this.requestCredential();
  }

  recordWithdrawal(): void {
    this.lifetime.abort(new SowatchError("refused", "the title is withdrawn", 410));
  }

  /** The withdrawal binds unless a later record or the account service shows its undo. */
  recordStaleWithdrawal(stateVersion: number): void {
    const version = stateVersion || Infinity;
    if (Number(this.descriptor.state_version ?? 0) <= version) {
      this.withdrawalVersion = Math.max(this.withdrawalVersion ?? 0, version);
      this.requestDescriptor();
    }
  }

  private async runRenewals(): Promise<void> {
    while (this.checkValidity()) {
      const dueMs = Math.min(
        this.credentialDueMs,
        this.descriptorDueMs,
        this.checkedMs + this.checkIntervalMs,
      );
      if (!this.isRenewing && performance.now() >= Math.max(dueMs, this.nextRequestMs)) {
        this.isRenewing = true;
        void this.renewGrant()
          .catch((error: unknown) => this.handleFailure(convertError(error)))
          .finally(() => (this.isRenewing = false));
      }
      await sleep(TICK_MS);
    }
  }

  private async renewGrant(): Promise<void> {
    const requestMs = performance.now();
    const isCredentialNew = requestMs >= this.credentialDueMs;
    if (isCredentialNew) {
      await this.renewCredential(false);
    }
    let response;
    try {
      response = await this.account.fetchDescriptor(this.credential.text, this.descriptor.title.id);
    } catch (error) {
      // The credential's key may have been removed, so a 401 is a refusal only for a new one.
      if (isCredentialNew || error instanceof LoginError || convertError(error).status !== 401) {
        throw error;
      }
      this.requestCredential();
      return;
    }
    const { body, isStale } = response;
    if (body.manifest_digest !== this.descriptor.manifest_digest) {
      this.lifetime.abort(new SowatchError("interrupted", "the title's id names other content"));
    } else if (isStale && Number(body.state_version ?? 0) <= (this.withdrawalVersion ?? -1)) {
      this.recordWithdrawal();
    } else {
      this.applyDescriptor(body, requestMs);
      this.onRenewed?.();
    }
  }

  private handleFailure(error: SowatchError): void {
    if (error instanceof LoginError) {
      this.expiryError = error;
    } else if (error.code === "refused") {
      this.lifetime.abort(error);
    }
    if (this.withdrawalVersion !== undefined) {
      this.recordWithdrawal();
    }
    const delayMs = Math.min(MAX_RETRY_DELAY_MS, MIN_REQUEST_SPACING_MS * 2 ** ++this.failureCount);
    this.nextRequestMs = performance.now() + delayMs * (0.5 + Math.random() / 2);
  }

  private async renewCredential(
    isFirst: boolean,
    titleId?: number,
  ): Promise<Descriptor | undefined> {
    const requestMs = performance.now();
    const { body } = await this.account.fetchCredential(this.profile.credential, isFirst, titleId);
    this.lifetime.signal.throwIfAborted();
    const credential = new Credential(body.credential);
    this.profile.storeCredential(credential);
    if (!isFirst) {
      if (credential.peerId !== this.credential.peerId) {
        this.lifetime.abort(new SowatchError("interrupted", "the peer id has changed"));
      }
      const expiryMs = performance.now() + PREVIOUS_KEY_VALIDITY_MS;
      this.previous = { credential: this.credential, expiryMs };
    }
    this.credential = credential;
    this.credentialExpiryMs = requestMs + body.validity_seconds * 1_000;
    this.credentialDueMs = requestMs + (body.validity_seconds * 1_000) / 3;
    this.requestDescriptor();
    return body.descriptor;
  }

  /** The pass's expiry is read against the credential's, so the device's date does not matter. */
  private applyDescriptor(descriptor: Descriptor, requestMs: number): void {
    const passExpiry = createView(decodeBase64(descriptor.access_pass)).getUint32(
      PASS_EXPIRY_OFFSET,
    );
    this.descriptor = descriptor;
    this.expiryMs = Math.min(
      this.credentialExpiryMs + (passExpiry - this.credential.expiryEpochSecond) * 1_000,
      requestMs + MAX_PASS_VALIDITY_MS,
    );
    this.descriptorDueMs = (requestMs + this.expiryMs) / 2;
    this.nextRequestMs = requestMs + MIN_REQUEST_SPACING_MS;
    this.checkedMs = requestMs;
    this.failureCount = 0;
    this.expiryError = undefined;
    this.withdrawalVersion = undefined;
  }
}

function readClocks(): { monotonicMs: number; wallMs: number } {
  return { monotonicMs: performance.now(), wallMs: Date.now() };
}
