// Builds the page's sections from the embedded report.json, in which null means never or unknown.

/** More steps than this are finer than the pixels of the coverage chart. */
const MAX_CURVE_POINT_COUNT = 400;
const MAX_LISTED_MESSAGE_COUNT = 20;
/** Indexed by exit_code. */
const VERDICTS = [
  ["good", "Passed: no promise was violated."],
  ["bad", "Failed: a promise was violated."],
  ["bad", "Failed: the run did not complete as planned."],
  ["warning", "Slow: a block missed the latency promise."],
];

function formatNumber(value, suffix = "", maximumFractionDigits = 0) {
  return value == null ? "n/a" : value.toLocaleString("en-US", { maximumFractionDigits }) + suffix;
}

function formatMilliseconds(timeMs) {
  return formatNumber(timeMs, " ms", timeMs < 10 ? 2 : 0);
}

function formatSeconds(timeMs) {
  return formatNumber(timeMs / 1000, " s", 2);
}

function formatBytes(byteCount) {
  if (byteCount == null) return "n/a";
  const units = [" B", " kB", " MB", " GB", " TB", " PB"];
  const exponent = Math.floor(Math.log10(Math.max(byteCount, 1)) / 3);
  return formatNumber(byteCount / 1000 ** exponent, units[exponent], 1);
}

/** A percentile of held times is null if it is infinite or if no node was eligible. */
function formatHeldTime(timeMs, blocks) {
  const isInfinite = timeMs === null && blocks.some((block) => block.never_held_count > 0);
  return isInfinite ? "never" : formatMilliseconds(timeMs);
}

function getBlockName(block) {
  return `Block ${block.index}${block.competitor_index > 0 ? `.${block.competitor_index}` : ""}`;
}

/** Returns the points [held_ms, percent of the eligible nodes], including the last node's. */
function computeCoverage(block) {
  const stride = Math.ceil(block.eligible_count / MAX_CURVE_POINT_COUNT);
  return block.held_ms
    .filter((timeMs, node) => block.eligible[node] && timeMs !== null)
    .sort((first, second) => first - second)
    .map((timeMs, index) => [timeMs, (100 * (index + 1)) / block.eligible_count])
    .filter((_, index, points) => (points.length - 1 - index) % stride === 0);
}

function createSection(id, title, description, ...children) {
  return createHtml("section", { id },
    createHtml("h2", {}, title), createHtml("p", {}, description), children);
}

function createFigures(figures) {
  return createHtml("dl", {}, Object.entries(figures).map(([name, value]) =>
    createHtml("div", {}, createHtml("dt", {}, name), createHtml("dd", {}, value))));
}

function createMessageList(className, messages) {
  if (messages.length === 0) return [];
  const lines = messages.slice(0, MAX_LISTED_MESSAGE_COUNT);
  const omittedCount = messages.length - lines.length;
  if (omittedCount > 0) lines.push(`${formatNumber(omittedCount)} more in report.json`);
  return createHtml("ul", { class: className }, lines.map((line) => createHtml("li", {}, line)));
}

function createSummarySection(report) {
  const { summary, blocks } = report;
  const [verdictClass, verdict] = VERDICTS[report.exit_code];
  const labels = [
    report.mode, report.fidelity, formatNumber(report.node_count, " nodes"),
    `scale ${report.scale}`, report.protocol, `seed ${report.seed}`, ...report.conditions,
  ];
  return createHtml("section", { id: "summary" },
    createHtml("p", {}, labels.filter(Boolean).join(" · ")),
    createHtml("p", { id: "verdict", class: verdictClass }, verdict),
    createMessageList("bad", report.failures),
    createMessageList("bad", report.violations.map(({ promise, node, block_id, message }) =>
      `Promise ${promise}, node ${node}, block ${block_id.slice(0, 8)}: ${message}`)),
    createMessageList("warning",
      report.host.distortions.map((reason) => `The host distorted the times: ${reason}`)),
    createFigures({
      "Median t95": formatHeldTime(summary.median_t95_ms, blocks),
      "Worst t95": formatHeldTime(summary.worst_t95_ms, blocks),
      "Worst t100": formatHeldTime(summary.worst_t100_ms, blocks),
      "Hop delay p99": formatMilliseconds(summary.hop_delay_p99_ms),
      "CPU per node, block": formatMilliseconds(summary.cpu_ms_per_node_and_block),
      "Peak node memory": formatBytes(summary.peak_node_rss_bytes),
    }));
}

function createTimelineSection(blocks, faults) {
  const blockRows = blocks.map((block) => {
    const lastHeldMs = block.coverage.at(-1)?.[0] ?? 0;
    return {
      label: getBlockName(block),
      note: `t95 ${formatHeldTime(block.t95_ms, [block])}`,
      start: block.published_at_ms,
      end: block.published_at_ms + (block.t95_ms ?? lastHeldMs),
      tailEnd: block.published_at_ms + lastHeldMs,
    };
  });
  const lastTimeMs = Math.max(
    ...blockRows.map((row) => row.tailEnd),
    ...faults.map((fault) => (fault.ended_at_ms ?? fault.started_at_ms) + fault.recovery_ms));
  const describeRecovery = (fault) => {
    if (fault.ended_at_ms === null) return "until the end of the run";
    if (fault.recovery_ms === null) return "not recovered";
    return `recovered in ${formatMilliseconds(fault.recovery_ms)}`;
  };
  const faultRows = faults.filter((fault) => fault.started_at_ms !== null).map((fault) => ({
    label: `${fault.kind} × ${formatNumber(fault.nodes.length)}`,
    note: describeRecovery(fault),
    className: "fault",
    start: fault.started_at_ms,
    end: fault.ended_at_ms ?? lastTimeMs,
    tailEnd: fault.recovery_ms === null ? lastTimeMs : fault.ended_at_ms + fault.recovery_ms,
  }));
  const rows = [...blockRows, ...faultRows].sort((first, second) => first.start - second.start);
  return createSection("timeline", "Timeline",
    "Blocks are blue: solid until t95, translucent until the last node. Faults are red, with " +
    "their node count: solid while active, translucent until the nodes have recovered.",
    createBarChart("Blocks and faults by time since the start", formatSeconds, rows));
}

function createBlocksSection(blocks, selectBlock) {
  const createSelector = (block) => {
    const input = createHtml("input", { type: "radio", name: "block" });
    input.disabled = !block.published;
    input.addEventListener("change", () => selectBlock(block));
    const suffix = block.published ? "" : " (not published)";
    return createHtml("label", { title: block.block_id }, input, " ", getBlockName(block), suffix);
  };
  return createSection("blocks", "Blocks",
    "t95 is the time from the publish call until 95% of the eligible nodes hold the block. " +
    "Select a block for the next three sections.",
    createTable(blocks, {
      "Block": createSelector,
      "Size": (block) => formatBytes(block.transaction_bytes),
      "Producer": (block) => block.producer,
      "Uplink": (block) => formatNumber(block.producer_uplink_mbps, " Mbit/s"),
      "Eligible": (block) => formatNumber(block.eligible_count),
      "Never held": (block) => formatNumber(block.never_held_count),
      "Floor": (block) => formatMilliseconds(block.floor_ms),
      "Limit": (block) => formatMilliseconds(block.limit_ms),
      "t50": (block) => formatHeldTime(block.t50_ms, [block]),
      "t95": (block) => formatHeldTime(block.t95_ms, [block]),
      "t100": (block) => formatHeldTime(block.t100_ms, [block]),
    }));
}

function createCoverageSection(blocks, selectedBlock) {
  const title = `Coverage over time: ${getBlockName(selectedBlock)}`;
  const otherBlocks = blocks.filter((block) => block !== selectedBlock);
  const curves = [...otherBlocks, selectedBlock].map((block) => ({
    label: getBlockName(block),
    className: block === selectedBlock ? "selected" : "",
    points: block.coverage,
  }));
  // One slow node of another block must not compress the selected curve.
  const maximum = Math.max(
    selectedBlock.coverage.at(-1)?.[0] ?? 0, ...blocks.map((block) => block.t95_ms ?? 0));
  return createSection("coverage", title,
    "Share of the eligible nodes that hold the block, from the publish call. Other blocks are grey.",
    createDistributionChart({ title, formatTick: formatMilliseconds, maximum, curves }));
}

function createTimeSection(block) {
  const { usage, last_nodes: lastNodes, full_downlinks: fullDownlinks } = block;
  const formatTime = (timeMs) => formatHeldTime(timeMs, [block]);
  const formatShare = (share) => formatNumber(share === null ? null : 100 * share, "%");
  const formatEntries = (object, formatValue) => Object.entries(object)
    .map(([name, value]) => `${name.replaceAll("_", " ")} ${formatValue(value)}`).join(", ") || "n/a";
  const createText = (...parts) => createHtml("p", {}, parts);
  return createSection("time", `Where the time goes: ${getBlockName(block)}`,
    "When the eligible nodes had finished each phase, and its share of their time until 90% held " +
    "the block.",
    createTable(block.phases, {
      "Phase": (phase) => phase.name,
      "First": (phase) => formatTime(phase.first_ms),
      "Half": (phase) => formatTime(phase.p50_ms),
      "90%": (phase) => formatTime(phase.p90_ms),
      "All": (phase) => formatTime(phase.p100_ms),
      "Share": (phase) => formatShare(usage.waiting_for[phase.name]),
    }),
    createText("How busy the machines were in that time. Each thread can add 100%."),
    createTable(["receivers", "producer"], {
      "Machines": (role) => role,
      "Computing": (role) => formatShare(usage[role].computing),
      "Waiting for a core": (role) => formatShare(usage[role].waiting_for_core),
      "Uplink": (role) => formatShare(usage[role].uplink),
      "Downlink": (role) => formatShare(usage[role].downlink),
      "Disk": (role) => formatShare(usage[role].disk),
    }),
    createText(`Why the last tenth was last: ${formatEntries(lastNodes.causes, formatNumber)}.`),
    createTable(lastNodes.slowest, {
      "Node": (node) => node.node,
      "Held": (node) => formatTime(node.held_ms),
      "Cause": (node) => node.cause.replaceAll("_", " "),
      "Slowest phase": (node) => node.phase ?? "n/a",
      "Over the median": (node) => formatMilliseconds(node.excess_ms),
      "Downlink": (node) => formatNumber(node.downlink_mbps, " Mbit/s"),
      "Downlink busy": (node) => formatShare(node.downlink_share),
      "Disk": (node) => formatNumber(node.disk_mb_per_s, " MB/s"),
      "Needed": (node) => formatBytes(node.needed_bytes),
    }),
    createText(`t95 by class: ${formatEntries(block.t95_ms_by_class, formatTime)}. `,
      fullDownlinks.node_count === 0 ? "No downlink was full." :
        `Full downlinks: ${formatNumber(fullDownlinks.node_count)}, which carried ` +
        `${formatNumber(fullDownlinks.median_received_bytes_ratio, "", 2)} times the needed bytes.`));
}

function createStagesSection(block) {
  const title = `Time by stage: ${getBlockName(block)}`;
  const createRows = (prefix, stages) => stages.map((stage) => ({
    label: prefix + stage.name,
    note: [stage.p50_ms, stage.p95_ms].map((time) => formatHeldTime(time, [block])).join(" / "),
    end: stage.p50_ms ?? 0,
    tailEnd: stage.p95_ms,
  }));
  return createSection("stages", title,
    "Time from the publish call until a node reached the stage: solid to the median, translucent " +
    "to the 95th percentile. Nodes that skipped the stage or restarted later are not included.",
    createBarChart(title, formatMilliseconds, [
      ...createRows("producer: ", block.producer_stages),
      ...createRows("", block.receiver_stages),
    ]));
}

function createTrafficSection({ traffic, summary, node_count: nodeCount }) {
  const createRow = (label, byteCount) => ({
    label,
    note: `${formatBytes(byteCount)}, ${formatBytes(byteCount / nodeCount)} per node`,
    end: byteCount,
  });
  return createSection("traffic", "Bytes",
    "Totals of the run. A node requires 1.1 × (6 B per transaction + the bytes that its pool lacks).",
    createBarChart("Bytes", formatBytes, [
      createRow("Required", traffic.required_bytes),
      createRow("Sent", traffic.sent_bytes),
      createRow("Delivered", traffic.delivered_bytes),
    ]),
    createFigures({
      "Delivered / required": formatNumber(summary.wire_bytes_ratio, "", 2),
      "Held without a fetch": formatNumber(summary.stream_only_percent, "%", 1),
      "Packets sent": formatNumber(traffic.sent_packet_count),
      "Dropped in queues": formatNumber(traffic.uplink_drop_count + traffic.downlink_drop_count),
      "Lost on paths": formatNumber(traffic.path_loss_count),
    }));
}

function renderReport(report) {
  const publishedBlocks = report.blocks.filter((block) => block.published);
  for (const block of publishedBlocks) block.coverage = computeCoverage(block);
  const blockCharts = createHtml("div", {});
  const selectBlock = (block) => blockCharts.replaceChildren(
    createCoverageSection(publishedBlocks, block), createTimeSection(block),
    createStagesSection(block));
  document.querySelector("main").append(
    createSummarySection(report),
    createTimelineSection(publishedBlocks, report.faults),
    createBlocksSection(report.blocks, selectBlock),
    blockCharts,
    createTrafficSection(report));
  document.querySelector("#blocks input:enabled")?.click();
}

renderReport(JSON.parse(document.getElementById("report-data").textContent));
