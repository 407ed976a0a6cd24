// One plot, with streams that have the same unit. Its x values are
// nanoseconds since the start of the view, which a float holds precisely enough.

/** @import {Stream} from "./api.js" */
/** @import {SelectHandler} from "./gestures.js" */
/** @import {Interval} from "./time.js" */
/** @import {Sample, Trace} from "./trace.js" */
import { clampValue, drawTraces, projectSample } from "./canvas.js";
import { createElement, getThemeColor, updateChildren } from "./dom.js";
import { formatValue } from "./format.js";
import { bindGestures } from "./gestures.js";
import { describeSample, describeView } from "./legend.js";
import { isVoltageOrCurrent } from "./power.js";
import { isQuantity } from "./quantities.js";
import { getSpan, listTicks } from "./time.js";
import { findHoveredSample, summarizeTrace } from "./trace.js";

const AXIS_FONT = "11px Inter, system-ui, sans-serif";
const RIGHT_PADDING_PIXELS = 24;
const MIN_SELECTION_PIXELS = 4;

/** @typedef {{stream: Stream, color: string}} Line */
/** @typedef {Record<"onShowData" | "onShowEvent" | "onAddPower" | "onRemove", (stream: Stream) => void>} LegendHandlers */

export class Panel {
  /** @type {Interval} */
  #view = { start: 0n, end: 1n };
  /** @type {Map<string, Trace>} By stream ID. */
  #traces = new Map();
  #lines;
  #readouts;
  #hoverMarkers;
  #plot;
  #resizeObserver;

  /**
   * @param {HTMLElement} parent
   * @param {string} unit
   * @param {Line[]} lines
   * @param {SelectHandler} onSelect
   * @param {LegendHandlers} [handlers] Without them, the legends have no buttons.
   */
  constructor(parent, unit, lines, onSelect, handlers) {
    this.#lines = lines;
    this.#readouts = lines.map(() => createElement("span", { className: "readout" }));
    const legends = lines.map((line, index) => createLegend(line, this.#readouts[index], handlers));
    const container = createElement("div", { className: "plot" });
    this.element = parent.appendChild(createElement("div", { className: "panel card" }, createElement("div", { className: "legends" }, ...legends), container));
    const getSize = () => ({ width: container.clientWidth, height: container.clientHeight });
    this.#hoverMarkers = lines.map(({ color }) => {
      const marker = createElement("div", { className: "hover-marker", hidden: true });
      marker.style.background = color;
      return marker;
    });
    this.#plot = new uPlot({ ...getSize(), ...this.#createOptions(unit, onSelect) }, undefined, container);
    this.#plot.over.append(...this.#hoverMarkers);
    this.#resizeObserver = new ResizeObserver(() => container.clientWidth && this.#plot.setSize(getSize()));
    this.#resizeObserver.observe(container);
    bindGestures(this.#plot.over, parent, onSelect);
  }

  destroy() {
    this.#resizeObserver.disconnect();
    this.#plot.destroy();
    this.element.remove();
  }

  /**
   * @param {Interval} view
   * @param {Map<string, Trace>} traces By stream ID.
   */
  draw(view, traces) {
    this.#view = view;
    this.#traces = traces;
    const summaries = this.#listLoadedLines().map(({ trace }) => summarizeTrace(trace, view));
    const minimum = Math.min(...summaries.map((summary) => summary.minimum));
    const maximum = Math.max(...summaries.map((summary) => summary.maximum));
    // The library draws only the axes, so its data is the bounds of both.
    const valueBounds = minimum <= maximum ? [minimum, maximum].map(clampValue) : [null, null];
    this.#plot.setData([[0, Number(getSpan(view))], valueBounds]);
    this.#plot.redraw(false, true); // A pan leaves the x scale unchanged, so the library would keep the old time labels.
  }

  #listLoadedLines() {
    return this.#lines.flatMap(({ stream, color }) => {
      const trace = this.#traces.get(stream.id);
      return trace ? [{ trace, color }] : [];
    });
  }

  /**
   * @param {string} unit
   * @param {SelectHandler} onSelect
   * @returns {Omit<uPlot.Options, "width" | "height">}
   */
  #createOptions(unit, onSelect) {
    const axis = { font: AXIS_FONT, stroke: () => getThemeColor("--muted"), ticks: { show: false }, grid: { width: 1, stroke: () => getThemeColor("--grid") } };
    /** @param {uPlot} plot */
    const getTicks = (plot) => listTicks(this.#view, plot.bbox.width / uPlot.pxRatio);
    return {
      padding: [8, RIGHT_PADDING_PIXELS, 0, 0],
      legend: { show: false },
      scales: { x: { time: false, range: () => [0, Number(getSpan(this.#view))] }, y: { range: (_, minimum, maximum) => padValueRange(minimum, maximum) } },
      axes: [
        { ...axis, size: 26, incrs: () => [Number(getSpan(this.#view))], space: 1,
          splits: (plot) => getTicks(plot).map(({ time }) => Number(time - this.#view.start)),
          values: (plot, offsets) => getTicks(plot).map(({ label }, index) => (isLabelCut(plot, offsets[index], label) ? "" : label)) },
        { ...axis, size: 66, space: 28, label: unit, labelSize: 20, labelFont: `600 ${AXIS_FONT}`,
          values: (plot, ticks) => (Number.isFinite(plot.data[1]?.[0]) ? formatValueTicks(ticks) : []) },
      ],
      series: [{}, { paths: () => null, points: { show: false } }],
      cursor: {
        y: false, sync: { key: "explorer", filters: { pub: (type) => type === "mousemove" || type === "mouseleave" } },
        drag: { setScale: false }, bind: { dblclick: () => null }, points: { show: false },
      },
      hooks: {
        draw: [(plot) => drawTraces(plot, this.#view, this.#listLoadedLines()), () => this.#updateReadouts()],
        setCursor: [() => this.#updateReadouts()],
        setSelect: [(plot) => {
          const { left, width } = plot.select;
          plot.setSelect({ left: 0, top: 0, width: 0, height: 0 }, false);
          if (width >= MIN_SELECTION_PIXELS) onSelect(left / plot.over.clientWidth, (left + width) / plot.over.clientWidth);
        }],
      },
    };
  }

  #updateReadouts() {
    const { left = -1, top = 0 } = this.#plot.cursor;
    const isHovering = left >= 0;
    const nanosecondsPerPixel = Number(getSpan(this.#view)) / (this.#plot.over.clientWidth || 1);
    const time = this.#view.start + BigInt(Math.round(left * nanosecondsPerPixel));
    const pointer = { time, value: this.#plot.posToVal(top, "y") };
    this.#lines.forEach(({ stream }, index) => {
      const trace = this.#traces.get(stream.id);
      const sample = trace && isHovering ? findHoveredSample(trace, this.#view, pointer, nanosecondsPerPixel) : undefined;
      this.#moveHoverMarker(this.#hoverMarkers[index], sample);
      const text = trace && (isHovering ? describeSample(trace, sample) : describeView(trace, this.#view));
      updateChildren(this.#readouts[index], text ?? "");
    });
  }

  /**
   * @param {HTMLElement} marker
   * @param {Sample | undefined} sample
   */
  #moveHoverMarker(marker, sample) {
    marker.hidden = !Number.isFinite(sample?.mean);
    if (!sample) return;
    const { x, middle } = projectSample(this.#plot, this.#view, sample);
    marker.style.translate = `${x}px ${middle}px`;
  }
}

/**
 * @param {Line} line
 * @param {HTMLElement} readout
 * @param {LegendHandlers} [handlers]
 */
function createLegend({ stream, color }, readout, handlers) {
  const swatch = createElement("span", { className: "swatch" });
  swatch.style.background = color;
  const buttons = createElement("span", {}, ...(handlers ? createLegendButtons(stream, handlers) : []));
  return createElement("div", { className: "legend" }, swatch, createElement("span", { className: "name" }, stream.name || stream.id), buttons, readout);
}

/** @type {(stream: Stream, handlers: LegendHandlers) => HTMLElement[]} */
function createLegendButtons(stream, { onShowData, onShowEvent, onAddPower, onRemove }) {
  const name = stream.name || stream.id;
  /** @type {(className: string, text: string, title: string, handler: (stream: Stream) => void) => HTMLElement} */
  const createButton = (className, text, title, handler) =>
    createElement("button", { className, title, ariaLabel: `${title}: ${name}`, onclick: () => handler(stream) }, text);
  const eventButton = createButton("show-event", "Next event", "Show the next event", onShowEvent);
  eventButton.hidden = isQuantity(stream); // It has no summaries, so a search would read every point.
  const powerButton = createButton("add-power", "Power", "Plot the power of the sensor", onAddPower);
  powerButton.hidden = isQuantity(stream) || !isVoltageOrCurrent(stream);
  return [powerButton, createButton("show-data", "All data", "Show all data", onShowData), eventButton, createButton("remove", "×", "Remove", onRemove)];
}

/** @type {(plot: uPlot, offset: number, label: string) => boolean} */
const isLabelCut = (plot, offset, label) => plot.valToPos(offset, "x") + 3.5 * label.length > plot.bbox.width / uPlot.pxRatio + RIGHT_PADDING_PIXELS;

/**
 * @param {number | null} minimum
 * @param {number | null} maximum
 * @returns {[number, number]}
 */
function padValueRange(minimum, maximum) {
  if (minimum === null || maximum === null) return [0, 1];
  const magnitude = Math.max(Math.abs(minimum), Math.abs(maximum));
  const padding = minimum === maximum ? magnitude / 100 || 1 : Math.max((maximum - minimum) / 12, magnitude * 1e-12);
  return [minimum - Math.max(padding, 1e-24), maximum + Math.max(padding, 1e-24)];
}

/**
 * Gives all labels the same number of decimals.
 * @param {number[]} ticks
 */
function formatValueTicks(ticks) {
  const labels = ticks.map((tick) => formatValue(tick, 14));
  const decimalCount = Math.max(0, ...labels.map((label) => label.split(".")[1]?.length ?? 0));
  return labels.some((label) => label.includes("e")) ? labels : ticks.map((tick) => tick.toFixed(decimalCount));
}
