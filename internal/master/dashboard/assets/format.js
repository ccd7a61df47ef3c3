const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB", "PB", "EB"];
const integerFormat = new Intl.NumberFormat("en");
const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const timeFormat = new Intl.DateTimeFormat("en", { timeStyle: "medium", hourCycle: "h23" });
const dateFormat = new Intl.DateTimeFormat("en", { month: "short", day: "numeric" });

export const formatInteger = (value) => integerFormat.format(value);
export const formatCompact = (value) => compactFormat.format(value);
export const formatCount = (count, noun) => `${formatInteger(count)} ${noun}${count === 1 ? "" : "s"}`;
export const getPercentage = (part, total) => (total > 0 ? (100 * part) / total : 0);
export const formatPercent = (part, total) => `${Math.round(getPercentage(part, total))}%`;

export function formatBytes(byteCount) {
  const rounded = Number(byteCount.toPrecision(3));
  const exponent = Math.floor(Math.log10(Math.max(rounded, 1)) / 3);
  return `${formatCompact(rounded / 1000 ** exponent)} ${BYTE_UNITS[exponent]}`;
}

// Returns the local time of day, with the date unless it is today.
export function formatTime(timestamp) {
  const time = new Date(timestamp);
  const isToday = time.toDateString() === new Date().toDateString();
  return isToday ? timeFormat.format(time) : `${dateFormat.format(time)} ${timeFormat.format(time)}`;
}

export function formatDuration(seconds) {
  if (seconds < 90) return `${Math.max(Math.round(seconds), 0)} s`;
  if (seconds < 90 * 60) return `${Math.round(seconds / 60)} min`;
  return seconds < 48 * 3600 ? `${Math.round(seconds / 3600)} h` : `${Math.round(seconds / 86400)} days`;
}

export const markEstimate = (text, isEstimate) => (isEstimate ? `about ${text}` : text);
