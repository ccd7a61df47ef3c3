import { createBadge, createElement, getElement, updateContent } from "./dom.js";

const ROLE_TONES = { leader: "accent", follower: "ok", catching_up: "warning", down: "critical" };

// The setter takes only a host and a port, so an address cannot change the scheme of the link.
function createDashboardLink(address) {
  const url = new URL(location.pathname, location.origin);
  url.host = address;
  return createElement("a", { href: url }, address);
}

export function renderMasters({ master_statuses: masters }) {
  updateContent(getElement("masters"), ...masters.toSorted((a, b) => a.address.localeCompare(b.address)).map((master) =>
    createElement("span", {}, createDashboardLink(master.address), " ", createBadge(master.state.replace("_", " "), ROLE_TONES[master.state]))));
}

// Returns a sentence that links to the masters other than the one that served this page.
export function suggestOtherMasters({ master_statuses: masters }) {
  const links = masters.filter((master) => master.address !== location.host).map((master) => createDashboardLink(master.address));
  return links.length > 0 ? ["Try another master: ", ...links.flatMap((link) => [", ", link]).slice(1)] : [];
}
