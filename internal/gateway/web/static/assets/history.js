// What the page derives from successive statuses: the progress of takeovers.

/** @import {NodeStatus, Status, Takeover} from "./cluster.js" */

const FINISHED_RETENTION_MS = 10 * 60_000;
const FINISHED = { state: "finished", unassigned_range_count: 0, replaying_range_count: 0, retained_bytes: 0, survivors: {} };

/** @type {Map<string, NodeStatus>} The nodes of the last status, by journal. */
let previousNodes = new Map();

/**
 * A status has only the remaining ranges of a takeover, so rangeCount is the
 * largest number that this page has observed.
 * @type {Map<string, Takeover & {rangeCount: number, timeMs: number}>} By journal.
 */
const takeovers = new Map();

/** @param {Takeover} takeover */
export const countRemaining = (takeover) => takeover.unassigned_range_count + takeover.replaying_range_count;

/** Returns the takeovers in progress and the recent ones, newest first. */
export const listTakeovers = () => [...takeovers.values()].reverse();

/** @param {Status} status */
export function recordStatus(status) {
  const timeMs = performance.now();
  const nodes = new Map(status.nodes.map((node) => [node.journal, node]));
  for (const [journal, takeover] of takeovers) {
    Object.assign(takeover, FINISHED);
    if (timeMs - takeover.timeMs > FINISHED_RETENTION_MS) takeovers.delete(journal);
  }
  // A takeover can start and finish between two statuses.
  for (const [journal, node] of previousNodes) {
    const rangeCount = Math.max(node.range_count, takeovers.get(journal)?.rangeCount ?? 0);
    if (!nodes.has(journal)) takeovers.set(journal, { ...FINISHED, node: node.name, journal, rangeCount, timeMs });
  }
  for (const takeover of status.takeovers) {
    const rangeCount = Math.max(countRemaining(takeover), takeovers.get(takeover.journal)?.rangeCount ?? 0);
    takeovers.set(takeover.journal, { ...takeover, rangeCount, timeMs });
  }
  previousNodes = nodes;
}
