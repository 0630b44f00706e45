// Elements, tables and SVG charts. Strings are only ever appended as text nodes.

const CHART_WIDTH = 1000;
const ROW_HEIGHT = 20;
const AXIS_HEIGHT = 24;

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(Infinity));
  return element;
}

function createHtml(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

function createSvg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

/** columns maps each heading to a function that returns a row's cell. */
function createTable(rows, columns) {
  const createRow = (tag, cells) =>
    createHtml("tr", {}, cells.map((cell) => createHtml(tag, {}, cell)));
  const getCells = (row) => Object.values(columns).map((getCell) => getCell(row));
  return createHtml("table", {},
    createHtml("thead", {}, createRow("th", Object.keys(columns))),
    createHtml("tbody", {}, rows.map((row) => createRow("td", getCells(row)))));
}

function createLabel(x, y, anchor, text) {
  return createSvg("text", { x, y, "text-anchor": anchor }, text);
}

/** Returns an SVG element with a horizontal axis from 0 to at least maximum, and its scale. */
function createChart({ title, left, right, height, maximum, formatTick }) {
  const minimumStep = Math.max(maximum / 8, 1);
  const magnitude = 10 ** Math.floor(Math.log10(minimumStep));
  const step = magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= minimumStep);
  const axisEnd = step * Math.max(1, Math.ceil(maximum / step));
  const getX = (value) => left + ((right - left) * value) / axisEnd;
  const viewBox = `0 0 ${CHART_WIDTH} ${height + AXIS_HEIGHT}`;
  const svg = createSvg("svg", { viewBox, role: "img", "aria-label": title });
  for (let tick = 0; tick <= axisEnd; tick += step) {
    const x = getX(tick);
    svg.append(
      createSvg("line", { class: "grid", x1: x, x2: x, y1: 0, y2: height }),
      createLabel(x, height + AXIS_HEIGHT / 2, "middle", formatTick(tick)));
  }
  return { svg, getX };
}

/**
 * Draws each row as a solid bar from start to end and a translucent bar from end to tailEnd, with
 * its label on the left and its note on the right.
 */
function createBarChart(title, formatTick, rows) {
  const [left, right] = [200, 790];
  const maximum = Math.max(0, ...rows.map((row) => row.tailEnd ?? row.end));
  const height = rows.length * ROW_HEIGHT;
  const { svg, getX } = createChart({ title, left, right, height, maximum, formatTick });
  rows.forEach(({ label, note, className = "", start = 0, end, tailEnd = end }, index) => {
    const y = (index + 0.5) * ROW_HEIGHT;
    const createBar = (from, to, part) => createSvg("rect", {
      class: `${part} ${className}`,
      x: getX(from),
      y: y - 6,
      width: Math.max(1, getX(to) - getX(from)),
      height: 12,
    });
    if (tailEnd > end) svg.append(createBar(end, tailEnd, "tail"));
    svg.append(
      createBar(start, end, "bar"),
      createLabel(left - 10, y, "end", label),
      createLabel(right + 10, y, "start", note));
  });
  return svg;
}

/** Draws step curves. Each has points [value, percent] in ascending order. */
function createDistributionChart({ title, formatTick, maximum, curves }) {
  const [left, right, height] = [50, 960, 300];
  const { svg, getX } = createChart({ title, left, right, height, maximum, formatTick });
  const getY = (percent) => height - ((height - 8) * percent) / 100;
  for (const percent of [0, 25, 50, 75, 95, 100]) {
    const y = getY(percent);
    const className = percent === 95 ? "reference" : "grid";
    svg.append(
      createSvg("line", { class: className, x1: left, x2: right, y1: y, y2: y }),
      createLabel(left - 8, y, "end", `${percent}%`));
  }
  for (const { label, className, points } of curves) {
    const steps = points
      .filter(([value]) => getX(value) <= right)
      .map(([value, percent]) => `H${getX(value).toFixed(1)}V${getY(percent).toFixed(1)}`);
    const path = `M${left} ${getY(0)}${steps.join("")}H${right}`;
    svg.append(
      createSvg("path", { class: `curve ${className}`, d: path }, createSvg("title", {}, label)));
  }
  return svg;
}
