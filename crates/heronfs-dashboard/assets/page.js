// Polls the dashboard process and renders its state.

import { drawStackedChart } from "./charts.js";
import {
  computeSum, createColoredLabel, createElement, formatBytes, formatCompactCount, formatCount,
  formatQuantity, formatRate, formatTime, getElement, setRows, setText,
} from "./format.js";
import { assessFreshness, assessHealth } from "./health.js";
import { isOnline, renderPeerTable, renderZones, sumField } from "./peers.js";

const POLL_INTERVAL_MILLISECONDS = 1000;
const POLL_TIMEOUT_MILLISECONDS = 3000;
const MAX_WARNING_COUNT = 100;
const MIN_COPIES = 3;
/** The label, the color and the range of histogram buckets of each layer. */
const COPY_LAYERS = [
  ["1 or fewer", "#c62828", 0, 2], ["2", "#ef8a2c", 2, 3], ["3", "#b9d6ee", 3, 4], ["4", "#86b6e0", 4, 5],
  ["5", "#5493cf", 5, 6], ["6", "#2b6cb0", 6, 7], ["7 or more", "#7a5cb5", 7, Infinity],
].map(([label, color, start, end]) => ({
  label, color, getValue: (sample) => computeSum(sample.copy_histogram.slice(start, end)),
}));

const countChunksAtRisk = (sample) => computeSum(sample.copy_histogram.slice(0, MIN_COPIES));

function setHealth(className, text) {
  getElement("health").className = className;
  setText("health", text);
}

/** Sets one total. If `outdatedTime` is set, `value` is from that time and the total is unknown. */
function setTotal(id, value, note, outdatedTime) {
  setText(id, outdatedTime ? "unknown" : value);
  getElement(id).classList.toggle("unknown", Boolean(outdatedTime) || value === "unknown");
  getElement(id).nextElementSibling.textContent = outdatedTime ? `was ${value} at ${formatTime(outdatedTime)}` : note;
}

/** Labels the sections of `survey` with `outdatedTime`, or removes the label. */
function markSections(survey, outdatedTime) {
  for (const section of document.querySelectorAll(`[data-survey=${survey}]`)) {
    section.classList.toggle("outdated", Boolean(outdatedTime));
    section.querySelector("h2 span").textContent = outdatedTime ? `last known, at ${formatTime(outdatedTime)}` : "";
  }
}

/** Peers cannot count a chunk without a live copy, so only a current check of all files excludes one. */
function describeShortage(sample, { files, is_administrator }, areFilesCurrent) {
  const count = countChunksAtRisk(sample);
  const uploadNote = count ? ", uploads included" : "";
  if (areFilesCurrent && is_administrator && !files.report.unreadable_file_count) {
    return `${formatCount(count)} below 3 copies${uploadNote}`;
  }
  return `${formatCount(count)} with 1 or 2 copies${uploadNote}; chunks without a live copy are not counted`;
}

function renderRing(state, isCurrent, areFilesCurrent) {
  const { now, ring, target_copies } = state;
  const { peers, history } = ring.report;
  const sample = history.at(-1);
  const outdatedTime = isCurrent ? null : ring.updated_at;
  const onlineCount = peers.filter(isOnline).length;
  const shortageNote = describeShortage(sample, state, areFilesCurrent);
  const capacity = formatBytes(sumField(peers, "capacity_bytes"));
  const usable = formatBytes(ring.report.usable_bytes);
  for (const [id, value, note] of [
    ["peer-count", formatCount(onlineCount), `${formatCount(peers.length - onlineCount)} offline`],
    ["chunk-count", formatCount(computeSum(sample.copy_histogram)), `${shortageNote}; target ${target_copies}`],
    ["repair-rate", formatRate(sample.repair_bytes_per_second), "all pulls between peers"],
    ["used-bytes", formatBytes(sumField(peers, "used_bytes")), `of ${capacity} online; ${usable} more of files fit`],
  ]) setTotal(id, value, note, outdatedTime);
  setText("updated", `Crawled at ${formatTime(ring.updated_at)}`);
  markSections("ring", outdatedTime);
  renderZones(peers, isCurrent);
  renderPeerTable(peers, isCurrent);

  getElement("copy-legend").replaceChildren(...COPY_LAYERS.map(({ label, color, getValue }) =>
    createElement("li", createColoredLabel(color, `${label}: ${isCurrent ? formatCount(getValue(sample)) : "?"}`))));
  const endTime = isCurrent ? sample.time : now;
  drawStackedChart(getElement("copy-chart"), history, endTime, COPY_LAYERS, formatCompactCount);
  const repairLayer = { color: "#2a9d8f", getValue: (sample) => sample.repair_bytes_per_second };
  drawStackedChart(getElement("repair-chart"), history, endTime, [repairLayer], formatRate);
}

function renderVolumes({ report, updated_at }, isCurrent) {
  markSections("volumes", isCurrent ? null : updated_at);
  setRows("volumes", report.map(({ name, usage, quota_bytes, error }) => error ? [name, error] : [
    name,
    formatCount(usage.file_count),
    formatBytes(usage.file_bytes),
    formatBytes(usage.stored_bytes),
    quota_bytes === null ? "none" : formatBytes(quota_bytes),
  ]));
}

function renderFiles({ files: { report, updated_at }, files_at_risk, is_administrator }, isCurrent) {
  const isUnchecked = !report.file_count && (!is_administrator || report.volume_errors.length > 0);
  // A check of one volume renews `updated_at`, while an unavailable volume keeps its earlier counts.
  const checkTime = report.checked_at ?? updated_at;
  const outdatedTime = isCurrent || isUnchecked ? null : checkTime;
  const riskCount = formatCount(report.at_risk_file_count);
  if (isUnchecked) {
    setTotal("risk-count", "unknown", "no file could be checked");
  } else if (report.unchecked_volume_count) {
    const note = `${formatQuantity(report.unchecked_volume_count, "volume")} not checked`;
    setTotal("risk-count", "unknown", `${note}; ${riskCount} in the others`);
  } else if (outdatedTime) {
    setTotal("risk-count", "unknown", `was ${riskCount}; oldest check at ${formatTime(checkTime)}`);
  } else {
    setTotal("risk-count", riskCount, `${formatCount(report.unreadable_file_count)} unreadable`);
  }
  markSections("files", outdatedTime);
  const rows = (files_at_risk ?? []).map(({ path, size, min_copy_count }) =>
    [path, formatBytes(size), min_copy_count || "0 (unreadable)"]);
  setRows("files", report.at_risk_file_count ? rows : [[isCurrent && !isUnchecked ? "None" : "Unknown"]]);
  let note = `Checked ${formatQuantity(report.file_count, "file")} since ${formatTime(checkTime)}.`;
  if (!files_at_risk) note += " To see names, open the whole URL that heronfs dashboard printed.";
  else if (rows.length < report.at_risk_file_count) note += " heronfs fsck lists all files at risk.";
  setText("file-note", note);
}

/** Removes the figures of a `survey` that has no result, as after a restart of the dashboard. */
function clearSurvey(survey, totalIds) {
  for (const id of totalIds) setTotal(id, "unknown", "");
  markSections(survey, null);
  for (const element of document.querySelectorAll(`[data-survey=${survey}] :is(tbody, svg, ul, p)`)) {
    element.replaceChildren();
  }
}

function renderWarnings({ ring, volumes, files, credential_warning }) {
  const peerWarnings = ring.report.peers.flatMap((peer) => {
    if (peer.state === "unreachable") return [`${peer.address}: does not answer, and the totals omit it`];
    return isOnline(peer) ? peer.warnings.map((text) => `${peer.address}: ${text}`) : [];
  });
  const warnings = new Set(
    [credential_warning, ring.error, volumes.error, ...files.report.volume_errors, ...ring.report.cluster_warnings,
      ...peerWarnings]);
  getElement("warnings").replaceChildren(
    ...[...warnings].filter(Boolean).slice(0, MAX_WARNING_COUNT).map((text) => createElement("li", text)));
}

function renderState(state) {
  const { isRingCurrent, areVolumesCurrent, areFilesCurrent } = assessFreshness(state);
  setHealth(...assessHealth(state));
  renderWarnings(state);
  renderVolumes(state.volumes, areVolumesCurrent);
  if (state.files.updated_at) renderFiles(state, areFilesCurrent);
  else clearSurvey("files", ["risk-count"]);
  if (state.ring.updated_at) {
    renderRing(state, isRingCurrent, areFilesCurrent);
  } else {
    clearSurvey("ring", ["peer-count", "chunk-count", "repair-rate", "used-bytes"]);
    setText("updated", "");
  }
}

/** The last response, with `pollError` if a later request failed. */
let lastState = null;

async function pollState() {
  const startTime = performance.now();
  try {
    const headers = { Authorization: `Bearer ${location.hash.slice(1)}` };
    const response = await fetch("state.json", { headers, signal: AbortSignal.timeout(POLL_TIMEOUT_MILLISECONDS) });
    lastState = await response.json();
  } catch (error) {
    const pollError = `The dashboard process does not answer (${error.message})`;
    lastState &&= { ...lastState, pollError };
    setHealth("bad", pollError);
  }
  setTimeout(pollState, POLL_INTERVAL_MILLISECONDS - (performance.now() - startTime));
  if (lastState) renderState(lastState);
}

getElement("peer-search").addEventListener("input", () => {
  if (lastState) renderPeerTable(lastState.ring.report.peers, assessFreshness(lastState).isRingCurrent);
});
pollState();
