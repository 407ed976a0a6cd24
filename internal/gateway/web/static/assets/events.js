// The list of events in the fleet, and the ranked sensors of one.

/** @import {Parameters} from "./api.js" */
/** @import {Fields, Outcome} from "./fleet.js" */
/** @import {Interval} from "./time.js" */
import { ApiError, describeError, fetchJson } from "./api.js";
import { createElement, getElement, getInput, setMessage, updateChildren } from "./dom.js";
import { FleetView, describeInterval, formatMilliseconds, getChannelName, getSensorName, getSensorPrefix, groupBySensor, resolveSelection } from "./fleet.js";
import { formatCount, formatInteger, formatPercent, formatValue } from "./format.js";
import { MAX_STREAM_COUNT, createExplorerLink } from "./permalink.js";
import { UNIT_PATTERNS } from "./power.js";
import { createLabel } from "./quantities.js";
import { fetchStreams } from "./queries.js";
import { SECOND, formatDuration, getSpan } from "./time.js";
import { renderPagedTable } from "./widgets.js";

/**
 * @typedef {{name: string, first: string, last: string, extreme: number | string, depth: number | string, nominal?: number}} EventStream
 * @typedef {{start: string, end: string, streams: EventStream[]}} GridEvent Its streams are in the order of their depth.
 * @typedef {{selection: Parameters, interval: Interval, base: string}} Search base is the parameter relative_to.
 * @typedef {{deepest: EventStream, first: bigint, last: bigint, streams: EventStream[]}} Sensor
 */

const MAGNITUDE_SUFFIX = ".magnitude";
const LIVE_DELAY_MS = 10_000;
/** @type {Fields} By side. */
const DEFAULT_THRESHOLDS = { below: "0.9", above: "1.1" };

/** @type {FleetView} */
let view;

export function createEventsView() {
  getElement("event-side").onchange = () => {
    const threshold = getInput("event-threshold");
    if (Object.values(DEFAULT_THRESHOLDS).includes(threshold.value)) threshold.value = DEFAULT_THRESHOLDS[getInput("event-side").value] ?? threshold.value;
  };
  view = new FleetView("events", loadEvents, ({ side }) => ({ threshold: DEFAULT_THRESHOLDS[side] }));
  return view;
}

/**
 * Returns the parameter of the threshold. A relative one can be a percentage, and must exclude the normal value.
 * @param {Fields} fields
 */
function parseThreshold({ side, threshold, relative_to: base }) {
  if (!Object.hasOwn(DEFAULT_THRESHOLDS, side)) throw new Error(`The link has side=${side}, expected below or above.`);
  if (!base) return threshold;
  const fraction = threshold.endsWith("%") ? Number(`${threshold.slice(0, -1).trim()}e-2`) : parseFloat(threshold);
  if (side === "below" ? fraction >= 1 : fraction <= 1) {
    const example = Number(DEFAULT_THRESHOLDS[side]);
    throw new Error(`The normal value is ${side} ${formatPercent(fraction)} of itself, so it would be an event. ` +
      `Enter a threshold ${side} 1, such as ${example} or ${formatPercent(example)}, or choose “an absolute value”.`);
  }
  return threshold.endsWith("%") && !Number.isNaN(fraction) ? String(fraction) : threshold;
}

/**
 * Returns a warning if the selection has one unit of voltage, and streams of its prefix have another.
 * @type {(selection: Parameters, signal: AbortSignal) => Promise<string[]>}
 */
async function warnOfOtherUnits({ prefix, tag }, signal) {
  const conditions = [tag].flat().map(String);
  const condition = conditions.find((text) => text.startsWith("unit=") && UNIT_PATTERNS.voltage.test(text.slice("unit=".length)));
  if (!condition) return [];
  const others = conditions.map((text) => (text === condition ? text.replace("=", "!=") : text));
  const { streams } = await fetchStreams({ prefix, tag: others, search: "volt", limit: 200 }, signal);
  const units = new Set(streams.map(({ tags }) => tags?.unit ?? "").filter((unit) => UNIT_PATTERNS.voltage.test(unit)));
  return units.size ? [`The tags do not select the voltages with ${Array.from(units, (unit) => `unit=${unit}`).join(" or ")}.`] : [];
}

/**
 * Explains a result without events.
 * @type {(search: Search, side: string, threshold: string, signal: AbortSignal) => Promise<string>}
 */
async function describeEmptyResult({ selection, interval, base }, side, threshold, signal) {
  const aggregate = await fetchJson("aggregate", { ...selection, ...interval, width: getSpan(interval) }, signal).catch((error) => {
    if (!(error instanceof ApiError && error.code === "invalid")) throw error; // Streams of different units have no aggregate.
  });
  if (aggregate?.times.length === 0) return "No selected stream has a valid sample in this interval.";
  return `No selected stream was ${side} ${base ? `${formatPercent(Number(threshold))} of its ${base} value` : threshold}.`;
}

/**
 * Returns each of events by the value of the URL's parameter event. An interruption and a sag can have the same start.
 * @param {GridEvent[]} events
 */
const indexEvents = (events) => new Map([...Map.groupBy(events, ({ start }) => start).values()].flatMap((group) =>
  group.map((event, index) => [index ? `${event.start}.${index}` : event.start, event])));

/** @type {(fields: Fields, signal: AbortSignal) => Promise<Outcome>} */
async function loadEvents(fields, signal) {
  const threshold = parseThreshold(fields);
  const { selection, streamCount, interval, isLive, selectionWarnings } = await resolveSelection(fields, signal);
  const search = { selection, interval, base: fields.relative_to };
  const [{ events, warningMessages }, unitWarnings] = await Promise.all([
    fetchEvents(search, { [fields.side]: threshold }, signal), warnOfOtherUnits(selection, signal),
  ]);
  const placeholder = events.length ? "" : await describeEmptyResult(search, fields.side, threshold, signal);
  const eventsByKey = indexEvents(events.toReversed());

  // The user can have chosen an event during the query.
  const chosenKey = new URLSearchParams(location.hash.replace(/^[^?]*/, "")).get("event");
  const [newestKey] = eventsByKey.keys();
  const isMissing = chosenKey !== null && !eventsByKey.has(chosenKey);
  renderEvents(search, eventsByKey, chosenKey ?? newestKey, placeholder);
  return {
    summary: `${formatCount(events.length, "event")} in ${formatCount(streamCount, "stream")} ${describeInterval(interval)}`,
    warnings: [...isMissing ? ["The chosen event is not in this result. It can have left the interval."] : [], ...selectionWarnings, ...unitWarnings, ...warningMessages],
    liveDelayMs: isLive ? LIVE_DELAY_MS : undefined,
  };
}

/** @type {(search: Search, threshold: Parameters, signal?: AbortSignal) => Promise<{events: GridEvent[], warningMessages: string[]}>} */
const fetchEvents = ({ selection, interval, base }, threshold, signal) =>
  fetchJson("events", { ...selection, ...interval, ...threshold, relative_to: base || [] }, signal);

/** @type {(search: Search, eventsByKey: Map<string, GridEvent>, selectedKey: string, placeholder: string) => void} */
function renderEvents(search, eventsByKey, selectedKey, placeholder) {
  /** @param {string} key */
  const selectEvent = (key) => {
    view.updateLocation({ event: key, order: getInput("event-order").value });
    setMessage("event-error", "");
    renderEvents(search, eventsByKey, key, placeholder);
  };
  renderPagedTable("event-list", [...eventsByKey], placeholder, {
    "Start (UTC)": ([key, { start }]) => createElement("button",
      { className: "link time", ariaCurrent: String(key === selectedKey), onclick: () => selectEvent(key) }, formatMilliseconds(start)),
    "Deepest at": ([, { streams }]) => createElement("span", { className: "cause" }, getSensorName(streams[0].name)),
  }, {
    "Depth": ([, { streams }]) => formatPercent(Number(streams[0].depth)),
    "Duration": ([, { start, end }]) => formatSpan(BigInt(end) - 1n - BigInt(start)),
    "Streams": ([, { streams }]) => formatInteger(streams.length),
  });
  const selected = eventsByKey.get(selectedKey);
  getElement("event-detail").hidden = !selected;
  getElement("event-order").onchange = () => selectEvent(selectedKey);
  if (selected) renderSensors(search, selected);
}

/** @param {bigint} span */
const formatSpan = (span) => (span > 0n ? formatDuration(span) : "0");

/**
 * Returns the sensors that saw event, from the deepest one or from the first.
 * @param {GridEvent} event
 * @param {string} order
 * @returns {Sensor[]}
 */
function rankSensors(event, order) {
  const sensors = groupBySensor(event.streams).map((streams) => ({
    deepest: streams[0], streams,
    first: streams.map(({ first }) => BigInt(first)).reduce((a, b) => (a < b ? a : b)),
    last: streams.map(({ last }) => BigInt(last)).reduce((a, b) => (a > b ? a : b)),
  }));
  return order === "onset" ? sensors.sort((a, b) => Number(a.first - b.first)) : sensors;
}

/** @type {(search: Search, event: GridEvent) => void} */
function renderSensors(search, event) {
  const sensors = rankSensors(event, getInput("event-order").value);
  const plotted = sensors.slice(0, MAX_STREAM_COUNT).map(({ deepest }) => deepest);
  const ranks = new Map(sensors.map((sensor, index) => [sensor, index + 1]));
  updateChildren(getElement("event-title"), `${formatCount(sensors.length, "sensor")} at ${formatMilliseconds(event.start)}`);
  Object.assign(getElement("event-plot"), { textContent: `Plot the first ${plotted.length}`, onclick: () => plotStreams(event, async () => plotted) });
  renderPagedTable("event-sensors", sensors, "", {
    "Rank": (sensor) => String(ranks.get(sensor)),
    "Sensor": ({ deepest, streams }) => createElement("button",
      { className: "link", title: "Plot its channels", onclick: () => plotStreams(event, () => listChannels(search, streams)) }, getSensorName(deepest.name)),
    "Deepest channel": ({ deepest }) => createElement("span", { className: "cause" }, getChannelName(deepest.name)),
  }, {
    "Depth": ({ deepest }) => formatPercent(Number(deepest.depth)),
    "Extreme": ({ deepest }) => formatValue(Number(deepest.extreme), 5),
    "Onset": ({ first }) => `+${formatSpan(first - BigInt(event.start))}`,
    "First to last": ({ first, last }) => formatSpan(last - first),
  });
}

/**
 * Returns crossed, and then the other channels of their sensor that search selects, each with its nominal value.
 * @type {(search: Search, crossed: EventStream[]) => Promise<EventStream[]>}
 */
async function listChannels(search, crossed) {
  const sensorPrefix = getSensorPrefix(crossed[0].name);
  const prefix = sensorPrefix.startsWith(String(search.selection.prefix)) ? sensorPrefix : search.selection.prefix;
  // Every channel with a valid sample exceeds this threshold.
  const { events } = await fetchEvents({ ...search, selection: { ...search.selection, prefix } }, { above: search.base ? 0.001 : -Number.MAX_VALUE });
  const channels = events.flatMap(({ streams }) => streams).filter(({ name }) => getSensorPrefix(name) === sensorPrefix);
  const byName = Map.groupBy([...crossed, ...channels.sort((a, b) => a.name.localeCompare(b.name))], ({ name }) => name);
  return Array.from(byName.values(), ([first]) => first).slice(0, MAX_STREAM_COUNT);
}

/**
 * Opens the explorer. The streams of a relative search are per unit, so that the plot agrees with their ranking.
 * @param {GridEvent} event
 * @param {() => Promise<EventStream[]>} listStreams
 */
async function plotStreams(event, listStreams) {
  setMessage("event-error", "");
  try {
    const streams = await listStreams();
    // A search calls the magnitude of a rectangular phasor NAME.magnitude, although no stream has that name.
    const stored = new Set((await fetchStreams({ stream: streams.map(({ name }) => name), unknown: "omit" })).streams.map(({ name }) => name));
    const quantity = streams.map(({ name, nominal }) => {
      const value = stored.has(name) ? JSON.stringify(name) : `magnitude(${JSON.stringify(name.slice(0, -MAGNITUDE_SUFFIX.length))})`;
      return createLabel(name) + (nominal ? `per_unit(${value}, ${nominal})` : value);
    });
    if (getElement("events").hidden) return; // The user has chosen another view meanwhile.
    location.hash = createExplorerLink({ quantity }, { start: BigInt(event.start) - SECOND, end: BigInt(event.end) + SECOND });
  } catch (error) {
    setMessage("event-error", describeError(error));
  }
}
