// Draws traces on the canvas of a plot. uPlot's own series cannot: they clip a line
// at its gaps, which erases a run of samples that is narrower than a pixel.

/** @import {Interval} from "./time.js" */
/** @import {Sample, Trace} from "./trace.js" */
import { getThemeColor } from "./dom.js";
import { areOverlapping, getCenter, selectSamples, splitAtGaps } from "./trace.js";

const LINE_WIDTH_PIXELS = 1.25;
const OUTLINE_WIDTH_PIXELS = 1;
const BAND_OPACITY = 0.25;
const OUTLINE_OPACITY = 0.6;
const SHADE_OPACITY = 0.25;
// A loss below this fraction of the largest one in the view is fainter, so that scattered losses do not hide a long gap.
const MINOR_LOSS_FRACTION = 0.1;
const MINOR_LOSS_OPACITY = 0.06;
const MIN_SHADE_WIDTH_PIXELS = 2;
const POINT_RADIUS_PIXELS = 2.5;
const SHORT_RUN_RADIUS_PIXELS = 1.5;
const EXTREME_RADIUS_PIXELS = 1;
const MIN_POINT_SPACING_PIXELS = 8;
// The plotting library cannot label an axis beyond this magnitude.
const MAX_MAGNITUDE = 1e30;

/**
 * A sample in CSS pixels from the top left of the plotting area. top, middle and
 * bottom are the y coordinates of its maximum, mean and minimum.
 * @typedef {{x: number, top: number, middle: number, bottom: number, isInView: boolean}} Vertex
 */

/** @typedef {{color: string, hasWindows: boolean, runs: Vertex[][]}} Shape */

/** @param {number} value */
export const clampValue = (value) => Math.max(-MAX_MAGNITUDE, Math.min(value, MAX_MAGNITUDE));

/** @type {(plot: uPlot, view: Interval, sample: Sample) => Vertex} */
export function projectSample(plot, view, sample) {
  /** @param {number} value */
  const projectValue = (value) => plot.valToPos(clampValue(value), "y");
  return {
    x: plot.valToPos(Number(getCenter(sample) - view.start), "x"),
    top: projectValue(sample.maximum),
    middle: projectValue(sample.mean),
    bottom: projectValue(sample.minimum),
    isInView: areOverlapping(sample, view),
  };
}

/**
 * Draws the flagged and the incomplete intervals, then all bands, then all lines, then all markers, so that no band or line covers an extreme.
 * @param {uPlot} plot
 * @param {Interval} view
 * @param {{trace: Trace, color: string}[]} lines
 */
export function drawTraces(plot, view, lines) {
  const { ctx: context, bbox: box } = plot;
  const width = box.width / uPlot.pxRatio;
  const height = box.height / uPlot.pxRatio;
  const shapes = lines.map(({ trace, color }) => {
    return { color, hasWindows: trace.width > 0n, runs: projectRuns(plot, view, trace, width) };
  });
  // A noisy line fills an area, so it is drawn below the others.
  shapes.sort((first, second) => computeVariation(second) - computeVariation(first));

  context.save();
  context.setTransform(uPlot.pxRatio, 0, 0, uPlot.pxRatio, box.left, box.top);
  // A marker at a bound of the view extends beyond the plotting area.
  context.beginPath();
  context.rect(-POINT_RADIUS_PIXELS, 0, width + 2 * POINT_RADIUS_PIXELS, height);
  context.clip();
  context.lineJoin = "bevel";
  const traces = lines.map(({ trace }) => trace);
  shadeSamples(plot, view, traces, "--muted", MINOR_LOSS_OPACITY, () => ({ missingCount }) => Boolean(missingCount));
  shadeSamples(plot, view, traces, "--muted", SHADE_OPACITY, (trace) => {
    const maxCount = Math.max(1, ...selectSamples(trace, view).map(({ missingCount = 0 }) => missingCount));
    return ({ missingCount = 0 }) => missingCount >= MINOR_LOSS_FRACTION * maxCount;
  });
  shadeSamples(plot, view, traces, "--warning", SHADE_OPACITY, () => ({ flaggedCount }) => flaggedCount > 0);
  for (const shape of shapes) drawBand(context, shape);
  for (const shape of shapes) drawLine(context, shape);
  for (const shape of shapes) drawMarkers(context, shape, width);
  context.restore();
}

/**
 * Shades the samples of each of traces that its filter accepts. Consecutive samples form one area.
 * @type {(plot: uPlot, view: Interval, traces: Trace[], colorName: string, opacity: number, createFilter: (trace: Trace) => (sample: Sample) => boolean) => void}
 */
function shadeSamples(plot, view, traces, colorName, opacity, createFilter) {
  const height = plot.bbox.height / uPlot.pxRatio;
  const context = plot.ctx;
  /** @param {bigint} time */
  const projectTime = (time) => plot.valToPos(Number(time - view.start), "x");
  context.beginPath();
  for (const trace of traces) {
    const { samples, maxDistance } = trace;
    const isShaded = createFilter(trace);
    samples.forEach((sample, index) => {
      if (!isShaded(sample)) return;
      const next = samples[index + 1];
      const isContinued = next && isShaded(next) && Number(next.start - sample.start) <= maxDistance;
      const shaded = { start: sample.start, end: isContinued ? next.end : sample.end };
      if (!areOverlapping(shaded, view)) return;
      const left = projectTime(shaded.start) - MIN_SHADE_WIDTH_PIXELS / 2;
      context.rect(left, 0, projectTime(shaded.end) + MIN_SHADE_WIDTH_PIXELS / 2 - left, height);
    });
  }
  context.fillStyle = getThemeColor(colorName);
  context.globalAlpha = opacity;
  context.fill();
  context.globalAlpha = 1;
}

/**
 * Returns the runs of trace in view. A run of points that continues outside the view gets a vertex at that edge.
 * @type {(plot: uPlot, view: Interval, trace: Trace, width: number) => Vertex[][]}
 */
function projectRuns(plot, view, trace, width) {
  const runs = [];
  for (const samples of splitAtGaps(trace)) {
    const vertices = samples.map((sample) => projectSample(plot, view, sample));
    const first = vertices.findIndex((vertex) => vertex.isInView);
    const last = vertices.findLastIndex((vertex) => vertex.isInView);
    if (first < 0) continue;
    const run = vertices.slice(first, last + 1);
    if (!trace.width) {
      if (first > 0) run.unshift(interpolateVertex(vertices[first], vertices[first - 1], 0));
      if (last < vertices.length - 1) run.push(interpolateVertex(vertices[last], vertices[last + 1], width));
    }
    runs.push(run);
  }
  return runs;
}

/** @type {(inside: Vertex, outside: Vertex, x: number) => Vertex} */
function interpolateVertex(inside, outside, x) {
  const fraction = outside.x === inside.x ? 0 : (x - inside.x) / (outside.x - inside.x);
  const y = inside.middle + fraction * (outside.middle - inside.middle);
  return { x, top: y, middle: y, bottom: y, isInView: false };
}

/**
 * Returns the total vertical length of the line of shape.
 * @param {Shape} shape
 */
function computeVariation({ runs }) {
  let variation = 0;
  for (const run of runs) {
    const line = run.filter(({ middle }) => !Number.isNaN(middle)); // A window of many turns of an angle can lack a mean.
    for (let index = 1; index < line.length; index++) variation += Math.abs(line[index].middle - line[index - 1].middle);
  }
  return variation;
}

/**
 * The outline keeps a spike or a single window visible, whose band has almost no area.
 * @type {(context: CanvasRenderingContext2D, shape: Shape) => void}
 */
function drawBand(context, { color, hasWindows, runs }) {
  if (!hasWindows) return;
  context.beginPath();
  for (const run of runs) {
    context.moveTo(run[0].x, run[0].bottom);
    for (const { x, top } of run) context.lineTo(x, top);
    for (const { x, bottom } of run.toReversed()) context.lineTo(x, bottom);
  }
  context.fillStyle = color;
  context.globalAlpha = BAND_OPACITY;
  context.fill();
  context.strokeStyle = color;
  context.lineWidth = OUTLINE_WIDTH_PIXELS;
  context.globalAlpha = OUTLINE_OPACITY;
  context.stroke();
  context.globalAlpha = 1;
}

/** @type {(context: CanvasRenderingContext2D, shape: Shape) => void} */
function drawLine(context, { color, runs }) {
  context.beginPath();
  for (const run of runs) {
    run.forEach(({ x, middle }, index) => {
      // The canvas ignores a vertex without a mean, and would connect its neighbors.
      if (Number.isFinite(run[index - 1]?.middle)) context.lineTo(x, middle);
      else context.moveTo(x, middle);
    });
  }
  context.strokeStyle = color;
  context.lineWidth = LINE_WIDTH_PIXELS;
  context.stroke();
}

/**
 * Marks every local extreme, and every point of a trace that has few.
 * @type {(context: CanvasRenderingContext2D, shape: Shape, width: number) => void}
 */
function drawMarkers(context, { color, hasWindows, runs }, width) {
  const marksAll = !hasWindows && runs.flat().length * MIN_POINT_SPACING_PIXELS < width;
  context.fillStyle = color;
  for (const run of runs) {
    const isShort = run[run.length - 1].x - run[0].x < 2 * SHORT_RUN_RADIUS_PIXELS;
    const extremeRadius = isShort ? SHORT_RUN_RADIUS_PIXELS : EXTREME_RADIUS_PIXELS;
    const vertices = run.filter((vertex) => vertex.isInView);
    vertices.forEach(({ x, top, middle, bottom }, index) => {
      const neighbors = [vertices[index - 1], vertices[index + 1]].filter(Boolean);
      if (marksAll) fillMarker(context, x, middle, POINT_RADIUS_PIXELS);
      if (isLocalExtreme(neighbors.map((other) => other.top - top))) fillMarker(context, x, top, extremeRadius);
      if (isLocalExtreme(neighbors.map((other) => bottom - other.bottom))) fillMarker(context, x, bottom, extremeRadius);
    });
  }
}

/**
 * A sample without neighbors and the ends of a plateau are extremes. The inside of a plateau is not.
 * @param {number[]} differences The distance by which a sample exceeds each of its neighbors.
 */
function isLocalExtreme(differences) {
  const isInsidePlateau = differences[0] === 0 && differences[1] === 0;
  return !isInsidePlateau && differences.every((difference) => difference >= 0);
}

/** @type {(context: CanvasRenderingContext2D, x: number, y: number, radius: number) => void} */
function fillMarker(context, x, y, radius) {
  // Noise has thousands of extremes. At this size a square looks like a circle, and is faster to draw.
  if (radius <= EXTREME_RADIUS_PIXELS) {
    context.fillRect(x - radius, y - radius, 2 * radius, 2 * radius);
    return;
  }
  context.beginPath();
  context.arc(x, y, radius, 0, 2 * Math.PI);
  context.fill();
}
