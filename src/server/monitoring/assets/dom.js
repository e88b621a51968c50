// Element construction and number formats. Strings become text nodes: no code of the page parses HTML.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().filter((child) => child !== null));
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export function createNote(text) {
  return createElement("p", { class: "note" }, text);
}

const renderedData = new Map();

// Replaces the element's children only if `data` changed, so that a refresh keeps selections and scroll offsets.
// A link keeps the keyboard focus.
export function renderIfChanged(id, data, createChildren) {
  const text = JSON.stringify(data);
  if (renderedData.get(id) === text) return;
  renderedData.set(id, text);
  const element = document.getElementById(id);
  const focusedHref = element.contains(document.activeElement) ? document.activeElement.href : undefined;
  element.replaceChildren(...[createChildren(data)].flat().filter((child) => child !== null));
  [...element.querySelectorAll("a")].find((link) => link.href === focusedHref)?.focus({ preventScroll: true });
}

// What a batch or the log waits for, without the error of the last call, which changes during one outage.
export function removeCallError(reason) {
  return reason.replace(/ \((call to .*|no response)\)$/s, "");
}

export function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB"];
  let exponent = 0;
  while (exponent < units.length - 1 && byteCount >= 999.5 * 1000 ** exponent) exponent++;
  return `${Number((byteCount / 1000 ** exponent).toPrecision(3))} ${units[exponent]}`;
}

export function formatDuration(seconds) {
  if (seconds < 59.95) return `${Number(seconds.toFixed(1))} s`;
  const [major, minor, majorUnit, minorUnit] =
    seconds < 3600 ? [60, 1, "min", "s"] : [3600, 60, "h", "min"];
  const total = Math.round(seconds / minor) * minor;
  const remainder = (total % major) / minor;
  return `${Math.floor(total / major)} ${majorUnit}${remainder ? ` ${remainder} ${minorUnit}` : ""}`;
}
