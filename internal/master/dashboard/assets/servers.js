import {
  createAction, createCode, createElement, createLegendEntry, createSortHeading, createTable, getElement, updateContent,
} from "./dom.js";
import { filterByName } from "./filter.js";
import { formatBytes, formatCount, formatInteger, formatPercent, getPercentage } from "./format.js";
import { STATES, createServerLink, createStateBadge, describeState, getServerName, getState } from "./serverstate.js";

const compareNames = new Intl.Collator("en", { numeric: true }).compare;
const compareAddresses = (a, b) => compareNames(a.address, b.address);
const getUsage = (server) => getPercentage(server.capacity_bytes - server.free_bytes, server.capacity_bytes);
const countUnusableServers = (servers) => servers.filter((server) => !server.live).length;
export const sumStoredBytes = (servers) => servers.reduce((sum, server) => sum + server.stored_bytes, 0);

// A server that is down reports nothing, so its last figures are not shown as current.
const showIfReported = (server, text) => (server.fault === "down" ? "–" : text);

// A column without getSortKey is not sortable.
const COLUMNS = [
  { label: "Server", getSortKey: getServerName, createCell: (server, status) => createServerLink(status, server.id) },
  { label: "Rack", getSortKey: (server) => server.rack ?? "", createCell: (server) => server.rack ?? "" },
  { label: "State", getSortKey: (server) => STATES.indexOf(getState(server)), createCell: createStateBadge },
  { label: "Shards", getSortKey: (server) => server.shard_count, createCell: (server) => formatInteger(server.shard_count) },
  { label: "Stored", getSortKey: (server) => server.stored_bytes, createCell: (server) => showIfReported(server, formatBytes(server.stored_bytes)) },
  { label: "Disk used", getSortKey: getUsage, createCell: (server) => showIfReported(server, formatPercent(getUsage(server), 100)) },
  { label: "Reason", createCell: (server) => (describeState(server) ? createElement("p", { class: "muted" }, describeState(server)) : "") },
];

const view = { selectedID: null, sortLabel: "State", isDescending: false };

export const serverActions = {
  openServer(id) {
    view.selectedID = id;
    return "server-details";
  },
  closeServer() {
    view.selectedID = null;
  },
  sortServers(label) {
    view.isDescending = label === view.sortLabel && !view.isDescending;
    view.sortLabel = label;
  },
};

function createTile(server, isMatch) {
  const state = getState(server);
  const description = `${getServerName(server)}: ${state.name}`;
  const tile = createElement("button", {
    "data-key": server.id,
    "data-action": "openServer",
    value: server.id,
    class: `server ${state.tone}${isMatch ? "" : " filtered"}`,
    title: description,
    "aria-label": description,
    "aria-pressed": server.id === view.selectedID,
  });
  tile.style.setProperty("--fill", `${Math.round(getUsage(server))}%`);
  return tile;
}

// The totals cover the whole rack, whatever the filter.
function createRack(name, servers, matches) {
  const summary = `${servers.length - countUnusableServers(servers)}/${servers.length} live · ${formatBytes(sumStoredBytes(servers))}`;
  return createElement("div", { class: "rack", "data-key": name },
    createElement("header", {}, createElement("h3", {}, name || "(no rack)"), createElement("span", { class: "muted" }, summary)),
    createElement("div", { class: "rack-servers" }, ...servers.toSorted(compareAddresses).map((server) => createTile(server, matches.has(server)))));
}

function createServerTable(status, servers) {
  const { getSortKey } = COLUMNS.find((column) => column.label === view.sortLabel);
  const compareKeys = (a, b) => (typeof a === "string" ? compareNames(a, b) : a - b);
  const rows = servers
    .toSorted((a, b) => compareKeys(getSortKey(a), getSortKey(b)) * (view.isDescending ? -1 : 1) || compareAddresses(a, b))
    .map((server) => ({ key: server.id, cells: COLUMNS.map((column) => column.createCell(server, status)) }));
  const headings = COLUMNS.map(({ label, getSortKey: isSortable }) =>
    (isSortable ? createSortHeading(label, "sortServers", label, label === view.sortLabel, view.isDescending) : label));
  return createTable(headings, rows, "No servers.");
}

function createServerDetails(server) {
  const facts = [server.rack, formatCount(server.shard_count, "shard"), formatCount(server.replica_count, "replica"), server.version];
  const rows = server.directories.map((directory) => ({
    key: directory.path,
    cells: [createCode(directory.path), ...[directory.capacity_bytes, directory.free_bytes].map((size) => (directory.failure ? "unknown" : formatBytes(size))),
      directory.failure ? createElement("p", { class: "error" }, directory.failure) : showIfReported(server, "in service")],
  }));
  return [
    createElement("header", {}, createElement("h3", {}, getServerName(server), " ", createStateBadge(server)),
      createAction("listServerVolumes", server.id, "List its volumes"), createAction("closeServer", "", "Close")),
    createElement("p", { class: "muted" }, createCode(server.id), ` · ${facts.filter(Boolean).join(" · ")}`),
    createElement("p", {}, describeState(server)),
    createTable(["Directory", "Raw capacity", "Raw free", "State"], rows, "This server has reported no directories."),
  ];
}

export function renderServers(status) {
  const serversByState = Map.groupBy(status.servers, getState);
  updateContent(getElement("server-legend"), ...STATES.filter((state) => serversByState.has(state))
    .map((state) => createLegendEntry(state.name, formatInteger(serversByState.get(state).length), state.tone)));

  const matches = new Set(filterByName(getElement("server-filter").value, status.servers,
    (server) => [server.id, server.address, server.rack, getState(server).name]));
  const racks = [...Map.groupBy(status.servers, (server) => server.rack ?? "")]
    .filter(([, servers]) => servers.some((server) => matches.has(server)))
    // The list may scroll, so it starts with the racks that have the most servers out of service.
    .sort(([nameA, a], [nameB, b]) => countUnusableServers(b) - countUnusableServers(a) || compareNames(nameA, nameB))
    .map(([name, servers]) => createRack(name, servers, matches));
  updateContent(getElement("racks"), ...racks);
  updateContent(getElement("servers"), createServerTable(status, [...matches]));

  const selectedServer = status.serversByID.get(view.selectedID);
  updateContent(getElement("server-details"), ...(selectedServer ? createServerDetails(selectedServer) : []));
}
