// What the page derives from successive statuses: the progress of takeovers.

/** @import {Takeover} from "./cluster.js" */

/** @type {Map<string, number>} The rangeCount of each takeover in the last status, by journal. */
let rangeCounts = new Map();

/**
 * A status has only the remaining ranges of a takeover, so rangeCount is the largest number that this page has observed.
 * @param {Takeover[]} takeovers
 */
export function trackProgress(takeovers) {
  const tracked = takeovers.map((takeover) => {
    const remainingCount = takeover.unassigned_range_count + takeover.replaying_range_count;
    const rangeCount = Math.max(remainingCount, rangeCounts.get(takeover.journal) ?? 0);
    return { ...takeover, rangeCount, releasedCount: rangeCount - remainingCount };
  });
  rangeCounts = new Map(tracked.map(({ journal, rangeCount }) => [journal, rangeCount]));
  return tracked;
}
