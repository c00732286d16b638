// Draws the report from the data that src/html.rs puts in the page.
"use strict";

const byId = (id) => document.getElementById(id);
const data = JSON.parse(byId("data").textContent);
const { report, nodes, blocks } = data;

const BLUE = "#2563b0", GREY = "#9aa3b0", RED = "#c62f2f", AMBER = "#e8a013", PURPLE = "#8b6bb8";
const LIME = "#b9cf4a", PINK = "#e07ab1";

const count = (n) => n.toLocaleString("en");
const digits = (x) => String(Number(x.toPrecision(3)));
const ms = (wait) => (wait === null ? "never" : `${Math.round(wait)} ms`);
// Rounds down, so that only a share of exactly 1 reads as 100%.
const percent = (share) => `${Math.floor(share * 1e4 + 1e-9) / 100}%`;
const lines = (...texts) => texts.filter(Boolean).map(echarts.format.encodeHTML).join("<br>");
// The charts have a column for each lane of each slot.
const columnName = (column) =>
  (report.lanes > 1 ? `${Math.floor(column / report.lanes)}.${column % report.lanes}` : `${column}`);
const COLUMNS = report.lanes > 1 ? "slot.lane" : "slot";
const axis = (name, nameGap, more) => ({ name, nameGap, nameLocation: "middle", ...more });

function add(parent, tag, text, className = "") {
  return parent.appendChild(Object.assign(document.createElement(tag), { textContent: text, className }));
}

function chart(id, option, height) {
  if (height) byId(id).style.height = `${height}px`;
  const drawn = echarts.init(byId(id));
  drawn.setOption({ animation: false, grid: { left: 64, right: 24, top: 36, bottom: 44 }, ...option });
  addEventListener("resize", () => drawn.resize());
  return drawn;
}

function tile(row, label, value, detail, className = "") {
  const box = add(byId(row), "div", "", `tile ${className}`);
  add(box, "span", label);
  add(box, "b", value);
  add(box, "p", detail);
}

function drawSummary() {
  document.title = `${report.name}: Kestrel Turbine report`;
  byId("name").textContent = report.name;
  byId("outcome").textContent = data.passed ? "passed" : "failed";
  byId("outcome").className = data.passed ? "held" : "broken";
  byId("about").textContent =
    `${count(report.nodes)} ${report.mode === "sim" ? "simulated nodes" : "node processes"}, ` +
    `${count(report.slots)} slots${report.lanes > 1 ? ` of ${report.lanes} lanes` : ""}, seed ${report.seed}. ` +
    `Measured: ${count(report.blocks)} blocks, ${count(report.pairs)} pairs (a pair is one block at one live node). ` +
    `${count(report.judged_blocks)} of the blocks were within the bounds of the timeliness promise.`;
  byId("scenario").textContent = data.scenario;

  const { slots, unreported_pairs, false_reports } = report.equivocations;
  const found = (concern) => count(report.finding_counts[concern] ?? 0);
  const details = {
    integrity: `${found("integrity")} blocks differed from what was signed`,
    equivocation: `${slots} slots signed twice; ${count(unreported_pairs)} proofs missed, ${count(false_reports)} false`,
    timeliness: `${count(report.repaired)} pairs needed repair, ${count(report.silent)} went unreported`,
    immutability: `${found("immutability")} blocks changed`,
    durability: `${report.lost_rooted_blocks + report.unsafe_prunes} blocks lost, ${report.not_caught_up} nodes behind`,
  };
  for (const [promise, verdict] of Object.entries(report.verdicts)) {
    const detail = [details[promise], data.caveats[promise]].filter(Boolean).join("; ");
    tile("promises", promise, verdict.replace("_", " "), detail, verdict);
  }

  const { after_last_byte_ms: waits, direct_ms: limit, two_thirds_stake_ms: quorum } = report;
  const ratio = (value) => (value === null ? "unknown" : `${value.toFixed(2)}×`);
  if (report.pairs > 0) {
    tile("figures", "Wait, p99", ms(waits.p99), `one direct packet takes ${ms(limit.p99)}`);
    for (const kind of ["lane", "region"].filter((kind) => report[`per_${kind}`].length > 1)) {
      const { name, after_last_byte_ms, direct_ms } = report[`worst_${kind}`];
      tile("figures", `Worst ${kind}, p99`, ms(after_last_byte_ms.p99),
        `${kind} ${name}, where one direct packet takes ${ms(direct_ms.p99)}`);
    }
    tile("figures", "Wait, median", ms(waits.p50), `one direct packet takes ${ms(limit.p50)}`);
    tile("figures", "Until connected, p99", ms(report.connected_ms.p99), `median: ${ms(report.connected_ms.p50)}`);
    tile("figures", "Two thirds of stake", ms(quorum.p50), `slowest block: ${ms(quorum.max)}`);
    tile("figures", "Worst block on time", percent(report.worst_block_on_time),
      `worst node: ${percent(report.worst_node_on_time)}; ` +
      `timed from the last byte: ${percent(report.worst_block_within_1s_of_last_byte)}`);
    tile("figures", "Needed a later wave", percent(report.later_wave_pairs / report.pairs),
      `${count(report.later_wave_pairs)} of ${count(report.pairs)} pairs`);
    const toDead = report.dead_node_bytes_per_block_byte;
    tile("figures", "Bytes on the wire", ratio(report.wire_bytes_per_block_byte),
      `the busiest sends ${ratio(report.max_egress_per_block_byte)}` +
      (toDead === null ? "" : `; a dead node is sent ${ratio(toDead)}`));
  }

  byId("findings").hidden = report.findings.length === 0;
  for (const { concern, node, slot, lane, why } of report.findings) {
    const where = [concern, node !== null && `node ${node}`, slot !== null && `slot ${slot}`,
      lane !== undefined && `lane ${lane}`];
    add(byId("findings").querySelector("ul"), "li", `${where.filter(Boolean).join(", ")}: ${why}`);
  }
}

function drawWaits() {
  const percentile = (share) => `p${Number((100 - share * 100).toFixed(5))}`;
  const line = (name, points, color) => ({ name, type: "line", data: points, color, symbol: "none" });
  chart("waits", {
    legend: { top: 0 },
    tooltip: {
      trigger: "axis",
      axisPointer: { axis: "y" },
      formatter: (points) => lines(...points.map(({ seriesName, value: [wait, share] }) =>
        `${seriesName}: ${ms(wait)} at p${(100 - share * 100).toFixed(share < 0.01 ? 3 : 1)}`)),
    },
    xAxis: axis("ms after the last byte", 28, { type: "value" }),
    yAxis: { type: "log", inverse: true, max: 1, axisLabel: { formatter: percentile }, axisLine: { onZero: false } },
    series: [line("whole block", data.waits, BLUE), line("one packet sent direct", data.limit, GREY)],
  });
}

function drawEgress() {
  const blockBytes = data.block_bytes;
  const points = (faulty) => nodes
    .map((node, index) => [node.stake_share * 100, node.bytes_sent / blockBytes, index])
    .filter(([, egress, index]) => egress > 0 && blockBytes > 0 && nodes[index].faults.length > 0 === faulty);
  const symbolSize = nodes.length > 300 ? 4 : 8;
  const dots = (faulty, color) => ({ type: "scatter", data: points(faulty), color, symbolSize, progressive: 0 });
  chart("egress", {
    tooltip: { formatter: ({ value: [, egress, index] }) => lines(describe(index), `sent ${digits(egress)}×`) },
    xAxis: axis("share of stake", 28, { type: "log", axisLabel: { formatter: (x) => `${digits(x)}%`, hideOverlap: true } }),
    yAxis: axis("bytes sent per block byte", 44, { type: "log" }),
    series: [dots(true, GREY), dots(false, BLUE)],
  });
}

// The report's entry for each column. One in which nothing was measured has none.
function blockBySlot() {
  const bySlot = Array.from({ length: report.slots * report.lanes });
  for (const block of report.per_block) bySlot[block.height * report.lanes + block.lane] = block;
  return bySlot;
}

function drawRates() {
  const bySlot = blockBySlot();
  const helped = (block) => block.later_wave_pairs / block.pairs;
  chart("rates", {
    grid: { left: 64, right: 64, top: 36, bottom: 44 },
    legend: { top: 0 },
    tooltip: { trigger: "axis", formatter: ([{ dataIndex: slot }]) => {
      const block = bySlot[slot];
      if (!block) return lines(`slot ${columnName(slot)}: not measured`);
      return lines(`slot ${columnName(slot)}, led by node ${block.leader}`,
        block.rate && `${block.shreds_per_set} shreds of each set: ${digits(block.rate)}×`,
        `${count(block.later_wave_pairs)} of ${count(block.pairs)} nodes needed a later wave`);
    } },
    xAxis: axis(COLUMNS, 28, { type: "category", data: [...bySlot.keys()].map(columnName) }),
    yAxis: [
      axis("shreds per data shred", 40, { min: 1 }),
      axis("share of nodes", 44, { min: 0, max: 1, splitLine: { show: false }, axisLabel: { formatter: percent } }),
    ],
    series: [
      { name: "rate", type: "line", color: BLUE, z: 3, data: bySlot.map((block) => block?.rate ?? null) },
      { name: "needed a later wave", type: "bar", color: LIME, yAxisIndex: 1,
        data: bySlot.map((block) => (block ? helped(block) : null)) },
    ],
  });
}

function drawZones() {
  const sizes = blockBySlot().map((block) => [...(block?.zone_sizes ?? [])].sort((a, b) => b - a));
  const most = sizes.reduce((most, zones) => Math.max(most, zones.length), 1);
  const shades = [BLUE, "#7fb0de", "#4a88c7", "#b5d2ee"];
  chart("zones", {
    tooltip: { trigger: "axis", formatter: ([{ dataIndex: slot }]) =>
      lines(`slot ${columnName(slot)}`, sizes[slot].length ? `zones of ${sizes[slot].join(", ")}` : "not measured") },
    xAxis: axis(COLUMNS, 28, { type: "category", data: [...sizes.keys()].map(columnName) }),
    yAxis: axis("nodes", 44, { minInterval: 1 }),
    series: Array.from({ length: most }, (_, place) => ({
      type: "bar", stack: "zones", color: shades[place % shades.length], progressive: 0,
      data: sizes.map((zones) => zones[place] ?? null),
    })),
  });
}

function describe(index) {
  const { city, stake_share } = nodes[index];
  return `node ${index}, ${city}, ${digits(stake_share * 100)}% of stake`;
}

// The heat map draws at most this many cells. Where there are more, each shows the worst of a group.
const MOST_ROWS = 100, MOST_COLUMNS = 150;

// What a cell can show, from the least to the most alarming. Waits that the first wave alone ended on
// time rank between 0 and LATER_WAVE.
const UNMEASURED = -4, LEADER = -3, FAULT = -2, EQUIVOCATED = -1;
const LATER_WAVE = 5e8, LATE = 1e9, REPAIRED = 2e9, NEVER = 3e9;

function cellAt(index, slot) {
  const { cells, faults } = nodes[index], cell = cells[slot];
  if (typeof cell === "number") return { rank: Math.max(cell, 0), wait: cell };
  if (cell === "never") return { rank: NEVER, says: "never completed" };
  if (cell === "leader") return { rank: LEADER, says: "the leader" };
  const [kind, wait] = Object.entries(cell ?? {})[0] ?? [];
  const waited = (rank, how) => ({ rank: rank + Math.max(wait, 0), says: `${how}: ${ms(wait)}` });
  if (kind === "later_wave") return waited(LATER_WAVE, "needed a later wave");
  if (kind === "late") return waited(LATE, "late");
  if (kind === "repaired") return waited(REPAIRED, "repaired");
  const fault = faults.find(([, first, last]) => first <= slot && slot <= last);
  if (fault) return { rank: FAULT, says: `fault: ${fault[0]}` };
  if (kind === "equivocated") return { rank: EQUIVOCATED, says: `equivocated; proof reported: ${ms(wait)}` };
  return { rank: UNMEASURED, says: "not measured" };
}

function worstCell(indices, slots) {
  let worst = { rank: -Infinity };
  for (const index of indices) {
    for (const slot of slots) {
      const cell = cellAt(index, slot);
      if (cell.rank > worst.rank) worst = { ...cell, index, slot };
    }
  }
  return worst;
}

function chunks(items, size) {
  return Array.from({ length: Math.ceil(items.length / size) }, (_, i) => items.slice(i * size, (i + 1) * size));
}

// Nodes with the same faults share rows, so that healthy nodes do not hide them.
function heatRows(indices) {
  const groups = new Map([["", []]]);
  for (const index of indices) {
    const faults = nodes[index].faults.map(([kind, first]) => `${kind} at ${columnName(first)}`).join(" + ");
    if (!groups.has(faults)) groups.set(faults, []);
    groups.get(faults).push(index);
  }
  const size = Math.ceil(indices.length / MOST_ROWS);
  return [...groups].flatMap(([faults, members]) => chunks(members, size).map((row, place) => ({
    indices: row,
    label: faults && place === 0 ? `${faults} · node ${row[0]}` : `node ${row[0]}`,
    first: place === 0,
  })));
}

function heatLegend() {
  const slowest = nodes.reduce((most, { cells }) =>
    cells.reduce((most, cell) => (typeof cell === "number" ? Math.max(most, cell) : most), most), 1);
  const shades = ["#e3eefa", "#b5d2ee", "#7fb0de", "#4a88c7", "#2563b0", "#123c75"];
  const step = [5, 10, 20, 25, 50, 75, 100, 200].find((s) => s * shades.length > slowest) ?? 400;
  return [
    ...shades.map((color, i) => (i + 1 < shades.length
      ? { gte: i * step, lt: (i + 1) * step, color, label: `< ${(i + 1) * step} ms` }
      : { gte: i * step, lt: LATER_WAVE, color, label: `≥ ${i * step} ms` })),
    { gte: LATER_WAVE, lt: LATE, color: LIME, label: "later wave" },
    { gte: LATE, lt: NEVER, color: AMBER, label: "late or repaired" },
    { gte: NEVER, color: RED, label: "never" },
    { value: EQUIVOCATED, color: PINK, label: "equivocated" },
    { value: FAULT, color: PURPLE, label: "fault" },
    { value: LEADER, color: "#35a06b", label: "leader" },
    { value: UNMEASURED, color: "#dcdcdc", label: "not measured" },
  ];
}

function drawHeat() {
  const heat = chart("heat", {
    grid: { left: 170, right: 24, top: 36, bottom: 44 },
    visualMap: { type: "piecewise", pieces: heatLegend(), dimension: 2, orient: "horizontal", top: 0, left: "center",
      itemWidth: 12, itemHeight: 12, textGap: 4, hoverLink: false },
    xAxis: axis(COLUMNS, 28, { type: "category" }),
    yAxis: { type: "category", inverse: true },
    series: [{ type: "heatmap", progressive: 0 }],
  }, Math.min(640, 140 + 10 * nodes.length));
  const allNodes = [...nodes.keys()], allSlots = [...nodes[0].cells.keys()];

  function show(indices, slots) {
    const rows = heatRows(indices), columns = chunks(slots, Math.ceil(slots.length / MOST_COLUMNS));
    const worst = rows.map((row) => columns.map((column) => worstCell(row.indices, column)));
    const labelled = (y) => rows.length <= 40 || rows[y].first || (y % 5 === 0 &&
      !rows.slice(Math.max(0, y - 2), y + 3).some((row) => row.first));
    heat.setOption({
      tooltip: { formatter: ({ value: [x, y] }) => {
        const { index, slot, says, wait } = worst[y][x], cells = rows[y].indices.length * columns[x].length;
        return lines(cells > 1 && `the worst of ${cells}:`, describe(index), `slot ${columnName(slot)}: ${says ?? ms(wait)}`);
      } },
      xAxis: { data: columns.map((column) => columnName(column[0])) },
      yAxis: { data: rows.map((row) => row.label), axisLabel: { interval: labelled, width: 160, overflow: "truncate" } },
      series: [{ data: worst.flatMap((row, y) => row.map((cell, x) => [x, y, cell.rank])) }],
    });
    const grouped = rows.length < indices.length || columns.length < slots.length;
    byId("heat-about").textContent = "The wait after the last byte. Nodes are in order of stake, and the faulty come last." +
      (grouped ? " Each cell shows the worst of a group: click one to open it." : "");
    byId("zoom-out").hidden = indices.length === allNodes.length && slots.length === allSlots.length;
    heat.off("click");
    if (!grouped) return;
    heat.on("click", ({ value: [x, y] }) => show(
      rows.length < indices.length ? rows[y].indices : indices,
      columns.length < slots.length ? columns[x] : slots));
  }
  byId("zoom-out").onclick = () => show(allNodes, allSlots);
  show(allNodes, allSlots);
}

// The row of each block, and the first row of each lane. A lane's rooted chain takes its first row. Each
// other branch takes the lowest of the lane's rows that is free for its length.
function forkRows() {
  const branches = [], branchOf = [];
  blocks.forEach((block, index) => {
    if (block.fate === "rooted") return;
    let branch = branchOf[block.parent];
    if (!branch || branch.last !== block.parent) {
      branch = { lane: block.lane, from: blocks[block.parent]?.slot ?? -1 };
      branches.push(branch);
    }
    branchOf[index] = Object.assign(branch, { last: index, until: block.slot });
  });
  const lanes = Array.from({ length: report.lanes }, () => [Infinity]);
  for (const branch of branches) {
    const busyUntil = lanes[branch.lane], free = busyUntil.findIndex((until) => until <= branch.from);
    branch.row = free < 0 ? busyUntil.length : free;
    busyUntil[branch.row] = branch.until;
  }
  const firstRows = lanes.map((_, lane) => lanes.slice(0, lane).flat().length);
  return { firstRows, rows: blocks.map(({ lane }, index) => firstRows[lane] + (branchOf[index]?.row ?? 0)) };
}

function drawForks() {
  const { rows, firstRows } = forkRows(), depth = rows.reduce((a, b) => Math.max(a, b), 1);
  const place = (index) => [blocks[index].slot, rows[index]];
  const fates = { rooted: BLUE, lost: AMBER, broken: RED, "not sent": GREY };
  const edge = (block, index) => {
    const from = block.parent === null ? [-1, firstRows[block.lane]] : place(block.parent), to = place(index);
    return { coords: [from, [from[0] + 0.6, to[1]], to] };
  };
  const dots = ([fate, color]) => ({
    name: fate, type: "scatter", color, itemStyle: { opacity: 1 }, z: 3,
    data: blocks.flatMap((block, index) => (block.fate !== fate ? [] : [{
      value: [...place(index), index],
      symbol: block.equivocated ? "diamond" : "circle",
      symbolSize: block.equivocated ? 14 : 9,
    }])),
  });
  const long = report.slots > MOST_COLUMNS;
  chart("forks", {
    grid: { left: 24, right: 24, top: 36, bottom: long ? 90 : 44 },
    legend: { top: 0, data: Object.keys(fates) },
    dataZoom: long ? [{ startValue: -1, endValue: MOST_COLUMNS, filterMode: "none" }] : [],
    tooltip: { formatter: ({ value: [, , index] }) => {
      const { slot, lane, id, leader, len, fate, completed_by } = blocks[index];
      return lines(`slot ${columnName(slot * report.lanes + lane)}, ${id}: ${fate}`, `${count(len)} bytes from node ${leader}`,
        `completed by ${count(completed_by)} nodes`);
    } },
    xAxis: axis("slot", 28, { min: -1, max: report.slots, minInterval: 1, splitLine: { show: false },
      axisLine: { onZero: false }, axisLabel: { showMinLabel: false, showMaxLabel: false } }),
    yAxis: { show: false, min: -0.7, max: depth + 0.5 },
    series: [
      { type: "lines", coordinateSystem: "cartesian2d", polyline: true, silent: true, clip: true,
        lineStyle: { color: GREY, width: 1.2, opacity: 0.8 }, data: blocks.map(edge) },
      ...Object.entries(fates).map(dots),
    ],
  }, Math.min(600, (long ? 180 : 130) + 16 * depth));
}

drawSummary();
drawWaits();
drawEgress();
drawRates();
drawZones();
drawHeat();
drawForks();
