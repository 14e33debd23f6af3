import { LoginError, StaleError } from "./account.js";
import type { AccountClient, AccountResponse, Descriptor } from "./account.js";
import { createView, decodeBase64 } from "./bytes.js";
import { Credential } from "./credential.js";
import { convertError, createWithdrawalError, SowatchError } from "./errors.js";
import type { Profile } from "./profile.js";
import type { TitleStatus } from "./servers.js";
import { sleep } from "./timers.js";

const TICK_MS = 250;
const MIN_REQUEST_SPACING_MS = 2_000;
const MAX_RETRY_DELAY_MS = 20_000;
const MAX_PASS_VALIDITY_MS = 3_600_000;
const PASS_EXPIRY_OFFSET = 14;

/** Expiries are rounded down to seconds, and a server's 403 for an expired pass would be a refusal. */
const EXPIRY_MARGIN_MS = 3_000;

/** Leases outlast a renewal, so the previous ticket key is accepted for the length of one. */
const PREVIOUS_KEY_VALIDITY_MS = 30_000;

/** The time to get a new peer id, if a revoked subject only has the same hash as this one. */
const REVOCATION_DELAY_MS = 15_000;

/** The monotonic clock may stop while the device sleeps, which shows as a skew. */
const MAX_CLOCK_SKEW_MS = 2_000;

/** After a longer freeze, a withdrawal may be overdue. */
const MAX_TICK_GAP_MS = 20_000;

/** A party that does not mark its catalogue as stale knows every withdrawal of this age. */
export const MAX_CATALOGUE_LAG_MS = 11_000;

/** The account service has this long to answer a check before the servers are asked. */
const PROBE_DELAY_MS = 5_000;

/**
 * The viewer's right to one title. It renews the credential and the descriptor, and aborts
 * `lifetime` when the right ends, the peer id changes, or the page has been suspended.
 */
export class Grant {
  credential!: Credential;
  descriptor!: Descriptor;
  onRenewed: (() => void) | undefined;
  probeServers: (() => Promise<TitleStatus[]>) | undefined;

  /** Whether the service that gave `descriptor` may have missed a withdrawal. */
  isStale = false;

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
  private probedMs = performance.now();
  private nextRequestMs = 0;
  private failureCount = 0;
  private isRenewing = false;
  private tick = readClocks();

  /** The highest record version among stale trackers' withdrawals that nothing has overruled. */
  private withdrawalVersion: number | undefined;

  /** The highest record version at which a server has called the title available. */
  private serverVersion = 0;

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
    const first = await grant.renewCredential(true, previous);
    const response = first
      ? { body: first, isStale: false }
      : await account.fetchDescriptor(grant.credential.text, previous);
    if (previous && response.body.manifest_digest !== previous.manifest_digest) {
      throw new SowatchError(
        "unavailable",
        `title id ${previous.title.id} now names other content`,
      );
    }
    grant.applyDescriptor(response, requestMs);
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
    if (tick.monotonicMs >= this.revocationMs) {
      this.lifetime.abort(new SowatchError("refused", "the user is revoked", 403));
    } else if (gapMs > MAX_TICK_GAP_MS || skewMs > MAX_CLOCK_SKEW_MS) {
      this.lifetime.abort(new SowatchError("interrupted", "the page has been suspended"));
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
    this.checkedMs = this.probedMs = performance.now();
    this.withdrawalVersion = undefined;
    this.revocationMs = Infinity;
  }

  recordRevocation(): void {
    this.revocationMs = Math.min(this.revocationMs, performance.now() + REVOCATION_DELAY_MS);
    this.requestCredential();
  }

  recordWithdrawal(): void {
    this.lifetime.abort(createWithdrawalError());
  }

  /** The withdrawal binds unless a later record or the account service shows its undo. */
  recordStaleWithdrawal(stateVersion: number): void {
    const version = stateVersion || Infinity;
    if (!this.isUndone(version)) {
      this.withdrawalVersion = Math.max(this.withdrawalVersion ?? 0, version);
      this.requestDescriptor();
      this.nextRequestMs = Math.min(this.nextRequestMs, performance.now() + MIN_REQUEST_SPACING_MS);
    }
  }

  private isUndone(withdrawalVersion: number): boolean {
    const version = Math.max(Number(this.descriptor.state_version ?? 0), this.serverVersion);
    return version > withdrawalVersion;
  }

  private async runRenewals(): Promise<void> {
    while (this.checkValidity()) {
      const nowMs = performance.now();
      const dueMs = Math.min(
        this.credentialDueMs,
        this.descriptorDueMs,
        this.checkedMs + this.checkIntervalMs,
      );
      if (!this.isRenewing && nowMs >= Math.max(dueMs, this.nextRequestMs)) {
        this.isRenewing = true;
        void this.attemptRenewal().finally(() => (this.isRenewing = false));
      }
      if (nowMs >= this.probedMs + this.checkIntervalMs + PROBE_DELAY_MS) {
        void this.resolveWithdrawal(false);
      }
      await sleep(TICK_MS);
    }
  }

  private async attemptRenewal(): Promise<void> {
    const error = await this.renewGrant().then(() => undefined, convertError);
    if (error && isFinalRefusal(error)) {
      this.lifetime.abort(error);
      return;
    }
    this.failureCount = error ? this.failureCount + 1 : 0;
    if (error) {
      const delayMs = Math.min(MAX_RETRY_DELAY_MS, MIN_REQUEST_SPACING_MS * 2 ** this.failureCount);
      this.nextRequestMs = performance.now() + delayMs * (0.5 + Math.random() / 2);
      this.expiryError = error.code === "refused" ? error : this.expiryError;
    }
    if (error?.status === 410 || this.withdrawalVersion !== undefined) {
      await this.resolveWithdrawal(error?.status === 410);
    }
  }

  private async renewGrant(): Promise<void> {
    const requestMs = performance.now();
    const isCredentialDue = requestMs >= this.credentialDueMs;
    // After a failure, the current credential can still ask whether the title is withdrawn.
    const credentialError = isCredentialDue
      ? await this.renewCredential(false).then(() => undefined, convertError)
      : undefined;
    if (credentialError && isFinalRefusal(credentialError)) {
      throw credentialError;
    }
    this.lifetime.signal.throwIfAborted();
    let response;
    try {
      response = await this.account.fetchDescriptor(this.credential.text, this.descriptor);
    } catch (thrown) {
      const error = convertError(thrown);
      // The credential's key may have been removed, so a 401 is a refusal only for a new one.
      if (error.status === 401 && isFinalRefusal(error) && !isCredentialDue) {
        this.requestCredential();
        return this.renewGrant();
      }
      throw error.status === 403 || error.status === 410 ? error : (credentialError ?? error);
    }
    if (response.body.manifest_digest === this.descriptor.manifest_digest) {
      this.applyDescriptor(response, requestMs);
      this.onRenewed?.();
    } else {
      this.lifetime.abort(new SowatchError("interrupted", "the title's id names other content"));
    }
    if (credentialError) {
      throw credentialError;
    }
  }

  /**
   * Asks the servers, when no current tracker or account service has answered, and stops at any
   * withdrawal without a later version. A stale account service's 410 has no version, so with
   * `isRefusedByAccount` a server must have a current catalogue.
   */
  private async resolveWithdrawal(isRefusedByAccount: boolean): Promise<void> {
    this.probedMs = performance.now();
    const statuses = (await this.probeServers?.()) ?? [];
    const available = statuses.filter((status) => !status.isWithdrawn);
    this.serverVersion = Math.max(this.serverVersion, ...available.map(({ version }) => version));
    const versions = statuses
      .filter((status) => status.isWithdrawn)
      .map(({ version }) => version || Infinity)
      .concat(this.withdrawalVersion ?? []);
    this.withdrawalVersion = undefined;
    if (
      versions.some((version) => !this.isUndone(version)) ||
      (isRefusedByAccount && !available.some(({ ageMs }) => ageMs < MAX_CATALOGUE_LAG_MS))
    ) {
      this.recordWithdrawal();
    }
  }

  private async renewCredential(
    isFirst: boolean,
    opened?: Descriptor,
  ): Promise<Descriptor | undefined> {
    const requestMs = performance.now();
    const { body } = await this.account.fetchCredential(this.profile.credential, isFirst, opened);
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
  private applyDescriptor(response: AccountResponse<Descriptor>, requestMs: number): void {
    const { body: descriptor, isStale } = response;
    const passExpiry = createView(decodeBase64(descriptor.access_pass)).getUint32(
      PASS_EXPIRY_OFFSET,
    );
    this.descriptor = descriptor;
    this.expiryMs =
      Math.min(
        this.credentialExpiryMs + (passExpiry - this.credential.expiryEpochSecond) * 1_000,
        requestMs + MAX_PASS_VALIDITY_MS,
      ) - EXPIRY_MARGIN_MS;
    this.descriptorDueMs = (requestMs + this.expiryMs) / 2;
    this.nextRequestMs = requestMs + MIN_REQUEST_SPACING_MS;
    this.checkedMs = requestMs;
    this.expiryError = undefined;
    this.isStale = isStale;
    if (!isStale) {
      this.probedMs = requestMs;
      this.withdrawalVersion = undefined;
    }
  }
}

/** The other refusals leave the pass in use: the login provider or the service may be cut off. */
function isFinalRefusal(error: SowatchError): boolean {
  return error.code === "refused" && !(error instanceof LoginError || error instanceof StaleError);
}

function readClocks(): { monotonicMs: number; wallMs: number } {
  return { monotonicMs: performance.now(), wallMs: Date.now() };
}
