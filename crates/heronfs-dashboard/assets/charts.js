// The ring and the two time series, as SVG.

import { computeSum, createSvgElement, formatBytes, formatTime } from "./format.js";

const RING_RADIUS = 138;
const MARGIN = { left: 68, right: 4, top: 10, bottom: 20 };

/** Draws each peer at its ring position. A large ring spreads over several concentric tracks. */
export function drawRing(svg, peers, zoneColors) {
  const trackCount = Math.min(Math.ceil(peers.length / 150), 12);
  const radius = Math.max(1.6, Math.min(7, 60 / Math.sqrt(peers.length)));
  const markers = peers.map((peer, index) => {
    const angle = 2 * Math.PI * peer.position;
    const distance = RING_RADIUS - (index % trackCount) * 2.2 * radius;
    const description = `${peer.address} ${peer.zone}: ${peer.state}, release ${peer.version}, ` +
      `${formatBytes(peer.used_bytes)} of ${formatBytes(peer.capacity_bytes)}`;
    return createSvgElement("circle", {
      cx: distance * Math.sin(angle),
      cy: -distance * Math.cos(angle),
      r: radius,
      fill: zoneColors.get(peer.zone),
      class: peer.state,
      "stroke-width": radius / 5,
    }, createSvgElement("title", {}, description));
  });
  svg.replaceChildren(
    createSvgElement("circle", { r: RING_RADIUS, class: "grid" }),
    createSvgElement("text", { "text-anchor": "middle" }, "a hollow peer is offline"),
    ...markers.filter((marker) => marker.classList.contains("offline")),
    ...markers.filter((marker) => !marker.classList.contains("offline")),
  );
}

/** Returns an even number that is at least `value` and has a round half. */
function roundUpAxis(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(value, 2)));
  return magnitude * [1, 2, 4, 6, 8, 10].find((factor) => factor * magnitude >= Math.max(value, 2));
}

/** Stacks `layers` ({color, getValue}) over the `samples` ({time}), the first at the bottom. */
export function drawStackedChart(svg, samples, layers, formatValue) {
  // An area needs two points.
  if (samples.length === 1) samples = [{ ...samples[0], time: samples[0].time - 1 }, samples[0]];
  const { width, height } = svg.getBoundingClientRect();
  const startTime = samples[0].time;
  const duration = Math.max(samples.at(-1).time - startTime, 1);
  const sumLayers = (sample, layerCount) =>
    computeSum(layers.slice(0, layerCount).map((layer) => layer.getValue(sample)));
  const maxValue = roundUpAxis(Math.max(...samples.map((sample) => sumLayers(sample, layers.length))));
  const scaleX = (time) => MARGIN.left + (time - startTime) / duration * (width - MARGIN.left - MARGIN.right);
  const scaleY = (value) => MARGIN.top + (1 - value / maxValue) * (height - MARGIN.top - MARGIN.bottom);
  const listPoints = (layerCount) =>
    samples.map((sample) => `${scaleX(sample.time)},${scaleY(sumLayers(sample, layerCount))}`);

  const areas = layers.map((layer, index) => createSvgElement("polygon", {
    points: [...listPoints(index + 1), ...listPoints(index).reverse()].join(" "),
    fill: layer.color,
  }));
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
