// Text formats and element construction. Names from the cluster only ever become text nodes.

const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB", "PB", "EB"];

export function formatBytes(byteCount) {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(byteCount, 1)) / 3), 6);
  return `${Number((byteCount / 1000 ** exponent).toPrecision(3))} ${BYTE_UNITS[exponent]}`;
}

export const formatRate = (bytesPerSecond) => `${formatBytes(bytesPerSecond)}/s`;
export const formatCount = (count) => count.toLocaleString("en-US");
export const formatCompactCount = (count) => count.toLocaleString("en-US", { notation: "compact" });
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatTime = (unixSeconds) => new Date(unixSeconds * 1000).toLocaleTimeString("en-GB");
export const computeSum = (values) => values.reduce((sum, value) => sum + value, 0);

export function createElement(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children);
  return element;
}

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createColoredLabel(color, text) {
  const swatch = createElement("span");
  swatch.className = "swatch";
  swatch.style.background = color;
  return createElement("span", swatch, text);
}

export const getElement = (id) => document.getElementById(id);

export function setText(id, text) {
  getElement(id).textContent = text;
}

/** Fills a table. The last cell of a short row spans the remaining columns. */
export function setRows(id, rows) {
  const table = getElement(id);
  table.tBodies[0].replaceChildren(...rows.map((values) => {
    const cells = values.map((value) => createElement("td", value));
    const span = table.rows[0].cells.length - cells.length + 1;
    if (span > 1) cells.at(-1).colSpan = span;
    return createElement("tr", ...cells);
  }));
}
