/**
 * - `refused`: the viewer may not play the title (401, 403 or 410). It is never bypassed.
 * - `corrupt`: the servers and origins do not have the published bytes. It is never bypassed.
 * - `unavailable`: Sowatch cannot run in this browser, or cannot be reached.
 * - `not_found`: the title has no such file.
 * - `interrupted`: the page was hidden or suspended, or `close` was called.
 */
export type ErrorCode = "refused" | "corrupt" | "unavailable" | "not_found" | "interrupted";

export class SowatchError extends Error {
  override readonly name = "SowatchError";

  /** @param status the HTTP status that caused the error, or 0 */
  constructor(
    readonly code: ErrorCode,
    message: string,
    readonly status = 0,
  ) {
    super(message);
  }
}

export function convertError(error: unknown): SowatchError {
  return error instanceof SowatchError ? error : new SowatchError("unavailable", String(error));
}

export function isRefusal(status: number): boolean {
  return status === 401 || status === 403 || status === 410;
}

export function createWithdrawalError(): SowatchError {
  return new SowatchError("refused", "the title is withdrawn", 410);
}
