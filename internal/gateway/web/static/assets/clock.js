// The cluster's clock, estimated from the Date headers of its replies.

const DATE_RESOLUTION_MS = 1000;

/** The cluster's time minus the browser's. */
let offsetMs = 0;

export const getClusterTimeMs = () => Date.now() + offsetMs;

/**
 * Makes the smallest correction that agrees with response, so an accurate browser clock gets none.
 * @param {Response} response Its headers have just arrived.
 * @param {number} requestTimeMs The browser's time before the request.
 */
export function synchronizeClock(response, requestTimeMs) {
  const dateMs = Date.parse(response.headers.get("Date") ?? "");
  if (Number.isNaN(dateMs)) return;
  const minOffsetMs = dateMs - Date.now();
  const maxOffsetMs = dateMs + DATE_RESOLUTION_MS - requestTimeMs;
  offsetMs = Math.max(minOffsetMs, Math.min(offsetMs, maxOffsetMs));
}
