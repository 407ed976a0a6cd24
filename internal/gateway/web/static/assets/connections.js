// The limit of concurrent queries. A browser opens six connections to a server for all of its tabs together,
// and a query can wait for a minute in an outage. The tabs therefore share a limit, which leaves connections for the status.
// They publish their counts in localStorage, because Web Locks are unavailable over plain HTTP.

const MAX_QUERY_COUNT = 4;
const KEY_PREFIX = "phasordb-queries-";
const RENEWAL_INTERVAL_MS = 1000;
// The count of a tab that has crashed expires after this time.
const LEASE_MS = 20_000;

const ownKey = KEY_PREFIX + crypto.getRandomValues(new Uint32Array(2)).join("-");
let queryCount = 0;
let isUnloaded = false;
/** @type {Set<() => void>} In the order of their arrival. */
const waitingQueries = new Set();

function countQueriesOfOtherTabs() {
  let total = 0;
  for (const key of Object.keys(localStorage).filter((key) => key.startsWith(KEY_PREFIX) && key !== ownKey)) {
    const [count, timeMs] = (localStorage.getItem(key) ?? "").split(" ").map(Number);
    if (Math.abs(Date.now() - timeMs) < LEASE_MS) total += count;
    else localStorage.removeItem(key);
  }
  return total;
}

/** Starts as many waiting queries as the limit permits, and publishes the count of this tab. */
function startWaitingQueries() {
  if (isUnloaded) return;
  const maxCount = MAX_QUERY_COUNT - countQueriesOfOtherTabs();
  for (const start of waitingQueries) {
    if (queryCount >= maxCount) break;
    waitingQueries.delete(start);
    queryCount++;
    start();
  }
  if (queryCount > 0) localStorage.setItem(ownKey, `${queryCount} ${Date.now()}`);
  else localStorage.removeItem(ownKey);
}

/**
 * Runs send when fewer than MAX_QUERY_COUNT queries are in progress.
 * @template T
 * @param {() => Promise<T>} send
 * @param {AbortSignal} [signal] Cancels the wait.
 */
export async function runQuery(send, signal) {
  signal?.throwIfAborted();
  await new Promise((resolve, reject) => {
    const start = () => resolve(undefined);
    waitingQueries.add(start);
    signal?.addEventListener("abort", () => waitingQueries.delete(start) && reject(signal.reason));
    startWaitingQueries();
  });
  try {
    return await send();
  } finally {
    queryCount--;
    startWaitingQueries();
  }
}

setInterval(startWaitingQueries, RENEWAL_INTERVAL_MS);
window.addEventListener("storage", () => waitingQueries.size > 0 && startWaitingQueries());
window.addEventListener("pageshow", () => (isUnloaded = false));
window.addEventListener("pagehide", () => {
  isUnloaded = true;
  localStorage.removeItem(ownKey);
});
