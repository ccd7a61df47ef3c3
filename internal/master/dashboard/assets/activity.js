import { buildFilter, createBadge, createCode, createElement, createTable, getElement, replaceContent } from "./dom.js";
import { formatInteger, formatPercent, formatTime } from "./format.js";

export function renderTasks({ tasks, task_count: taskCount }) {
  const rows = tasks.map((task) => [
    formatTime(task.start_time),
    createBadge(task.kind, "accent"),
    createCode(task.volume),
    [createElement("progress", { value: task.done_bytes, max: task.total_bytes || 1 }), formatPercent(task.done_bytes, task.total_bytes)],
    createElement("p", { class: "muted" }, task.reason),
  ]);
  getElement("task-count").textContent = `${formatInteger(taskCount)} running or queued`;
  replaceContent(getElement("tasks"), createTable(["Started", "Kind", "Volume", "Progress", "Reason"], rows, "No running tasks."));
}

export function renderEvents({ events }) {
  const matchesFilter = buildFilter("event-filter");
  const rows = events.filter((event) => matchesFilter(event.volume, event.kind, event.message, event.reason)).map((event) => [
    formatTime(event.time),
    createBadge(event.kind),
    createCode(event.volume ?? ""),
    [createElement("p", {}, event.message), createElement("p", { class: "muted" }, event.reason)],
  ]);
  replaceContent(getElement("events"), createTable(["Time", "Kind", "Volume", "Change and reason"], rows, "No events."));
}
