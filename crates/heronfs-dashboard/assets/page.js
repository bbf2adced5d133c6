// Polls the dashboard process and renders its state.

import { drawRing, drawStackedChart } from "./charts.js";
import {
  computeSum, createColoredLabel, createElement, formatBytes, formatCompactCount, formatCount,
  formatQuantity, formatRate, formatTime,
} from "./format.js";

const POLL_INTERVAL_MILLISECONDS = 1000;
const MIN_COPIES = 3;
/** The label, the color and the range of histogram buckets of each layer. */
const COPY_LAYERS = [
  ["1 or fewer", "#c62828", 0, 2], ["2", "#ef8a2c", 2, 3], ["3", "#b9d6ee", 3, 4], ["4", "#86b6e0", 4, 5],
  ["5", "#5493cf", 5, 6], ["6", "#2b6cb0", 6, 7], ["7 or more", "#7a5cb5", 7, Infinity],
].map(([label, color, start, end]) => ({
  label, color, getValue: (sample) => computeSum(sample.copy_histogram.slice(start, end)),
}));

const getElement = (id) => document.getElementById(id);
const isOnline = (peer) => peer.state !== "offline";
const sumField = (peers, field) => computeSum(peers.map((peer) => peer[field]));
const countChunksAtRisk = (sample) => computeSum(sample.copy_histogram.slice(0, MIN_COPIES));

function setText(id, text) {
  getElement(id).textContent = text;
}

/** Fills a table. The last cell of a short row spans the remaining columns. */
function setRows(id, rows) {
  const table = getElement(id);
  table.tBodies[0].replaceChildren(...rows.map((values) => {
    const cells = values.map((value) => createElement("td", value));
    const span = table.rows[0].cells.length - cells.length + 1;
    if (span > 1) cells.at(-1).colSpan = span;
    return createElement("tr", ...cells);
  }));
}

function setHealth(className, text) {
  getElement("health").className = className;
  setText("health", text);
}

/** Returns the class and the text of the worst current condition. */
function assessHealth({ ring, volumes, files }) {
  const sample = ring.report.history.at(-1);
  const { unreadable_file_count, at_risk_file_count, volume_errors } = files.report;
  if (ring.error) return ["bad", "The ring cannot be reached"];
  if (!sample) return ["", "Crawling the ring…"];
  if (unreadable_file_count) return ["bad", `${formatQuantity(unreadable_file_count, "file")} unreadable`];
  if (volumes.error || files.error || volume_errors.length || volumes.report.some((volume) => volume.error)) {
    return ["bad", "An index cannot be read"];
  }
  if (countChunksAtRisk(sample) || at_risk_file_count) return ["warning", "Some chunks have fewer than 3 copies"];
  if (!files.updated_at) return ["", "Checking the files…"];
  return ["good", "Every chunk has at least 3 copies"];
}

function renderPeers(peers) {
  const onlinePeers = peers.filter(isOnline);
  setText("peer-count", formatCount(onlinePeers.length));
  setText("peer-note", `${formatCount(peers.length - onlinePeers.length)} offline`);
  setText("used-bytes", formatBytes(sumField(onlinePeers, "used_bytes")));
  setText("capacity-note", `of ${formatBytes(sumField(onlinePeers, "capacity_bytes"))} on online peers`);

  const zones = [...new Set(peers.map((peer) => peer.zone))].sort();
  // The golden angle keeps neighboring hues apart for any number of zones.
  const zoneColors = new Map(zones.map((zone, index) => [zone, `oklch(0.66 0.12 ${250 + 137.5 * index})`]));
  drawRing(getElement("ring"), peers, zoneColors);
  setRows("zones", zones.map((zone) => {
    const members = peers.filter((peer) => peer.zone === zone);
    const onlineMembers = members.filter(isOnline);
    return [
      createColoredLabel(zoneColors.get(zone), zone || "(no zone)"),
      formatCount(onlineMembers.length),
      formatCount(members.length - onlineMembers.length),
      formatBytes(sumField(onlineMembers, "used_bytes")),
      formatBytes(sumField(onlineMembers, "capacity_bytes")),
    ];
  }));
}

function renderHistory(history, targetCopies) {
  const sample = history.at(-1);
  setText("chunk-count", formatCount(computeSum(sample.copy_histogram)));
  setText("chunk-note", `${formatCount(countChunksAtRisk(sample))} below 3 copies; target ${targetCopies}`);
  setText("repair-rate", formatRate(sample.repair_bytes_per_second));
  getElement("copy-legend").replaceChildren(...COPY_LAYERS.map(({ label, color, getValue }) =>
    createElement("li", createColoredLabel(color, `${label}: ${formatCount(getValue(sample))}`))));
  drawStackedChart(getElement("copy-chart"), history, COPY_LAYERS, formatCompactCount);
  const repairLayer = { color: "#2a9d8f", getValue: (sample) => sample.repair_bytes_per_second };
  drawStackedChart(getElement("repair-chart"), history, [repairLayer], formatRate);
}

function renderVolumes(volumes) {
  setRows("volumes", volumes.map(({ name, usage, quota_bytes, error }) => error ? [name, error] : [
    name,
    formatCount(usage.file_count),
    formatBytes(usage.file_bytes),
    formatBytes(usage.stored_bytes),
    quota_bytes === null ? "none" : formatBytes(quota_bytes),
  ]));
}

function renderFiles({ report, updated_at }, filesAtRisk) {
  if (!updated_at) return;
  setText("risk-count", formatCount(report.at_risk_file_count));
  setText("risk-note", `${formatCount(report.unreadable_file_count)} unreadable`);
  const rows = (filesAtRisk ?? []).map(({ path, size, min_copy_count }) =>
    [path, formatBytes(size), min_copy_count || "0 (unreadable)"]);
  setRows("files", report.at_risk_file_count ? rows : [["None"]]);
  let note = `Checked ${formatQuantity(report.file_count, "file")} at ${formatTime(updated_at)}.`;
  if (!filesAtRisk) note += " To see file names, open the whole URL that heronfs dashboard printed.";
  else if (rows.length < report.at_risk_file_count) note += " heronfs fsck lists all files at risk.";
  setText("file-note", note);
}

function renderState(state) {
  const { ring, volumes, files } = state;
  setHealth(...assessHealth(state));
  const warnings = [ring.error, volumes.error, files.error, ...files.report.volume_errors, ...ring.report.warnings];
  getElement("warnings").replaceChildren(
    ...[...new Set(warnings.filter(Boolean))].map((text) => createElement("li", text)));
  renderVolumes(volumes.report);
  renderFiles(files, state.files_at_risk);
  if (ring.updated_at) {
    setText("updated", `Crawled at ${formatTime(ring.updated_at)}`);
    renderPeers(ring.report.peers);
    renderHistory(ring.report.history, state.target_copies);
  }
}

async function pollState() {
  try {
    const headers = { Authorization: `Bearer ${location.hash.slice(1)}` };
    const response = await fetch("state.json", { headers, signal: AbortSignal.timeout(10000) });
    renderState(await response.json());
  } catch (error) {
    setHealth("bad", `The dashboard process does not answer (${error.message})`);
  }
  setTimeout(pollState, POLL_INTERVAL_MILLISECONDS);
}

pollState();
