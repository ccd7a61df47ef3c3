import { createBadge, createElement, createTable, getElement, updateContent } from "./dom.js";
import { filterByText } from "./filter.js";
import { formatDuration, formatInteger, formatPercent, formatTime, markEstimate } from "./format.js";
import { createServerLink, linkServers } from "./serverstate.js";
import { createVolumeLink } from "./volumes.js";

const createProgress = (done, total) => createElement("progress", { value: done, max: total || 1 });

function describeTimeLeft(operation) {
  if (operation.failure) return createBadge("failed", "critical");
  return operation.remaining_seconds ? `about ${formatDuration(operation.remaining_seconds)}` : "unknown";
}

export function renderOperations(status) {
  const rows = [...status.operations, ...status.failed_operations].map((operation, index) => ({
    key: index,
    cells: [
      [createBadge(operation.kind, "secondary"), " ", operation.server ? createServerLink(status, operation.server) : operation.automatic ? "automatic" : ""],
      [createProgress(operation.done_count, operation.total_count),
        `${formatInteger(operation.done_count)} of ${markEstimate(formatInteger(operation.total_count), operation.total_estimated)}`],
      describeTimeLeft(operation),
      createElement("p", { class: "muted" }, ...linkServers(status, operation.failure ?? operation.wait_reason ?? "")),
    ],
  }));
  updateContent(getElement("operations"), ...(rows.length > 0 ? [createTable(["Operation", "Progress", "Time left", "Reason"], rows)] : []));
}

export function renderTasks(status) {
  const rows = status.tasks.map((task) => ({
    key: task.volume,
    cells: [
      formatTime(task.start_time),
      createBadge(task.kind, "accent"),
      createVolumeLink(task.volume),
      [createProgress(task.done_bytes, task.total_bytes), formatPercent(task.done_bytes, task.total_bytes)],
      createElement("p", { class: "muted" }, ...linkServers(status, task.reason)),
    ],
  }));
  updateContent(getElement("task-count"), `${formatInteger(status.task_count)} running or queued`);
  updateContent(getElement("tasks"), createTable(["Started", "Kind", "Volume", "Progress", "Reason"], rows, "No running tasks."));
}

export function renderEvents(status) {
  const events = status.events.map((event) => ({
    ...event,
    lines: [createElement("p", {}, ...linkServers(status, event.message)), createElement("p", { class: "muted" }, ...linkServers(status, event.reason))],
  }));
  // The lines name a server by its address, and the original text by its ID.
  const listFields = (event) => [event.volume, event.kind, event.message, event.reason, ...event.lines.map((line) => line.textContent)];
  const rows = filterByText(getElement("event-filter").value, events, listFields).map((event) => ({
    key: `${event.time} ${event.volume} ${event.message}`,
    cells: [formatTime(event.time), createBadge(event.kind), event.volume ? createVolumeLink(event.volume) : "", event.lines],
  }));
  updateContent(getElement("events"), createTable(["Time", "Kind", "Volume", "Change and reason"], rows, "No events."));
}
