// The explorer: its state, its controls, and the loading of its plots.

/** @import {Stream} from "./api.js" */
/** @import {State} from "./permalink.js" */
/** @import {Trace} from "./trace.js" */
import { describeError, isRetryable } from "./api.js";
import { createElement, getElement, getInput, setMessage } from "./dom.js";
import { exportView } from "./export.js";
import { findMinimumTime, findNextEvent } from "./locate.js";
import { Panel } from "./panel.js";
import { MAX_STREAM_COUNT, assignColors, createLiveView, decodeState, encodeState } from "./permalink.js";
import { choosePower, fetchPhasors } from "./power.js";
import { describeQuantity } from "./quantities.js";
import { fetchExtent, fetchTimes, fetchTraces, listIds } from "./queries.js";
import { getRefreshDelayMs } from "./refresh.js";
import { StreamSearch } from "./search.js";
import { listAngleDifferences, listSuggestions } from "./suggestions.js";
import { SECOND, createInterval, formatDuration, formatTime, getSpan, parseDuration, parseTime, selectFraction } from "./time.js";
import { countStoredPoints, summarizeTrace } from "./trace.js";

const PRESETS = ["10s", "5m", "1h", "1d", "1y"];
const COLORS = ["#2f6fed", "#e8730c", "#12996b", "#d6336c", "#8b5cf6", "#0e9fb8", "#b08a00", "#7a8699",
  "#e03131", "#66a80f", "#be4bdb", "#a0522d", "#4dabf7", "#f783ac", "#20c997", "#5c5fc4"];
const GESTURE_DELAY_MS = 80;
const LIVE_DELAY_MS = 500;
const RETRY_DELAY_MS = 1000;
const MIN_EVENT_DISTANCE = SECOND;
const SPAN_BEFORE_EVENT = SECOND;
const SPAN_AFTER_EVENT = 4n * SECOND;

/** @param {Stream} stream */
const getUnit = (stream) => stream.tags?.unit ?? "";

/** Ends an action whose reply arrived after the user chose another view. */
class SupersededError extends Error {}

export class Explorer {
  /** @type {State} */
  #state = { streams: [], colorIndexes: new Map(), isSeparated: false, showsFlagged: false, ...createLiveView() };
  /** @type {Map<string, Trace>} By stream ID. They can belong to an earlier view. */
  #traces = new Map();
  /** @type {Panel[]} */
  #panels = [];
  #search = new StreamSearch((stream) => this.#toggleStream(stream));
  #request = new AbortController();
  #timer = 0;
  /** Until the URL's state is applied, nothing may overwrite the URL. */
  #isLocationPending = true;
  /** The URL's fragment at the last update or load. It differs between a navigation and its hashchange event. */
  #knownFragment = "";
  /** Cancels the opening of a link or the search for a view, when the user chooses another view. */
  #viewSearch = new AbortController();
  #pendingActionCount = 0;
  /** The failure of the user's last action. */
  #actionError = "";
  #loadError = "";
  #loadWarning = "";
  /** @type {{streamId: string, time: bigint} | undefined} The event for which the view was chosen. */
  #event;
  /** Explains a view that the page has chosen. */
  #viewReason = "";

  constructor() {
    /** @type {Record<string, () => unknown>} */
    const actions = {
      "live": () => this.#update(this.#state.isLive ? { isLive: false } : createLiveView(getSpan(this.#state.view))),
      "pan-left": () => this.#selectFraction(-0.5, 0.5),
      "pan-right": () => this.#selectFraction(0.5, 1.5),
      "zoom-in": () => this.#zoom(0.25),
      "zoom-out": () => this.#zoom(4),
      "previous-point": () => this.#showNearestPoint("backward"),
      "next-point": () => this.#showNearestPoint("forward"),
      "separate": () => this.#update({ isSeparated: !this.#state.isSeparated }),
      "show-flagged": () => this.#update({ showsFlagged: !this.#state.showsFlagged }),
      "compare-angles": () => this.#addQuantity(listAngleDifferences(this.#state.streams)[0]),
      "copy-link": () => this.#copyLink(),
      "export-button": () => this.#exportView(),
    };
    for (const [id, action] of Object.entries(actions)) getElement(id).onclick = () => this.#runAction(action);
    getElement("presets").append(
      ...PRESETS.map((text) => createElement("button", { title: `Follow the last ${text}`, onclick: () => this.#update(createLiveView(parseDuration(text))) }, text)),
      createElement("button", { id: "show-all", title: "Show all points", onclick: () => this.#runAction(() => this.#showAll(this.#state.streams)) }, "All"));
    for (const id of ["start", "end"]) {
      getElement(id).onfocus = () => this.#state.isLive && this.#update({ isLive: false });
      getElement(id).onchange = () => this.#runAction(() => this.#applyBounds());
    }
    getElement("quantity").onkeydown = ({ key }) => {
      if (key === "Enter") this.#runAction(() => this.#addQuantity(getInput("quantity").value.trim()));
    };
    new ResizeObserver(() => this.#panels.length && this.#scheduleLoad(GESTURE_DELAY_MS)).observe(getElement("explorer"));
    document.addEventListener("visibilitychange", () => {
      if (document.hidden) this.cancelRequests();
      else if (this.#isLocationPending && !getElement("explorer").hidden) this.openLocation();
      else this.#scheduleLoad(0);
    });
    matchMedia("(prefers-color-scheme: dark)").onchange = () => this.#render();
    this.#render();
  }

  /** Shows the state that the URL describes. */
  async openLocation() {
    const fragment = location.hash;
    this.#isLocationPending = true;
    this.cancelRequests();
    const { signal } = this.#viewSearch;
    getElement("explorer").ariaBusy = "true";
    this.#recordLocation(fragment || "#explorer");
    this.#render();
    if (document.hidden) return;
    try {
      const { hasView, problems, ...state } = await decodeState(fragment, this.#state.streams, signal);
      if (signal.aborted || fragment !== location.hash) return;
      this.#update(state, true);
      await this.#runAction(async () => {
        if (!hasView) await this.#revealData();
        this.#showActionError(problems.join(" "));
      });
    } catch (error) {
      if (signal.aborted || fragment !== location.hash) return;
      getElement("explorer").ariaBusy = "false";
      this.#showActionError(describeError(error));
      if (isRetryable(error)) setTimeout(() => fragment === location.hash && this.openLocation(), RETRY_DELAY_MS);
    }
  }

  /** Frees the connections of all queries, which can otherwise wait for a minute. */
  cancelRequests() {
    this.#request.abort();
    this.#cancelViewSearch();
  }

  /** @param {string} fragment The target of the explorer's tab, to which the user returns from other views. */
  #recordLocation(fragment) {
    getElement("explorer-tab").setAttribute("href", fragment);
  }

  #cancelViewSearch() {
    this.#viewSearch.abort();
    this.#viewSearch = new AbortController();
  }

  /**
   * Returns the result of an action's query, and shows the wait for it.
   * @template T
   * @param {Promise<T>} query
   */
  #showWait(query) {
    getElement("explorer").classList.toggle("searching", ++this.#pendingActionCount > 0);
    return query.finally(() => getElement("explorer").classList.toggle("searching", --this.#pendingActionCount > 0));
  }

  /** @param {() => unknown} action */
  async #runAction(action) {
    this.#showActionError("");
    try {
      await action();
    } catch (error) {
      if (!(error instanceof SupersededError)) this.#showActionError(describeError(error));
    }
  }

  /**
   * Returns the result of search, which determines the next view, unless the user has chosen another one meanwhile.
   * @template T
   * @param {(signal: AbortSignal) => Promise<T>} search
   */
  #awaitViewSearch(search) {
    this.#cancelViewSearch();
    const { signal } = this.#viewSearch;
    return this.#showWait(search(signal)).finally(() => {
      if (signal.aborted) throw new SupersededError();
    });
  }

  /** @param {string} message */
  #showActionError(message) {
    this.#actionError = message;
    setMessage("explorer-error", message || this.#loadError);
  }

  /**
   * @param {Partial<State>} change
   * @param {boolean} replacesHistoryEntry
   */
  #update(change, replacesHistoryEntry = false) {
    const describeLayout = () => [this.#state.isSeparated, ...this.#state.colorIndexes].join();
    const previousLayout = describeLayout();
    this.#state = { ...this.#state, ...change };
    this.#state.colorIndexes = assignColors(this.#state.streams, this.#state.colorIndexes);
    if (change.view) {
      this.#event = undefined;
      this.#viewReason = "";
      this.#cancelViewSearch();
    }
    setMessage("export-warning", "");
    this.#actionError = "";
    this.#isLocationPending = false;
    if (!replacesHistoryEntry && encodeState(this.#state) !== location.hash) history.pushState(null, "", encodeState(this.#state));
    this.#knownFragment = location.hash;
    this.#recordLocation(encodeState(this.#state));
    if (describeLayout() !== previousLayout) this.#rebuildPanels();
    this.#scheduleLoad(replacesHistoryEntry ? GESTURE_DELAY_MS : 0);
    this.#render();
  }

  /** @type {import("./gestures.js").SelectHandler} */
  #selectFraction = (from, to, isContinuation) => this.#update({ view: selectFraction(this.#state.view, from, to), isLive: false }, isContinuation);

  /** @param {number} factor */
  #zoom(factor) {
    const view = selectFraction(this.#state.view, (1 - factor) / 2, (1 + factor) / 2);
    this.#update(this.#state.isLive ? createLiveView(getSpan(view)) : { view });
  }

  #applyBounds() {
    const [start, end] = ["start", "end"].map((id) => parseTime(getInput(id).value));
    const { view } = this.#state;
    // A bound that passes the other one moves the whole view.
    const moved = start === view.start ? createInterval(end - getSpan(view), end) : createInterval(start, start + getSpan(view));
    this.#update({ view: start < end ? createInterval(start, end) : moved, isLive: false });
  }

  /** @param {Stream} stream */
  #toggleStream(stream) {
    this.#runAction(async () => {
      const streams = this.#state.streams.filter(({ id }) => id !== stream.id);
      if (streams.length === MAX_STREAM_COUNT) {
        this.#search.setSelection(listIds(streams));
        throw new Error(`The explorer shows at most ${MAX_STREAM_COUNT} streams.`);
      }
      const isFirst = this.#state.streams.length === 0;
      if (streams.length === this.#state.streams.length) streams.push(stream);
      this.#update({ streams });
      if (isFirst) await this.#revealData();
    });
  }

  /** @param {string} expression */
  async #addQuantity(expression) {
    const quantity = await this.#showWait(describeQuantity(expression));
    if (!listIds(this.#state.streams).includes(quantity.id)) this.#toggleStream(quantity);
  }

  /** @param {Stream} stream One of the sensor. */
  async #addPower(stream) {
    const expression = await choosePower(await this.#showWait(fetchPhasors(stream)));
    if (expression) await this.#addQuantity(expression);
  }

  /** Shows all points if a live view has none, as for streams that were imported or have stopped. */
  async #revealData() {
    const { streams, view, isLive } = this.#state;
    if (!isLive || streams.length === 0) return;
    const times = await this.#awaitViewSearch((signal) => fetchTimes("nearest", streams, { time: view.end, direction: "closest" }, signal));
    const isNear = times.some((time) => time >= view.start && time < view.end + getSpan(view));
    if (times.length === 0 || isNear || !this.#state.isLive) return;
    await this.#showAll(streams, true);
    this.#viewReason = `The live view has no points, so this view shows all. The nearest point is at ${formatTime(times[times.length - 1])}.`;
    this.#render();
  }

  /** @param {Stream[]} streams */
  async #showAll(streams, replacesHistoryEntry = false) {
    const { start: first, end } = await this.#awaitViewSearch((signal) => fetchExtent(streams, signal));
    const last = end - 1n;
    const margin = first === last ? SECOND : (last - first) / 100n + 1n;
    this.#update({ view: createInterval(first - margin, last + margin), isLive: false }, replacesHistoryEntry);
  }

  /**
   * Searches from the start of the view, or continues after the last event if the view still shows that for stream.
   * @param {Stream} stream
   */
  async #showNextEvent(stream) {
    const previous = this.#event;
    const start = previous?.streamId === stream.id ? previous.time + MIN_EVENT_DISTANCE : this.#state.view.start;
    const event = await this.#awaitViewSearch((signal) => findNextEvent(stream, start, signal));
    if (!listIds(this.#state.streams).includes(stream.id)) return;
    this.#update({ view: createInterval(event.time - SPAN_BEFORE_EVENT, event.time + SPAN_AFTER_EVENT), isLive: false });
    this.#event = { time: event.time, streamId: stream.id };
    this.#viewReason = event.description;
    this.#render();
  }

  /** @param {"backward" | "forward"} direction */
  async #showNearestPoint(direction) {
    const { streams, view } = this.#state;
    const isForward = direction === "forward";
    const times = await this.#awaitViewSearch((signal) => fetchTimes("nearest", streams, { time: isForward ? view.end : view.start, direction }, signal));
    const time = times.at(isForward ? 0 : -1);
    if (time === undefined) throw new Error(`There is no ${isForward ? "later" : "earlier"} point.`);
    const start = time - getSpan(view) / 2n;
    this.#update({ view: createInterval(start, start + getSpan(view)), isLive: false });
  }

  #exportView() {
    const pointCount = this.#isViewLoaded() ? this.#countPoints() : undefined;
    this.#scheduleLoad(0); // The file has the present points, and so must the plot.
    return exportView(this.#state, pointCount);
  }

  /** Copies a link to the current interval, even of a live view. */
  async #copyLink() {
    const link = this.#isLocationPending ? location.href : new URL(encodeState({ ...this.#state, isLive: false }), location.href).href;
    if (!window.isSecureContext) return prompt("The link to this view:", link);
    await navigator.clipboard.writeText(link);
    getElement("copy-link").textContent = "Copied";
    return setTimeout(() => (getElement("copy-link").textContent = "Copy link"), 1500);
  }

  #rebuildPanels() {
    const { streams, colorIndexes, isSeparated } = this.#state;
    const ids = listIds(streams);
    this.#search.setSelection(ids);
    this.#traces = new Map([...this.#traces].filter(([id]) => ids.includes(id)));
    const lines = streams.map((stream) => ({ stream, color: COLORS[colorIndexes.get(stream.id) ?? 0] }));
    getElement("compare-angles").hidden = listAngleDifferences(streams).length === 0;
    getElement("quantities").replaceChildren(...listSuggestions(streams).map((value) => createElement("option", { value })));
    for (const panel of this.#panels) panel.destroy();
    const groups = Map.groupBy(lines, ({ stream }) => (isSeparated ? stream.id : getUnit(stream)));
    this.#panels = Array.from(groups.values(), (lines) =>
      new Panel(getElement("panels"), getUnit(lines[0].stream), lines, this.#selectFraction, {
        onShowData: (stream) => this.#runAction(() => this.#showAll([stream])),
        onShowEvent: (stream) => this.#runAction(() => this.#showNextEvent(stream)),
        onAddPower: (stream) => this.#runAction(() => this.#addPower(stream)),
        onRemove: (stream) => this.#toggleStream(stream),
      }));
  }

  /** @param {number} delayMs */
  #scheduleLoad(delayMs) {
    if (this.#isLocationPending) return;
    this.#request.abort();
    clearTimeout(this.#timer);
    getElement("explorer").ariaBusy = "true";
    this.#timer = setTimeout(() => this.#load(), delayMs);
  }

  async #load() {
    const element = getElement("explorer");
    if (element.hidden || document.hidden || this.#isLocationPending || location.hash !== this.#knownFragment) return;
    // Browsers limit the rate of history changes, so a gesture makes them only here.
    const fragment = encodeState(this.#state);
    if (fragment !== location.hash) history.replaceState(null, "", fragment);
    this.#knownFragment = location.hash;

    const { signal } = (this.#request = new AbortController());
    const { streams, isLive, showsFlagged } = this.#state;
    const { view } = isLive ? createLiveView(getSpan(this.#state.view)) : this.#state;
    const [isRefresh, startMs] = [isLive || this.#isViewLoaded(), performance.now()];
    let delayMs = 0;
    element.ariaBusy = "true";
    try {
      const { traces, warning, failures } = await fetchTraces(streams, view, getElement("panels").clientWidth, showsFlagged, signal);
      this.#traces = traces;
      this.#loadWarning = warning;
      this.#state = { ...this.#state, view };
      this.#loadError = failures.map(describeError).join(" ");
      if (!isRefresh) this.#render(); // In a refresh, the legend would flicker.
      await this.#loadMinimumTimes(signal);
      if (failures.some(isRetryable)) delayMs = RETRY_DELAY_MS;
      else delayMs = isLive ? LIVE_DELAY_MS : getRefreshDelayMs(startMs);
    } catch (error) {
      if (signal.aborted) return;
      this.#traces = new Map(); // An outdated plot would look like an answer.
      this.#loadError = describeError(error);
      delayMs = isRetryable(error) ? RETRY_DELAY_MS : 0;
    }
    element.ariaBusy = "false";
    this.#render();
    if (delayMs) this.#timer = setTimeout(() => this.#load(), delayMs);
  }

  /** @param {AbortSignal} signal */
  async #loadMinimumTimes(signal) {
    await Promise.all(this.#state.streams.map(async (stream) => {
      const trace = this.#traces.get(stream.id);
      if (trace) trace.minimumTime = await findMinimumTime(stream, trace, signal);
    }));
  }

  /** Reports whether each stream has a trace of the current view. */
  #isViewLoaded() {
    const { streams, view } = this.#state;
    return !this.#isLocationPending && streams.every(({ id }) => this.#traces.get(id)?.view === view);
  }

  #countPoints() {
    return [...this.#traces.values()].reduce((sum, trace) => sum + countStoredPoints(trace, this.#state.view), 0);
  }

  #render() {
    const { streams, view, isLive, isSeparated, showsFlagged } = this.#state;
    for (const panel of this.#panels) panel.draw(view, this.#traces);
    setMessage("explorer-error", this.#actionError || this.#loadError);
    setMessage("event-description", this.#viewReason);
    setMessage("plot-warning", this.#loadWarning);
    getElement("show-flagged").ariaPressed = String(showsFlagged);
    getElement("show-flagged").hidden = !showsFlagged && ![...this.#traces.values()].some((trace) => summarizeTrace(trace, view).flaggedCount > 0);
    getElement("live").ariaPressed = String(isLive);
    getElement("separate").ariaPressed = String(isSeparated);
    getElement("export-button").toggleAttribute("disabled", streams.length === 0 || this.#isLocationPending);
    getElement("welcome").hidden = streams.length > 0 || this.#isLocationPending;
    getElement("panels").classList.toggle("superseded", this.#isLocationPending);
    getElement("no-points").hidden = streams.length === 0 || !this.#isViewLoaded() || this.#countPoints() > 0;
    for (const [id, time] of Object.entries(view)) {
      // An unchanged bound keeps the text that the user is typing.
      if (getInput(id).defaultValue !== formatTime(time)) getInput(id).value = getInput(id).defaultValue = formatTime(time);
    }
    const width = [...this.#traces.values()].find((trace) => trace.width)?.width;
    getElement("resolution").textContent = this.#traces.size === 0 ? ""
      : `${formatDuration(getSpan(view))} · ${width ? `mean, minimum and maximum of ${formatDuration(width)} windows` : "single points"}`;
  }
}
