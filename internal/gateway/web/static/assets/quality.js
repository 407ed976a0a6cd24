// The sensors whose stored streams have stopped, have gaps or are flagged, worst first.

/** @import {Fields, Outcome} from "./fleet.js" */
/** @import {Interval} from "./time.js" */
/** @import {Tone} from "./widgets.js" */
import { fetchJson } from "./api.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { FleetView, describeInterval, formatMilliseconds, getChannelName, getSensorName, groupBySensor, resolveSelection } from "./fleet.js";
import { formatCount, formatInteger, formatPercent } from "./format.js";
import { MAX_STREAM_COUNT, createExplorerLink } from "./permalink.js";
import { fetchStreams } from "./queries.js";
import { MAX_FRAME_DELAY, SECOND, formatDuration, getNow, getSpan, intersectIntervals } from "./time.js";
import { PAGE_ROW_COUNT, createBadge, createTile, renderPagedTable } from "./widgets.js";

/** @typedef {{name: string, state: string, lost_fraction: number, last: string | null, expected: number, flagged: number, gap_count: number}} Report */

const LIVE_DELAY_MS = 10_000;
// The first bad sample of a stream is located in one of this number of windows.
const SEARCH_WINDOW_COUNT = 300n;
/** @type {Record<string, {label: string, tone: Tone}>} */
const STATES = {
  stopped: { label: "Stopped", tone: "critical" },
  gaps: { label: "Gaps", tone: "warning" },
  flagged: { label: "Flagged", tone: "warning" },
  non_finite: { label: "Not finite", tone: "warning" },
};

export const createQualityView = () => new FleetView("quality", loadQuality);

/** @type {(fields: Fields, signal: AbortSignal) => Promise<Outcome>} */
async function loadQuality(fields, signal) {
  const { selection, streamCount, interval: requested, isLive, selectionWarnings } = await resolveSelection(fields, signal);
  // Every stream lacks the frames of the future, and those that are on their way.
  const interval = intersectIntervals({ start: requested.start, end: getNow() - MAX_FRAME_DELAY }, requested);
  if (getSpan(interval) === 0n) throw new Error(`The start must be over ${formatDuration(MAX_FRAME_DELAY)} ago, because newer frames can be on their way.`);
  /** @type {{streams: Report[], warnings?: {code: string, count?: number}[], warningMessages: string[]}} */
  const reply = await fetchJson("quality", { ...selection, ...interval, rate: fields.rate || [] }, signal);
  const uncheckedCount = reply.warnings?.find(({ code }) => code === "not_evaluated")?.count ?? 0;
  const sensors = groupBySensor(reply.streams);
  const problems = await findFirstProblems(sensors.slice(0, PAGE_ROW_COUNT).map(([worst]) => worst), interval, fields.rate, signal);

  /** @param {Report[]} reports Those of one sensor, the worst first. */
  const createLink = (reports) => {
    const [{ name, last }] = reports;
    // A sensor that stopped before the interval is shown around its last point.
    const hasEnded = last !== null && BigInt(last) < interval.start;
    const start = hasEnded ? BigInt(last) - getSpan(interval) / 2n : interval.start;
    const href = createExplorerLink({ stream: reports.slice(0, MAX_STREAM_COUNT).map((report) => report.name) }, { start, end: start + getSpan(interval) });
    return createElement("a", { className: "link", href }, getSensorName(name));
  };
  /** @type {(format: (report: Report) => string) => (reports: Report[]) => string} A stream without a rate has no counts. */
  const createCountColumn = (format) => ([worst]) => (worst.expected ? format(worst) : "–");

  updateChildren(getElement("quality-tiles"), ...Object.entries(STATES).map(([state, { label, tone }]) => {
    const count = sensors.filter(([worst]) => worst.state === state).length;
    const noun = count === 1 ? "sensor" : "sensors";
    if (state === "stopped" || uncheckedCount === 0) return createTile(label, formatInteger(count), noun, count ? tone : "");
    if (uncheckedCount === streamCount) return createTile(label, "Not checked", "No stream has a rate", "warning");
    return createTile(label, `At least ${formatInteger(count)}`, `${noun}; ${formatCount(uncheckedCount, "stream")} not checked`, "warning");
  }));
  const placeholder = uncheckedCount === 0 ? "No problem was found."
    : `No stream has stopped. Gaps and bad samples were not checked in ${formatCount(uncheckedCount, "stream")} without a rate.`;
  renderPagedTable("quality-list", sensors, placeholder, {
    "Sensor": createLink,
    "State": ([{ state }]) => createBadge(STATES[state].label, STATES[state].tone),
    "Worst channel": ([{ name }]) => getChannelName(name),
    "First problem (UTC)": ([{ name }]) => createProblemLink(name, problems.get(name)),
    "Last point (UTC)": ([{ last }]) => (last === null ? "none" : formatMilliseconds(last)),
  }, {
    "Lost": createCountColumn((worst) => formatPercent(worst.lost_fraction)),
    "Gaps": createCountColumn((worst) => formatInteger(worst.gap_count)),
    "Flagged": createCountColumn((worst) => formatInteger(worst.flagged)),
    "Streams with problems": (reports) => formatInteger(reports.length),
  });
  return {
    summary: `${formatInteger(reply.streams.length)} of ${formatCount(streamCount, "stream")} had a problem ${describeInterval(interval)}` +
      (uncheckedCount ? `, and ${formatInteger(uncheckedCount)} could not be fully checked` : ""),
    warnings: [...selectionWarnings, ...reply.warningMessages], liveDelayMs: isLive ? LIVE_DELAY_MS : undefined,
  };
}

/** @type {(stream: string, problem: Interval | undefined) => HTMLElement | string} */
function createProblemLink(stream, problem) {
  if (!problem) return "";
  const margin = getSpan(problem) + SECOND;
  const href = createExplorerLink({ stream }, { start: problem.start - margin, end: problem.end + margin });
  return createElement("a", { className: "link time", href, title: `Plot the ${formatDuration(getSpan(problem))} from this time` }, formatMilliseconds(problem.start));
}

/**
 * Returns the first gap of each stream with gaps, and the first window with a bad sample of each stream with those, by name.
 * @param {Report[]} reports
 * @param {Interval} interval
 * @param {string} rate If it is empty, each stream has the tag rate.
 * @param {AbortSignal} signal
 */
async function findFirstProblems(reports, interval, rate, signal) {
  /** @type {Map<string, Interval>} */
  const problems = new Map();
  /** @param {string[]} states */
  const listNames = (...states) => reports.filter(({ state }) => states.includes(state)).map(({ name }) => name);
  const [gapNames, badSampleNames] = [listNames("gaps"), listNames("flagged", "non_finite")];
  const streams = gapNames.length ? (await fetchStreams({ stream: gapNames, unknown: "omit" }, signal)).streams : [];
  for (const [commonRate, group] of Map.groupBy(streams, ({ tags }) => rate || (tags?.rate ?? ""))) {
    const parameters = { id: group.map(({ id }) => id), ...interval, rate: commonRate, max_gaps: 1, exclude_status: "none" };
    for (const [index, { gaps: [gap] = [] }] of (await fetchJson("completeness", parameters, signal)).streams.entries()) {
      if (gap) problems.set(group[index].name, { start: BigInt(gap.start), end: BigInt(gap.end) });
    }
  }
  if (badSampleNames.length === 0) return problems;
  /** @type {{streams: import("./trace.js").WindowsReply[]}} */
  const reply = await fetchJson("batch/windows", { stream: badSampleNames, ...interval, max_windows: SEARCH_WINDOW_COUNT, count_flagged: "true", mean: "arithmetic" }, signal);
  reply.streams.forEach(({ times, width, flagged, non_finite: nonFinite }, streamIndex) => {
    const time = times.find((_, index) => flagged?.[index] || nonFinite[index]);
    if (time) problems.set(badSampleNames[streamIndex], intersectIntervals({ start: BigInt(time), end: BigInt(time) + BigInt(width) }, interval));
  });
  return problems;
}
