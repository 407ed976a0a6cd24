// The delay after which a view repeats its query. Points can be added, overwritten and deleted at any time, so every view does.

const FIXED_DELAY_MS = 5000;
// A view waits at least these multiples of the duration of its query, which bounds the load of an open tab.
const LIVE_DELAY_FACTOR = 4;
const FIXED_DELAY_FACTOR = 20;

/**
 * @param {number} startMs The value of performance.now() before the query.
 * @param {number} [liveDelayMs] The least delay of a view that follows the clock.
 */
export function getRefreshDelayMs(startMs, liveDelayMs) {
  const durationMs = performance.now() - startMs;
  return liveDelayMs ? Math.max(liveDelayMs, LIVE_DELAY_FACTOR * durationMs) : Math.max(FIXED_DELAY_MS, FIXED_DELAY_FACTOR * durationMs);
}
