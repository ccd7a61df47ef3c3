import { fetchPlacement } from "./api.js";
import { createBadge, createCode, createElement, createTable, getElement } from "./dom.js";

function createRoleBadges(placement, member) {
  const badges = [];
  if (member.shard_index === placement.shard_index) badges.push(createBadge("photo's shard", "accent"), " ");
  if (placement.replicas?.includes(member.address)) badges.push(createBadge("replica", "ok"));
  return badges;
}

export async function locatePhoto() {
  const container = getElement("placement");
  // A pasted photo URL works too.
  const photoID = getElement("photo-id").value.split("/").at(-1);
  try {
    const placement = await fetchPlacement(photoID);
    const rows = placement.members.map((member) =>
      [member.shard_index, createCode(member.server), member.address, createRoleBadges(placement, member)]);
    container.replaceChildren(
      createElement("p", {}, "Volume ", createCode(placement.volume), ` is ${placement.state}. The ID names shard ${placement.shard_index}.`),
      createTable(["Shard", "Server", "Address", "Role"], rows, "No members."));
  } catch (error) {
    container.replaceChildren(createElement("p", { class: "error" }, error.message));
  }
}
