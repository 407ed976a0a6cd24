// Zooming and panning with a mouse or a touchpad.

const WHEEL_ZOOM_RATE = 0.0025;
const WHEEL_LINE_PIXELS = 40;

/**
 * Changes the view to its part between two fractions. The steps of one gesture
 * after its first are continuations, which add no entry to the browser's history.
 * @typedef {(from: number, to: number, isContinuation?: boolean) => void} SelectHandler
 */

/**
 * @param {HTMLElement} area The plotting area.
 * @param {HTMLElement} scroller The list of plots. While it overflows, the wheel scrolls it, and zooms only with Ctrl or Meta.
 * @param {SelectHandler} onSelect
 */
export function bindGestures(area, scroller, onSelect) {
  /** @param {MouseEvent} event */
  const getFraction = (event) => (event.clientX - area.getBoundingClientRect().left) / area.clientWidth;
  /** @type {(event: MouseEvent, factor: number, isContinuation?: boolean) => void} */
  const zoom = (event, factor, isContinuation) => {
    const from = getFraction(event) * (1 - factor);
    onSelect(from, from + factor, isContinuation);
  };
  /** @type {(pixels: number, isContinuation: boolean) => void} */
  const pan = (pixels, isContinuation) => onSelect(pixels / area.clientWidth, 1 + pixels / area.clientWidth, isContinuation);

  area.ondblclick = (event) => zoom(event, 4);

  let lastWheelMs = -Infinity;
  area.addEventListener("wheel", (event) => {
    const isHorizontal = Math.abs(event.deltaX) > Math.abs(event.deltaY);
    const hasHiddenPlots = scroller.scrollHeight > scroller.clientHeight;
    if (hasHiddenPlots && !isHorizontal && !event.ctrlKey && !event.metaKey) return;
    event.preventDefault();
    const isContinuation = event.timeStamp - lastWheelMs < 1000;
    const scale = event.deltaMode === WheelEvent.DOM_DELTA_PIXEL ? 1 : WHEEL_LINE_PIXELS;
    lastWheelMs = event.timeStamp;
    if (isHorizontal) pan(event.deltaX * scale, isContinuation);
    else zoom(event, Math.exp(Math.max(-2, Math.min(event.deltaY * scale * WHEEL_ZOOM_RATE, 2))), isContinuation);
  }, { passive: false });

  area.onpointerdown = (first) => {
    if (!first.shiftKey) return;
    first.preventDefault(); // This suppresses the mousedown that would start a selection.
    area.setPointerCapture(first.pointerId);
    let previous = first;
    area.onpointermove = (event) => {
      pan(previous.clientX - event.clientX, previous !== first);
      previous = event;
    };
  };
  area.addEventListener("lostpointercapture", () => (area.onpointermove = null));
}
