// The ring, the table of zones and the searchable table of peers.

import { drawRing } from "./charts.js";
import {
  computeSum, createColoredLabel, formatBytes, formatCount, formatQuantity, getElement, setRows, setText,
} from "./format.js";

/** More rows would slow each update. The search covers all peers. */
const MAX_ROW_COUNT = 200;

export const isOnline = (peer) => peer.is_online;
export const sumField = (peers, field) => computeSum(peers.filter(isOnline).map((peer) => peer[field]));
const compareText = new Intl.Collator("en", { numeric: true }).compare;

/** Unless `isCurrent`, the states of `peers` are unknown. */
export function renderZones(peers, isCurrent) {
  const zones = [...new Set(peers.map((peer) => peer.zone))].sort();
  // The golden angle keeps neighboring hues apart for any number of zones.
  const zoneColors = new Map(zones.map((zone, index) => [zone, `oklch(0.66 0.12 ${250 + 137.5 * index})`]));
  drawRing(getElement("ring"), peers, zoneColors, isCurrent);
  setRows("zones", zones.map((zone) => {
    const members = peers.filter((peer) => peer.zone === zone);
    const onlineCount = members.filter(isOnline).length;
    return [
      createColoredLabel(zoneColors.get(zone), zone || "(no zone)"),
      ...[onlineCount, members.length - onlineCount].map((count) => isCurrent ? formatCount(count) : "?"),
      formatBytes(sumField(members, "used_bytes")),
      formatBytes(sumField(members, "capacity_bytes")),
    ];
  }));
}

/** Lists the peers that match every word of the search, those with a problem first. */
export function renderPeerTable(peers, isCurrent) {
  const words = getElement("peer-search").value.toLowerCase().split(/\s+/);
  const listNames = (peer) =>
    [peer.host, peer.address, peer.zone, isCurrent ? peer.state : "unknown", peer.tier, peer.version, peer.credential_name];
  const hasProblem = (peer) => peer.state === "unreachable" || isOnline(peer) && peer.warnings.length > 0;
  const matches = peers.filter((peer) => {
    const text = [...listNames(peer), peer.warnings].join(" ").toLowerCase();
    return words.every((word) => text.includes(word));
  }).sort((left, right) =>
    hasProblem(right) - hasProblem(left) || compareText(left.zone, right.zone) || compareText(left.address, right.address));
  setRows("peers", matches.slice(0, MAX_ROW_COUNT).map((peer) => [
    ...listNames(peer).map((name) => name || "–"),
    ...[peer.used_bytes, peer.capacity_bytes].map((bytes) => bytes === undefined ? "–" : formatBytes(bytes)),
    (peer.warnings ?? []).join("; "),
  ]));
  let totals = `${formatCount(matches.length)} of ${formatQuantity(peers.length, "peer")}`;
  if (isCurrent) {
    totals += `; ${formatCount(matches.filter(isOnline).length)} online, with ` +
      `${formatBytes(sumField(matches, "used_bytes"))} of ${formatBytes(sumField(matches, "capacity_bytes"))} used`;
  }
  setText("peer-totals", totals + (matches.length > MAX_ROW_COUNT ? `. The first ${MAX_ROW_COUNT} are shown.` : "."));
}
