// One plot, with the streams that have the same unit. Its x values are
// nanoseconds since the start of the view, which a float holds precisely enough.

/** @import {Stream} from "./api.js" */
/** @import {SelectHandler} from "./gestures.js" */
/** @import {Interval} from "./time.js" */
/** @import {Trace} from "./trace.js" */
import { createElement, getThemeColor } from "./dom.js";
import { formatValue } from "./format.js";
import { bindGestures } from "./gestures.js";
import { describeSample, describeView } from "./legend.js";
import { getSpan, listTicks } from "./time.js";
import { createPlotColumns, createPointTrace } from "./trace.js";

const AXIS_FONT = "11px Inter, system-ui, sans-serif";
const RIGHT_PADDING_PIXELS = 24;
const HOVER_PIXELS = 30;
const MIN_SELECTION_PIXELS = 4;
const MIN_MARKER_SPACING_PIXELS = 8;
// In this mode of uPlot.join, a gap extends over the rows that other streams have within it.
const JOIN_EXPANDS_NULLS = 2;
const EMPTY_TRACE = createPointTrace({ times: [], values: [] });

/** @typedef {{stream: Stream, color: string}} Line */

export class Panel {
  /** @type {Interval} */
  #view = { start: 0n, end: 1n };
  /** @type {Trace[]} */
  #traces = [];
  /** @type {ReturnType<typeof createPlotColumns>[]} */
  #columns = [];
  #lines;
  #readouts;
  #plot;
  #resizeObserver;

  /**
   * @param {HTMLElement} parent
   * @param {string} unit
   * @param {Line[]} lines
   * @param {SelectHandler} onSelect
   * @param {(stream: Stream) => void} onRemove
   */
  constructor(parent, unit, lines, onSelect, onRemove) {
    this.#lines = lines;
    this.#readouts = lines.map(() => createElement("span", { className: "readout" }));
    const legends = lines.map(({ stream, color }, index) => {
      const [name, swatch] = [stream.name || stream.id, createElement("span", { className: "swatch" })];
      swatch.style.background = color;
      return createElement("div", { className: "legend" }, swatch, createElement("span", { className: "name", title: name }, name), this.#readouts[index],
        createElement("button", { title: "Remove", ariaLabel: `Remove ${name}`, onclick: () => onRemove(stream) }, "×"));
    });
    const container = createElement("div", { className: "plot" });
    this.element = parent.appendChild(createElement("div", { className: "panel card" }, ...legends, container));
    const getSize = () => ({ width: container.clientWidth, height: container.clientHeight });
    this.#plot = new uPlot({ ...getSize(), ...this.#createOptions(unit, onSelect) }, undefined, container);
    this.#resizeObserver = new ResizeObserver(() => container.clientWidth && this.#plot.setSize(getSize()));
    this.#resizeObserver.observe(container);
    bindGestures(this.#plot.over, onSelect);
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
    this.#traces = this.#lines.map(({ stream }) => traces.get(stream.id) ?? EMPTY_TRACE);
    this.#columns = this.#traces.map((trace) => createPlotColumns(trace, view));
    // The library draws no axes without rows, so one table has the bounds of the view.
    const nullModes = [[], ...this.#columns.map(() => Array(4).fill(JOIN_EXPANDS_NULLS))];
    this.#plot.setData(uPlot.join([[[0, Number(getSpan(view))]], ...this.#columns], nullModes));
    this.#plot.redraw(false, true); // A pan leaves the x scale unchanged, so the library would keep the old time labels.
    this.#updateReadouts();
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
    const line = { points: { show: false }, pxAlign: 0 };
    return {
      padding: [8, RIGHT_PADDING_PIXELS, 0, 0],
      legend: { show: false },
      scales: { x: { time: false, range: () => [0, Number(getSpan(this.#view))] }, y: { range: (_, minimum, maximum) => padValueRange(minimum, maximum) } },
      axes: [
        { ...axis, size: 26, incrs: () => [Number(getSpan(this.#view))], space: 1,
          splits: (plot) => getTicks(plot).map(({ time }) => Number(time - this.#view.start)),
          values: (plot, offsets) => getTicks(plot).map(({ label }, index) => (isLabelCut(plot, offsets[index], label) ? "" : label)) },
        { ...axis, size: 66, space: 28, label: unit, labelSize: 20, labelFont: `600 ${AXIS_FONT}`,
          values: (_, ticks) => (this.#columns.some(([offsets]) => offsets.length) ? formatValueTicks(ticks) : []) },
      ],
      // Each stream has three series: minimum, mean and maximum. The band's outline keeps a short spike visible.
      series: [{}, ...this.#lines.flatMap(({ color }) => {
        const outline = { ...line, width: 0.75, stroke: `${color}66` };
        return [outline, { ...line, width: 1.25, stroke: color }, outline];
      })],
      bands: this.#lines.map(({ color }, index) => ({ series: [3 * index + 3, 3 * index + 1], fill: `${color}47` })),
      cursor: {
        y: false, sync: { key: "explorer", filters: { pub: (type) => type === "mousemove" || type === "mouseleave" } },
        drag: { setScale: false }, bind: { dblclick: () => null },
        hover: { skip: [undefined, null], prox: HOVER_PIXELS }, points: { size: (_, index) => (index % 3 === 2 ? 7 : 0.01), width: 0 },
      },
      hooks: {
        draw: [(plot) => this.#drawMarkers(plot)],
        setCursor: [() => this.#updateReadouts()],
        setSelect: [(plot) => {
          const { left, width } = plot.select;
          plot.setSelect({ left: 0, top: 0, width: 0, height: 0 }, false);
          if (width >= MIN_SELECTION_PIXELS) onSelect(left / plot.over.clientWidth, (left + width) / plot.over.clientWidth);
        }],
      },
    };
  }

  /**
   * Marks points that are far apart, and any line that is too short to see.
   * @param {uPlot} plot
   */
  #drawMarkers(plot) {
    const { ctx: context, bbox: box } = plot;
    context.save();
    this.#columns.forEach(([offsets, minima, means, maxima], lineIndex) => {
      const marksAll = !this.#traces[lineIndex].width && offsets.length * MIN_MARKER_SPACING_PIXELS * uPlot.pxRatio < box.width;
      const radius = (marksAll ? 2.5 : 1.5) * uPlot.pxRatio;
      context.fillStyle = this.#lines[lineIndex].color;
      let lineStart = 0;
      offsets.forEach((offset, row) => {
        const x = plot.valToPos(offset, "x", true);
        if ((means[row - 1] ?? null) === null) lineStart = x;
        const endsShortLine = (means[row + 1] ?? null) === null && x - lineStart < 2 * radius;
        if (means[row] === null || !(marksAll || endsShortLine) || x < box.left || x > box.left + box.width) return;
        const [bottom, y, top] = [minima, means, maxima].map((values) => plot.valToPos(Number(values[row]), "y", true));
        context.fillRect(x - radius / 2, top, radius, bottom - top);
        context.beginPath();
        context.arc(x, y, radius, 0, 2 * Math.PI);
        context.fill();
      });
    });
    context.restore();
  }

  #updateReadouts() {
    if (this.#traces.length === 0) return;
    const left = this.#plot.cursor.left ?? -1;
    const nanosecondsPerPixel = Number(getSpan(this.#view)) / (this.#plot.over.clientWidth || 1);
    this.#traces.forEach((trace, index) => {
      this.#readouts[index].textContent = trace === EMPTY_TRACE ? "" : left < 0 ? describeView(trace, this.#view)
        : describeSample(trace, this.#view.start + BigInt(Math.round(left * nanosecondsPerPixel)), HOVER_PIXELS * nanosecondsPerPixel);
    });
  }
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
