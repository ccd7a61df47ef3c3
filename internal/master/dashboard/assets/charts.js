import { createElement, createEmptyMessage, createLegendEntry, createSVGElement, getElement } from "./dom.js";
import { formatCompact, formatTime, getPercentage } from "./format.js";

const HEIGHT = 140;
const PLOT = { left: 42, top: 8, bottom: HEIGHT - 20 };
// A longer interval between two samples had no leader, and is left blank.
const MAX_SAMPLE_GAP_MS = 15000;
const LOG_AXIS_MINIMUM = 0.1;
// The position of the pointer in the chart that it is over, as {chart, x}, or null. It outlasts the plot, which each refresh replaces.
let pointer = null;

const CHARTS = [
  {
    id: "request-chart",
    title: "Successful requests/s",
    caption: "Replies of all servers. A decode rebuilds one photo from 10 shards.",
    series: [
      { label: "reads", tone: "accent", getValue: (sample) => sample.reads_per_second },
      { label: "uploads", tone: "ok", getValue: (sample) => sample.uploads_per_second },
      { label: "deletes", tone: "secondary", getValue: (sample) => sample.deletes_per_second },
      { label: "decodes", tone: "warning", getValue: (sample) => sample.reconstructions_per_second },
    ],
  },
  {
    id: "failure-chart",
    title: "Failed reads/s",
    caption: "Attempts are error replies to any reader, Go clients too. A retry may succeed.",
    series: [
      { label: "HTTP reads", tone: "critical", getValue: (sample) => sample.failed_http_reads_per_second },
      { label: "attempts", tone: "warning", getValue: (sample) => sample.failed_attempts_per_second },
    ],
  },
  {
    id: "latency-chart",
    title: "Read latency (ms)",
    caption: "Measured in the servers, on a logarithmic scale. The time until a failure is a mean.",
    isLogarithmic: true,
    series: [
      { label: "served p50", tone: "accent", getValue: (sample) => sample.read_p50_ms },
      { label: "served p99", tone: "secondary", getValue: (sample) => sample.read_p99_ms },
      { label: "failed HTTP", tone: "critical", getValue: (sample) => sample.failed_http_mean_ms },
      { label: "failed attempt", tone: "warning", getValue: (sample) => sample.failed_attempt_mean_ms },
    ],
  },
  {
    id: "degraded-chart",
    title: "Degraded reads (%)",
    caption: "Share that another member served for the owner, cache hits included.",
    series: [{ label: "degraded", tone: "warning", getValue: (sample) => getPercentage(sample.degraded_reads_per_second, sample.reads_per_second) }],
  },
];

// Returns the lowest round number that is at least value and has a round half.
function chooseAxisMaximum(value) {
  if (value <= 0) return 1;
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 3, 4, 6, 8, 10].find((step) => step * magnitude >= value);
}

// Returns the ticks, the highest last, and a function that maps a value to its fraction of the height.
function chooseAxis(chart, maxValue) {
  if (!chart.isLogarithmic) {
    const maximum = chooseAxisMaximum(maxValue);
    return { ticks: [0, maximum / 2, maximum], getFraction: (value) => value / maximum };
  }
  const decadeCount = Math.ceil(Math.log10(Math.max(maxValue, 1) / LOG_AXIS_MINIMUM));
  return {
    ticks: Array.from({ length: decadeCount + 1 }, (_, decade) => LOG_AXIS_MINIMUM * 10 ** decade),
    getFraction: (value) => Math.log10(Math.max(value / LOG_AXIS_MINIMUM, 1)) / decadeCount,
  };
}

function createLabel(x, y, anchor, text) {
  return createSVGElement("text", { x, y, "text-anchor": anchor }, text);
}

// Returns the indexes of times, in runs without a gap.
function splitAtGaps(times) {
  const runs = [];
  times.forEach((time, index) => {
    if (index === 0 || time - times[index - 1] > MAX_SAMPLE_GAP_MS) runs.push([]);
    runs.at(-1).push(index);
  });
  return runs;
}

// Returns the plot of samples. It calls showSample with the sample under the pointer.
function createPlot(chart, samples, width, showSample) {
  const times = samples.map((sample) => Date.parse(sample.time));
  const xValues = times.map((time) => PLOT.left + ((width - PLOT.left) * (time - times[0])) / (times.at(-1) - times[0] || 1));
  const { ticks, getFraction } = chooseAxis(chart, Math.max(...samples.flatMap((sample) => chart.series.map(({ getValue }) => getValue(sample)))));
  const scaleY = (value) => PLOT.bottom - (PLOT.bottom - PLOT.top) * getFraction(value);

  const plot = createSVGElement("svg", { class: "chart", viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": chart.title });
  for (const tick of ticks) {
    const y = scaleY(tick);
    plot.append(createSVGElement("line", { x1: PLOT.left, x2: width, y1: y, y2: y }), createLabel(PLOT.left - 8, y + 4, "end", formatCompact(tick)));
  }
  for (const indexes of splitAtGaps(times)) {
    for (const { getValue, tone } of chart.series) {
      const points = indexes.map((index) => `${xValues[index]},${scaleY(getValue(samples[index]))}`).join(" ");
      plot.append(
        createSVGElement("polygon", { class: tone, points: `${xValues[indexes[0]]},${PLOT.bottom} ${points} ${xValues[indexes.at(-1)]},${PLOT.bottom}` }),
        createSVGElement("polyline", { class: tone, points }));
    }
  }
  const cursor = createSVGElement("line", { class: "cursor", y1: PLOT.top, y2: PLOT.bottom });
  const cursorTime = createLabel(width, HEIGHT - 3, "end", "");
  plot.append(cursor, cursorTime, createLabel(PLOT.left, HEIGHT - 3, "start", formatTime(times[0])));

  const selectSample = () => {
    const index = pointer?.chart === chart ? xValues.findIndex((x) => x >= pointer.x) : -1;
    cursor.setAttribute("transform", `translate(${xValues.at(index)})`);
    cursor.setAttribute("visibility", index < 0 ? "hidden" : "visible");
    cursorTime.textContent = formatTime(times.at(index));
    showSample(samples.at(index));
  };
  const panel = getElement(chart.id);
  panel.onpointermove = panel.onpointerleave = (event) => {
    pointer = plot.contains(event.target) ? { chart, x: event.clientX - plot.getBoundingClientRect().left } : null;
    selectSample();
  };
  selectSample();
  return plot;
}

export function renderCharts({ samples }) {
  for (const chart of CHARTS) {
    const legend = createElement("div", { class: "legend" });
    const header = createElement("header", {}, createElement("h2", {}, chart.title), legend);
    const showSample = (sample) =>
      legend.replaceChildren(...chart.series.map(({ getValue, label, tone }) => createLegendEntry(label, formatCompact(getValue(sample)), tone)));
    const panel = getElement(chart.id);
    const width = panel.clientWidth - 2 * parseFloat(getComputedStyle(panel).paddingLeft);
    const plot = samples.length < 2 ? createEmptyMessage("Collecting samples…") : createPlot(chart, samples, width, showSample);
    panel.replaceChildren(header, plot, createElement("p", { class: "caption" }, chart.caption));
  }
}
