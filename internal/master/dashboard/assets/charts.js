import { createElement, createEmptyMessage, createLegendEntry, createSVGElement, getElement } from "./dom.js";
import { formatCompact, formatTime } from "./format.js";

const HEIGHT = 140;
const PLOT = { left: 42, top: 8, bottom: HEIGHT - 20 };

const CHARTS = [
  {
    id: "request-chart",
    title: "Requests/s",
    series: [
      { key: "reads_per_second", label: "reads", tone: "accent" },
      { key: "uploads_per_second", label: "uploads", tone: "ok" },
      { key: "deletes_per_second", label: "deletes", tone: "secondary" },
    ],
  },
  {
    id: "latency-chart",
    title: "Read latency (ms)",
    series: [
      { key: "read_p50_ms", label: "p50", tone: "accent" },
      { key: "read_p99_ms", label: "p99", tone: "secondary" },
    ],
  },
  {
    id: "reconstruction-chart",
    title: "Reconstructions/s",
    series: [{ key: "reconstructions_per_second", label: "photos", tone: "warning" }],
  },
];

// Returns the lowest round number that is at least value and has a round half.
function chooseAxisMaximum(value) {
  if (value <= 0) return 1;
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 3, 4, 6, 8, 10].find((step) => step * magnitude >= value);
}

function createLabel(x, y, anchor, text) {
  return createSVGElement("text", { x, y, "text-anchor": anchor }, text);
}

// Returns the plot of samples. It calls showSample with the sample under the pointer.
function createPlot(chart, samples, width, showSample) {
  const times = samples.map((sample) => Date.parse(sample.time));
  const xValues = times.map((time) => PLOT.left + ((width - PLOT.left) * (time - times[0])) / (times.at(-1) - times[0] || 1));
  const maximum = chooseAxisMaximum(Math.max(...samples.flatMap((sample) => chart.series.map(({ key }) => sample[key]))));
  const scaleY = (value) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * value) / maximum;

  const plot = createSVGElement("svg", { class: "chart", viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": chart.title });
  for (const tick of [0, maximum / 2, maximum]) {
    const y = scaleY(tick);
    plot.append(createSVGElement("line", { x1: PLOT.left, x2: width, y1: y, y2: y }), createLabel(PLOT.left - 8, y + 4, "end", formatCompact(tick)));
  }
  for (const { key, tone } of chart.series) {
    const points = samples.map((sample, index) => `${xValues[index]},${scaleY(sample[key])}`).join(" ");
    plot.append(
      createSVGElement("polygon", { class: tone, points: `${PLOT.left},${PLOT.bottom} ${points} ${width},${PLOT.bottom}` }),
      createSVGElement("polyline", { class: tone, points }));
  }
  const cursor = createSVGElement("line", { class: "cursor", y1: PLOT.top, y2: PLOT.bottom });
  const cursorTime = createLabel(width, HEIGHT - 3, "end", "");
  plot.append(cursor, cursorTime, createLabel(PLOT.left, HEIGHT - 3, "start", formatTime(times[0])));

  const selectSample = (index) => {
    cursor.setAttribute("transform", `translate(${xValues.at(index)})`);
    cursor.setAttribute("visibility", index < 0 ? "hidden" : "visible");
    cursorTime.textContent = formatTime(times.at(index));
    showSample(samples.at(index));
  };
  plot.onpointermove = (event) => selectSample(xValues.findIndex((x) => x >= event.offsetX));
  plot.onpointerleave = () => selectSample(-1);
  selectSample(-1);
  return plot;
}

export function renderCharts({ samples }) {
  for (const chart of CHARTS) {
    const legend = createElement("div", { class: "legend" });
    const header = createElement("header", {}, createElement("h2", {}, chart.title), legend);
    const showSample = (sample) =>
      legend.replaceChildren(...chart.series.map(({ key, label, tone }) => createLegendEntry(label, formatCompact(sample[key]), tone)));
    const panel = getElement(chart.id);
    const width = panel.clientWidth - 2 * parseFloat(getComputedStyle(panel).paddingLeft);
    panel.replaceChildren(header, samples.length < 2 ? createEmptyMessage("Collecting samples…") : createPlot(chart, samples, width, showSample));
  }
}
