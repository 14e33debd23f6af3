/** Returns undefined if `localStorage` or `sessionStorage` is blocked or full. */
export function accessWebStorage<T>(operation: () => T): T | undefined {
  try {
    return operation();
  } catch {
    return undefined;
  }
}
