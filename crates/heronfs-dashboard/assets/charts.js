// The ring and the two time series, as SVG.

import { computeSum, createSvgElement, formatTime } from "./format.js";
import { MAX_AGE_SECONDS } from "./health.js";

const RING_RADIUS = 138;
const MARGIN = { left: 68, right: 4, top: 10, bottom: 20 };

/** Draws each peer at its ring position. A large ring spreads over several concentric tracks. */
export function drawRing(svg, peers, zoneColors, isCurrent) {
  const trackCount = Math.min(Math.ceil(peers.length / 150), 12);
  const radius = Math.max(1.6, Math.min(7, 60 / Math.sqrt(peers.length)));
  const markers = peers.map((peer, index) => {
    const angle = 2 * Math.PI * peer.position;
    const distance = RING_RADIUS - (index % trackCount) * 2.2 * radius;
    const state = isCurrent ? peer.state : "unknown";
    return createSvgElement("circle", {
      cx: distance * Math.sin(angle),
      cy: -distance * Math.cos(angle),
      r: radius,
      fill: zoneColors.get(peer.zone),
      class: state,
      "stroke-width": radius / 5,
    }, createSvgElement("title", {}, `${peer.address} ${peer.zone}: ${state}`));
  });
  svg.replaceChildren(
    createSvgElement("circle", { r: RING_RADIUS, class: "grid" }),
    createSvgElement("text", { "text-anchor": "middle" }, isCurrent ? "a hollow peer is offline" : "the states are unknown"),
    ...markers.filter((marker) => marker.classList.contains("offline")),
    ...markers.filter((marker) => !marker.classList.contains("offline")),
  );
}

/** Returns an even number that is at least `value` and has a round half. */
function roundUpAxis(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(value, 2)));
  return magnitude * [1, 2, 4, 6, 8, 10].find((factor) => factor * magnitude >= Math.max(value, 2));
}

/** Splits `samples` wherever the figures were unknown, and extends each run so that it has an area. */
function splitAtGaps(samples) {
  const runs = [];
  for (const [index, sample] of samples.entries()) {
    if (index === 0 || sample.time - samples[index - 1].time > MAX_AGE_SECONDS) {
      runs.push([{ ...sample, time: sample.time - 1 }]);
    }
    runs.at(-1).push(sample);
  }
  return runs;
}

/** Stacks `layers` ({color, getValue}) over the `samples` ({time}), the first at the bottom. */
export function drawStackedChart(svg, samples, endTime, layers, formatValue) {
  const runs = splitAtGaps(samples);
  const { width, height } = svg.getBoundingClientRect();
  const startTime = runs[0][0].time;
  const duration = endTime - startTime;
  const sumLayers = (sample, layerCount) =>
    computeSum(layers.slice(0, layerCount).map((layer) => layer.getValue(sample)));
  const maxValue = roundUpAxis(Math.max(...samples.map((sample) => sumLayers(sample, layers.length))));
  const scaleX = (time) => MARGIN.left + (time - startTime) / duration * (width - MARGIN.left - MARGIN.right);
  const scaleY = (value) => MARGIN.top + (1 - value / maxValue) * (height - MARGIN.top - MARGIN.bottom);
  const listPoints = (run, layerCount) =>
    run.map((sample) => `${scaleX(sample.time)},${scaleY(sumLayers(sample, layerCount))}`);

  const areas = runs.flatMap((run) => layers.map((layer, index) => createSvgElement("polygon", {
    points: [...listPoints(run, index + 1), ...listPoints(run, index).reverse()].join(" "),
    fill: layer.color,
  })));
  const valueAxis = [0, maxValue / 2, maxValue].flatMap((value) => [
    createSvgElement("path", { d: `M${MARGIN.left},${scaleY(value)}H${width - MARGIN.right}`, class: "grid" }),
    createSvgElement("text", { x: MARGIN.left - 8, y: scaleY(value) + 4, "text-anchor": "end" }, formatValue(value)),
  ]);
  const timeAxis = ["start", "middle", "end"].map((anchor, index) => {
    const time = startTime + duration * index / 2;
    return createSvgElement("text", { x: scaleX(time), y: height - 4, "text-anchor": anchor }, formatTime(time));
  });
  svg.replaceChildren(...valueAxis, ...areas, ...timeAxis);
}
