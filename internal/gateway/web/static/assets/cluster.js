// The cluster view, which presents the reply of /v1/status.

/** @import {Tone} from "./widgets.js" */
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatBytes, formatCompact, formatCount, formatInteger } from "./format.js";
import { trackProgress } from "./progress.js";
import { MILLISECOND, formatTime, roundDown } from "./time.js";
import { createBadge, createMeter, createPlaceholder, createTable, createTile } from "./widgets.js";

/**
 * @typedef {{version: string, commit: string}} Program
 * @typedef {{location?: string} & Program} Server
 * @typedef {{address: string} & Server} Coordinator
 * @typedef {{name: string, address: string, journal: string, group: string, draining: boolean, reachable: boolean, range_count: number, replaying_range_count: number,
 *   points_per_second: number, buffered_bytes: number, unflushed_journal_bytes: number, replayed_bytes: number,
 *   restriction?: string} & Server} NodeStatus
 * @typedef {{node: string, journal: string, state: string, unassigned_range_count: number, replaying_range_count: number, retained_bytes: number,
 *   survivors: Record<string, number>}} Takeover
 * @typedef {{group: string, member: number, address: string, rebuilding: boolean, draining: boolean, reachable: boolean, used_bytes: number,
 *   quota_bytes: number, segment_count: number, missing_record_count: number, abstaining_journal_count: number} & Server} Replica
 * @typedef {{journal: string, writer: string, first_sequence: number, last_sequence: number, segment_count: number, bytes: number, range: number, owner: string}} Pin
 * @typedef {{severity: "warning" | "critical", code: string, message: string, action: string}} Problem
 * @typedef {{name: string, address: string, reachable: boolean, problem: Problem}} DownNode
 * @typedef {{host: string, node: string, state: string, reason: string, level: number, end: number}} Quarantine
 * @typedef {{time: string, kind: string, node: string, cause: string, range_count: number}} ClusterEvent
 * @typedef {{total: number, serving: number, replaying: number, unowned: number, unavailable: number}} RangeCounts
 * @typedef {{ready: boolean, stale: boolean, reported_by: string, ranges: RangeCounts, nodes: NodeStatus[],
 *   down_nodes: DownNode[], takeovers: Takeover[], replicas: Replica[], pins: Pin[], problems: Problem[],
 *   coordinators?: Coordinator[], down_coordinators?: string[], quarantines?: Quarantine[], advisories?: Problem[], events?: ClusterEvent[],
 *   format_version: number, finalization_pending: boolean}} Status
 */

const MAX_MESSAGE_COUNT = 3;

/** @param {Status} status */
const listProblems = (status) => [...status.problems, ...status.down_nodes.map((node) => node.problem)];

/** @type {(status: Status) => [text: string, tone: Tone]} */
export function describeHealth({ ready, stale, ranges, problems, down_nodes: downNodes }) {
  if (stale) return ["Unknown", "critical"];
  if (ranges.serving + ranges.replaying === 0) return ["Outage", "critical"];
  if (problems.some(({ severity }) => severity === "critical")) return ["Degraded", "critical"];
  if (!ready) return ["Recovering", "warning"];
  if (downNodes.length) return [`${formatCount(downNodes.length, "node")} down`, "warning"];
  return problems.length ? [formatCount(problems.length, "warning"), "warning"] : ["Healthy", "ok"];
}

/** @param {Replica} replica */
const getUsage = (replica) => replica.used_bytes / replica.quota_bytes || 0;

/** @type {(usage: number) => Tone} */
const getUsageTone = (usage) => (usage >= 0.9 ? "critical" : usage >= 0.7 ? "warning" : "");

/**
 * @param {Status} status
 * @param {string} staleDetail Describes the age of the last status that was current.
 */
function createSummary(status, staleDetail) {
  const { nodes, down_nodes: downNodes, ranges, replicas } = status;
  const [health, tone] = describeHealth(status);
  const usage = Math.max(0, ...replicas.map(getUsage));
  const reachableCount = nodes.filter((node) => node.reachable).length;
  return createElement("div", { className: "tiles" },
    createTile("State", health, status.stale ? staleDetail : `Reported by ${status.reported_by}`, tone),
    createTile("Nodes", formatInteger(reachableCount),
      `${nodes.length - reachableCount} unreachable, ${status.stale ? "an unknown number" : downNodes.length} down`,
      downNodes.length ? "warning" : ""),
    createTile("Ranges serving", `${formatInteger(ranges.serving)} / ${formatInteger(ranges.total)}`,
      `${formatInteger(ranges.replaying)} replaying, ${formatInteger(ranges.unowned)} without an owner, ` +
      `${formatInteger(ranges.unavailable)} unavailable`),
    createTile("Ingest", formatCompact(nodes.reduce((sum, node) => sum + node.points_per_second, 0)), "points per second"),
    createTile("Journal usage", `${(100 * usage).toFixed(1)}%`, "of the fullest replica's quota", getUsageTone(usage)),
    ...(status.finalization_pending ? [createUpgradeTile(status)] : []));
}

/** @param {Status} status */
function createUpgradeTile(status) {
  return createTile("Format version", String(status.format_version), "A finalization is pending", "warning");
}

/** @param {Problem[]} problems */
function createProblemList(problems) {
  if (problems.length === 0) return createPlaceholder("No problems.");
  return createElement("div", {}, ...Array.from(Map.groupBy(problems, ({ action }) => action).values(), createProblemGroup));
}

/** @param {Problem[]} problems They have the same action. */
function createProblemGroup(problems) {
  const [{ severity, code, action }] = problems;
  const messages = problems.slice(0, MAX_MESSAGE_COUNT).map(({ message }) => message);
  if (problems.length > MAX_MESSAGE_COUNT) messages.push(`and ${problems.length - MAX_MESSAGE_COUNT} more`);
  return createElement("div", { className: "problem", title: code },
    createBadge(severity, severity), createElement("p", {}, messages.join("; ")), createElement("p", { className: "muted" }, action));
}

/** @type {Record<string, Tone>} By kind. Planned events have no tone. */
const EVENT_TONES = { failure: "critical", exclusion: "warning", join: "ok" };

/** @param {Status} status */
function createEventTable({ events = [], stale }) {
  return createTable(events.toReversed(), stale ? "Unknown while the config store does not answer." : "No event has been recorded.", {
    "Time (UTC)": ({ time }) => formatTime(roundDown(BigInt(time), MILLISECOND)),
    "Event": ({ kind }) => createBadge(kind, EVENT_TONES[kind] ?? ""),
    "Server": ({ node }) => node || "several nodes",
    "Cause": ({ cause }) => createElement("span", { className: "cause" }, cause),
  }, {
    "Ranges": (event) => (event.range_count ? formatInteger(event.range_count) : "–"),
  });
}

/** @param {Takeover[]} takeovers */
function createTakeoverTable(takeovers) {
  return createTable(trackProgress(takeovers), "No takeover is in progress.", {
    "Node": (takeover) => takeover.node,
    "Journal": (takeover) => takeover.journal,
    "State": ({ state }) => createBadge(state, state === "handoff" ? "" : "warning"),
    "Ranges released": ({ releasedCount, rangeCount }) =>
      createMeter(rangeCount ? releasedCount / rangeCount : 1, `${releasedCount} / ${rangeCount}`),
    "Replaying on": ({ survivors }) => Object.entries(survivors).map(([name, rangeCount]) => `${name} (${rangeCount})`).join(", "),
  }, {
    "Unassigned": (takeover) => formatInteger(takeover.unassigned_range_count),
    "Retained": (takeover) => formatBytes(takeover.retained_bytes),
  });
}

/**
 * Returns a badge for the first condition that holds.
 * @param {{reachable: boolean, draining: boolean}} server
 * @param {Record<string, boolean>} conditions By name.
 */
function createStateBadge({ reachable, draining }, conditions) {
  if (!reachable) return createBadge("unreachable", "critical");
  const [name] = Object.entries({ draining, ...conditions }).find(([, holds]) => holds) ?? [];
  return name ? createBadge(name, "warning") : createBadge("up", "ok");
}

/**
 * The status of an unreachable server has zeros, which are not measurements.
 * @type {(server: {reachable: boolean}, text: string) => string}
 */
const showIfReachable = ({ reachable }, text) => (reachable ? text : "–");

/** @param {Program} program */
const createVersionLabel = ({ version, commit }) => (version ? createElement("span", { title: `Commit ${commit}` }, version) : "–");

/** @param {Server} server */
const formatLocation = (server) => server.location || "–";

/** @param {NodeStatus | DownNode} node */
function createNodeBadge(node) {
  if ("problem" in node) return node.reachable ? createBadge("joining", "warning") : createBadge("down", "critical");
  if (node.restriction === "standby" && node.reachable && !node.draining && node.range_count === 0) return createBadge("standby", "ok");
  return createStateBadge(node, {
    excluded: node.restriction === "excluded", probation: node.restriction === "probation",
    [`replaying ${node.replaying_range_count}`]: node.replaying_range_count > 0, "no ranges": node.range_count === 0,
  });
}

/**
 * Returns a column that has a value only for a node that has reported.
 * @type {(format: (node: NodeStatus) => string) => (node: NodeStatus | DownNode) => string}
 */
const createReportColumn = (format) => (node) => ("problem" in node ? "–" : showIfReachable(node, format(node)));

/** @param {Status} status */
function createNodeTable({ nodes, down_nodes: downNodes }) {
  const maxRangeCount = Math.max(...nodes.map((node) => node.range_count));
  return createTable([...downNodes, ...nodes], "No node is running.", {
    "Node": (node) => node.name,
    "Address": (node) => node.address,
    "Location": (node) => ("problem" in node ? "–" : formatLocation(node)),
    "Group": (node) => ("problem" in node ? "–" : node.group),
    "Version": (node) => ("problem" in node ? "–" : createVersionLabel(node)),
    "State": createNodeBadge,
    "Ranges": (node) => ("problem" in node ? "–" : createMeter(node.range_count / maxRangeCount, formatInteger(node.range_count))),
  }, {
    "Points/s": createReportColumn((node) => formatInteger(node.points_per_second)),
    "Buffered": createReportColumn((node) => formatBytes(node.buffered_bytes)),
    "Unflushed journal": createReportColumn((node) => formatBytes(node.unflushed_journal_bytes)),
    "Replayed": createReportColumn((node) => formatBytes(node.replayed_bytes)),
  });
}

/** @param {Replica[]} replicas */
function createReplicaTable(replicas) {
  return createTable(replicas, "No replica has registered.", {
    "Replica": (replica) => `${replica.group} / ${replica.member}`,
    "Address": (replica) => replica.address,
    "Location": formatLocation,
    "Version": createVersionLabel,
    "State": (replica) => createStateBadge(replica, { rebuilding: replica.rebuilding, abstaining: replica.abstaining_journal_count > 0 }),
    "Usage": (replica) => createMeter(getUsage(replica),
      showIfReachable(replica, `${formatBytes(replica.used_bytes)} of ${formatBytes(replica.quota_bytes)}`), getUsageTone(getUsage(replica))),
  }, {
    "Segments": (replica) => showIfReachable(replica, formatInteger(replica.segment_count)),
    "Missing records": (replica) => showIfReachable(replica, formatInteger(replica.missing_record_count)),
  });
}

/** @param {Status} status */
function createCoordinatorTable({ coordinators = [], down_coordinators: downAddresses = [] }) {
  const rows = [
    ...downAddresses.map((address) => ({ address, version: "", commit: "" })),
    ...coordinators.filter(({ address }) => !downAddresses.includes(address)),
  ];
  return createTable(rows, "No coordinator is known to run.", {
    "Address": (coordinator) => coordinator.address || "–",
    "Location": formatLocation,
    "Version": createVersionLabel,
    "State": ({ address }) => (downAddresses.includes(address) ? createBadge("down", "critical") : createBadge("up", "ok")),
  }, {});
}

/** @param {Quarantine[]} quarantines */
function createQuarantineTable(quarantines) {
  return createTable(quarantines, "No host is excluded or on probation.", {
    "Host": (quarantine) => quarantine.host,
    "Node": (quarantine) => quarantine.node,
    "Restriction": ({ state }) => createBadge(state, "warning"),
    "Until": ({ end }) => new Date(Number(end) / 1e6).toISOString(),
    "Reason": (quarantine) => quarantine.reason,
  }, {
    "Level": (quarantine) => formatInteger(quarantine.level),
  });
}

/** @param {Pin[]} pins */
function createPinTable(pins) {
  return createTable(pins, "No closed segment is waiting for a flush.", {
    "Written by": (pin) => pin.writer,
    "Journal": (pin) => pin.journal,
    "Records": (pin) => `${formatInteger(pin.first_sequence)} – ${formatInteger(pin.last_sequence)}`,
    "Pinned by range": (pin) => String(pin.range),
    "Its owner": (pin) => pin.owner || "none",
  }, {
    "Segments": (pin) => formatInteger(pin.segment_count),
    "Size": (pin) => formatBytes(pin.bytes),
  });
}

/**
 * Replaces the state while the node that serves the page does not answer.
 * @param {string} detail
 */
export function renderUnknownState(detail) {
  const otherTiles = getElement("summary").querySelectorAll(".tile + .tile");
  const tiles = createElement("div", { className: "tiles outdated" }, createTile("State", "Unknown", detail, "critical"), ...otherTiles);
  getElement("summary").replaceChildren(tiles);
}

/** @type {(status: Status, staleDetail: string) => void} */
export function renderCluster(status, staleDetail) {
  const sections = {
    summary: createSummary(status, staleDetail), problems: createProblemList([...listProblems(status), ...(status.advisories ?? [])]),
    takeovers: createTakeoverTable(status.takeovers), quarantines: createQuarantineTable(status.quarantines ?? []),
    nodes: createNodeTable(status), replicas: createReplicaTable(status.replicas), pins: createPinTable(status.pins),
    coordinators: createCoordinatorTable(status), "cluster-events": createEventTable(status),
  };
  for (const [id, content] of Object.entries(sections)) updateChildren(getElement(id), content);
}
