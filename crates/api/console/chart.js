// A line chart of activity samples. Its legend shows the current values, or those under the pointer.
// Intervals that lack a node are shaded.

import { createElement, createPanel, createSvgElement, updateChildren } from "./dom.js";
import { formatTimeOfDay, formatTotal, getKnownValue } from "./format.js";

const [WIDTH, HEIGHT] = [420, 170];
const PLOT = { left: 52, right: WIDTH - 4, top: 8, bottom: HEIGHT - 22 };
const MIN_SPAN_MS = 60_000;

/**
 * Returns a round number that is at least `value`.
 * @param {number} value
 * @returns {number}
 */
function computeAxisMaximum(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * ([1, 2, 3, 4, 6, 8].find((factor) => factor * magnitude >= value) ?? 10);
}

export class Chart {
  #legend = createElement("div", { class: "legend" });
  #image = createSvgElement("svg", {
    class: "chart",
    viewBox: `0 0 ${WIDTH} ${HEIGHT}`,
    "aria-hidden": "true",
  });
  /** @type {number | null} */
  #pointerX = null;
  /** @type {ClusterActivity | null} */
  #activity = null;

  /**
   * @param {string} title
   * @param {(value: number) => string} formatValue
   * @param {ChartSeries[]} series
   */
  constructor(title, formatValue, series) {
    this.formatValue = formatValue;
    this.series = series;
    this.element = createPanel(title, this.#legend, this.#image);
    this.#image.addEventListener("pointermove", (event) => {
      const bounds = this.#image.getBoundingClientRect();
      this.#setPointer(((event.clientX - bounds.left) / bounds.width) * WIDTH);
    });
    this.#image.addEventListener("pointerleave", () => this.#setPointer(null));
  }

  /** @param {number | null} pointerX */
  #setPointer(pointerX) {
    this.#pointerX = pointerX;
    if (this.#activity) this.drawActivity(this.#activity);
  }

  /** @param {ClusterActivity} activity */
  drawActivity(activity) {
    this.#activity = activity;
    const { history, time_ms: endMs } = activity;
    const spanMs = Math.max(endMs - (history[0]?.time_ms ?? endMs), MIN_SPAN_MS);
    const values = history.flatMap((sample) => this.series.map(({ field }) => sample[field] ?? 0));
    const maximum = computeAxisMaximum(Math.max(1, ...values));
    /** @type {(sample: {time_ms: number}) => number} */
    const computeX = (sample) => PLOT.right - ((endMs - sample.time_ms) / spanMs) * (PLOT.right - PLOT.left);

    const lines = this.series.map(({ field, color }) => {
      const commands = history.map((sample, index) => {
        const [value, previous] = [getKnownValue(sample, field), history[index - 1]];
        if (value === null) return "";
        const point = `${computeX(sample)},${PLOT.bottom - (value / maximum) * (PLOT.bottom - PLOT.top)}`;
        const isContiguous =
          getKnownValue(previous, field) !== null &&
          sample.time_ms - previous.time_ms <= activity.interval_ms;
        return isContiguous ? `L${point}` : `M${point}h0`;
      });
      return createSvgElement("path", { class: color, d: commands.join("") });
    });

    const bands = history
      .filter((sample) => sample.isPartial)
      .map((sample) => {
        const left = Math.max(PLOT.left, computeX({ time_ms: sample.time_ms - activity.interval_ms }));
        return `M${left},${PLOT.top}H${computeX(sample)}V${PLOT.bottom}H${left}Z`;
      });
    const shading = createSvgElement("path", { class: "partial", d: bands.join("") });

    const pointerX = this.#pointerX;
    const hovered = pointerX === null ? undefined : history.find((sample) => computeX(sample) >= pointerX);
    if (hovered)
      lines.push(
        createSvgElement("path", { class: "cursor", d: `M${computeX(hovered)},${PLOT.top}V${PLOT.bottom}` }),
      );
    updateChildren(this.#image, [shading, ...this.#createAxes(maximum, endMs, spanMs), ...lines]);
    updateChildren(this.#legend, [
      ...this.series.map((series) => this.#createLegendEntry(series, hovered ?? activity.current)),
      hovered
        ? createElement("time", {}, formatTimeOfDay(hovered.time_ms))
        : createElement("small", {}, bands.length > 0 ? "Shaded: nodes are missing" : ""),
    ]);
  }

  /**
   * @param {ChartSeries} series
   * @param {ActivityTotal | undefined} sample
   * @returns {HTMLElement}
   */
  #createLegendEntry({ label, field, color }, sample) {
    const value = createElement("b", {}, formatTotal(sample, field, this.formatValue));
    return createElement("span", {}, createElement("i", { class: color }), `${label} `, value);
  }

  /**
   * @param {number} maximum
   * @param {number} endMs
   * @param {number} spanMs
   * @returns {SVGElement[]}
   */
  #createAxes(maximum, endMs, spanMs) {
    return ["start", "middle", "end"].flatMap((anchor, index) => {
      const fraction = index / 2;
      const x = PLOT.left + fraction * (PLOT.right - PLOT.left);
      const y = PLOT.bottom - fraction * (PLOT.bottom - PLOT.top);
      const [value, time] = [
        this.formatValue(fraction * maximum),
        formatTimeOfDay(endMs - (1 - fraction) * spanMs),
      ];
      return [
        createSvgElement("path", { class: "grid", d: `M${PLOT.left},${y}H${PLOT.right}` }),
        createSvgElement("text", { x: PLOT.left - 8, y: y + 4, "text-anchor": "end" }, value),
        createSvgElement("text", { x, y: HEIGHT - 4, "text-anchor": anchor }, time),
      ];
    });
  }
}
