// Shows what the nodes say. Their words only ever become text, never markup.

import { SPAN_MILLIS, draw, linear, logarithmic } from "./chart.js";
import { Node, Service, quantile, sum } from "./nodes.js";

const ROUND_MILLIS = 500;
/** A large cluster is read less often, so that the browser keeps up. */
const MILLIS_FOR_A_PROCESS = 10;
const EPOCHS_SHOWN = 6;
const MOST_LARGE_CARDS = 3;
/** In a larger cluster a process that is well is only a tile with its name, and the others' cards stand on top. */
const MOST_CARDS = 32;
/** Nodes refuse payments at 1. The alert has the same limit. */
const MOST_UNARCHIVED = 0.25;
const BACKUP_BEHIND_SECONDS = 30;
const TONES = { serving: "good", standby: "good", witness: "busy", joining: "busy", fetching: "busy", sealed: "busy", draining: "busy", "out of reach": "busy" };
const STAGES = {
  recovering: () => "Reading its own disk",
  waiting: () => "Looking for a replica to fetch from",
  copying: (source) => `Copying a checkpoint from ${source}`,
  loading: () => "Loading the checkpoint",
  "catching up": (source) => `Catching up with ${source}`,
  ready: () => "Caught up, and waiting to be admitted",
};

const sleep = (millis) => new Promise((resolve) => setTimeout(resolve, millis));
const find = (selector, within = document) => within.querySelector(selector);
const copyOf = (template) => find(template).content.firstElementChild.cloneNode(true);
const make = (tag, text) => Object.assign(document.createElement(tag), { textContent: text });

const orDash = (format) => (value) => (Number.isFinite(value) ? format(value) : "–");
const count = orDash((value) => Math.round(value).toLocaleString("en"));
const brief = orDash((value) => value.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 }));
const percent = orDash((share) => `${(share * 100).toFixed(1)}%`);
const size = orDash((bytes) => (bytes < 1e9 ? `${count(bytes / 1e6)} MB` : `${(bytes / 1e9).toFixed(1)} GB`));
const wait = orDash((seconds) => (seconds < 1 ? `${+(seconds * 1000).toPrecision(2)} ms` : `${+seconds.toPrecision(2)} s`));

const isDecided = (answer) => answer.class === "decided";

const isRouter = (process) => process.isRouter;
const hasReplica = (process) => process.shard !== undefined;
const isSpare = (process) => !isRouter(process) && !hasReplica(process);
const unreachable = (scrape) => scrape.samples("router_shard_unreachable").filter((it) => it.value).map((it) => +it.shard);
const shardsNamed = (shards) => (shards.length > 3 ? `${shards.length} shards` : `shard${shards.length > 1 ? "s" : ""} ${shards.join(", ")}`);

function say(element, text, tone) {
  element.textContent = text;
  element.dataset.tone = tone;
}

/** A node that does not answer this browser may be well all the same. Its peers know, and a router has none. */
function stateOf(node, scrapes) {
  const hears = (scrape) => scrape.samples("peer_heard").some(({ peer, value }) => peer === node.name && value);
  if (node.scrape) return node.scrape.chosen("state").state;
  return scrapes.some(hears) ? "out of reach" : scrapes.length && !isRouter(node) ? "down" : "no answer";
}

/** The shards that no node is seen to serve, and that no router reaches either. */
function stoppedShards(nodes, scrapes) {
  const lists = scrapes.filter((scrape) => scrape.value("entry_point")).map((scrape) => new Set(unreachable(scrape)));
  const isStopped = ([shard, replicas]) =>
    !replicas.some((node) => node.scrape?.value("ready")) && lists.every((list) => list.has(shard));
  return [...Map.groupBy(nodes, (node) => node.shard)].filter(isStopped).map(([shard]) => shard);
}

/** The worst that can be said of the cluster, and its tone. */
function verdict(processes, scrapes) {
  const [nodes, routers] = [processes.filter(hasReplica), processes.filter(isRouter)];
  const inState = (group, state) => group.filter((process) => process.state === state).length;
  const stopped = stoppedShards(nodes, scrapes);
  if (!scrapes.length) return ["No node answers", "bad"];
  if (inState(nodes, "diverged")) return ["Replicas disagree", "bad"];
  if (!scrapes.some((scrape) => scrape.value("ready"))) return ["Not serving", "bad"];
  if (stopped.length) return [`No service on ${shardsNamed(stopped)}`, "bad"];
  if (scrapes.some((scrape) => scrape.value("stuck"))) return ["No epoch can begin", "bad"];
  if (routers.length && !inState(routers, "serving")) return ["No router is seen to serve", "bad"];
  const cutOff = (routers.length ? routers : nodes).filter(({ scrape }) => scrape?.value("ready") && unreachable(scrape).length);
  if (cutOff.length) return [`${cutOff[0].name} cannot reach ${shardsNamed(unreachable(cutOff[0].scrape))}`, "bad"];
  if (inState(processes, "replay_differs")) return ["A replay differs", "bad"];
  const unseen = routers.length ? 0 : inState(nodes, "out of reach");
  const caveat = unseen ? `, and ${unseen} missing from the totals` : "";
  const isWhole = inState([...nodes, ...routers], "serving") === nodes.length + routers.length;
  const share = (group, word) =>
    `${isWhole ? "" : `${inState(group, "serving")} of `}${group.length} ${word}${group.length > 1 ? "s" : ""}`;
  const groups = [share(nodes, "node"), routers.length && share(routers, "router")].filter(Boolean).join(" and ");
  return isWhole ? [`All ${groups} serving`, "good"] : [`${groups} serving${caveat}`, "busy"];
}

function showHeader(processes, scrapes) {
  const [words, tone] = verdict(processes, scrapes);
  say(find("#verdict"), words, tone);
  document.title = `${words} · Clockwork`;
  const spares = processes.filter(isSpare);
  const ready = spares.filter((spare) => spare.state === "standby").length;
  const hasSpares = scrapes.some((scrape) => scrape.value("spares"));
  const left = `${ready} spare${ready === 1 ? "" : "s"} standing by`;
  say(find("#spares"), hasSpares ? left : "", !ready ? "bad" : ready < spares.length ? "busy" : "good");
  const looks = scrapes.map((scrape) => scrape.value("arbiter_up")).filter((isUp) => isUp !== undefined);
  const missing = looks.length - sum(looks);
  const arbiter = !missing ? "Arbiter up" : missing < looks.length ? `${missing} cannot reach the arbiter` : "Arbiter down";
  say(find("#arbiter"), looks.length ? arbiter : "", missing ? "bad" : "good");
}

/** Says how many of `group` serve, and names the others. Fewer than `needed` is bad. */
function showServices(element, word, group, needed) {
  const missing = group.filter((service) => !service.serves).map((service) => service.name);
  const serving = group.length - missing.length;
  const without = missing.length && serving ? `, without ${missing.join(", ")}` : "";
  const words = `${serving} of ${group.length} ${word}${group.length > 1 ? "s" : ""} serving${without}`;
  say(element, group.length ? words : "", serving < needed ? "bad" : missing.length ? "busy" : "good");
}

/** The nodes know how much of their feed no archiver has confirmed. */
function showArchive(scrapes) {
  const worst = Math.max(...scrapes.map((scrape) => scrape.value("feed_unarchived_ratio") ?? -Infinity));
  const words = worst >= 1 ? "Archive behind, payments refused" : `${percent(worst)} of the feed unarchived`;
  say(find("#archive"), worst >= 0 ? words : "", worst > MOST_UNARCHIVED ? "bad" : "good");
}

/** A continuous backup's follower tells a few nodes how far it has got. */
function showBackup(scrapes) {
  const most = (name) => Math.max(...scrapes.map((scrape) => scrape.value(name) ?? -Infinity));
  const latest = most("backup_restorable_timestamp_seconds");
  const words = latest > 0 ? `Restorable to ${new Date(latest * 1000).toISOString().slice(0, 19).replace("T", " ")} UTC` : "Backup not yet restorable";
  say(find("#backup"), latest >= 0 ? words : "", Date.now() / 1000 - latest > BACKUP_BEHIND_SECONDS ? "bad" : "good");
}

function showTraffic(moments) {
  const { decided, failed, p50, p99 } = moments.at(-1);
  find("#rate").textContent = count(decided);
  find("#failed").textContent = count(failed);
  find("#p50").textContent = wait(p50);
  find("#p99").textContent = wait(p99);
  draw(find("#rates"), moments, { keys: ["decided", "failed"], scale: linear, format: brief });
  draw(find("#waits"), moments, { keys: ["p50", "p99"], scale: logarithmic, format: wait });
}

/** Returns what else there is to say of the joiner. */
function showJoining(card, scrape, { stage, source }) {
  const [done, left, lag] = ["done_bytes", "left_bytes", "lag_slots"].map((name) => scrape.value(`join_${name}`));
  const seconds = scrape.value("join_left_seconds");
  find(".stage", card).textContent = STAGES[stage](source);
  find("progress", card).value = ["loading", "ready"].includes(stage) ? 1 : done / (done + left) || 0;
  return [
    done + left > 0 && `${size(done)} of ${size(done + left)}`,
    lag > 0 && `${count(lag)} slots behind`,
    seconds > 0 && `about ${count(Math.ceil(seconds))} s left`,
  ];
}

/** Returns what else there is to say of the member. */
function showMember(card, scrape, interval) {
  find(".rate", card).textContent = count(interval?.rate("commands_applied_total"));
  find(".epoch", card).textContent = count(scrape.value("epoch"));
  find(".sync", card).textContent = wait(interval && quantile([interval], "sync_seconds", 0.99));
  find(".late", card).textContent = percent(interval?.rate("slots_late_total") / interval?.rate("slots_closed_total"));
  const connections = scrape.value("entry_point") && `${count(scrape.value("gateway_connections"))} connections`;
  const log = `log ${percent(scrape.value("log_fullness_ratio"))} full`;
  return [`${brief(scrape.value("accounts"))} accounts`, log, connections, ...copies(scrape)];
}

/** What a member says of its shard's disks, in a cluster that has spares. */
function copies(scrape) {
  if (!scrape.value("spares")) return [];
  const some = (name, words) => scrape.value(`shard_${name}`) > 0 && `${scrape.value(`shard_${name}`)} ${words}`;
  return [
    `${scrape.value("shard_copies")} synced copies`,
    some("witnesses", "on a witness"),
    some("retired", "retired"),
    some("lost_replicas", "lost"),
    some("recruits", "being replaced"),
    some("replacements", "replaced"),
    scrape.value("shard_standbys") === 0 && "no spare left",
  ];
}

/** Returns what there is to say of the witnesses of a spare. */
function showSpare(_card, scrape) {
  const shards = (state) => scrape.samples("witnesses").find((it) => it.state === state)?.value ?? 0;
  const named = (number) => `${number} shard${number === 1 ? "" : "s"}`;
  const fullness = scrape.value("witness_log_fullness_ratio");
  return [
    shards("serving") > 0 && `Witness of ${named(shards("serving"))}`,
    shards("standby") > 0 && `Stands by for ${named(shards("standby"))}`,
    fullness > 0 && `log ${percent(fullness)} full`,
  ];
}

/** Returns what else there is to say of the router. */
function showRouter(card, scrape, interval) {
  find(".rate", card).textContent = count(interval?.rate("answers_total", isDecided));
  find(".connections", card).textContent = count(scrape.value("gateway_connections"));
  find(".wait", card).textContent = wait(interval && quantile([interval], "answer_seconds", 0.99));
  find(".resent", card).textContent = count(interval?.rate("router_requests_resent_total"));
  return [!unreachable(scrape).length && "Reaches every shard"];
}

function place({ home }, card, isInTrouble) {
  const parent = isInTrouble && document.body.classList.contains("large") ? find("#trouble .nodes") : home;
  if (card.parentElement !== parent) parent.append(card);
}

function showProcess(process) {
  const { name, address, scrape, interval, state } = process;
  const [card, joining, unhealthy] = [find(`#${name}`), scrape?.chosen("join_stage"), scrape?.chosen("unhealthy")];
  card.dataset.tone = TONES[state] ?? "bad";
  find(".state", card).textContent = state;
  find("dl", card).hidden = !scrape || Boolean(joining) || isSpare(process);
  if (!isRouter(process)) find(".join", card).hidden = !joining;
  const notes = [unhealthy && `Unhealthy: ${unhealthy.reason}`, scrape?.value("faults_injected") && "Faults injected"];
  if (scrape && unreachable(scrape).length) notes.push(`Cannot reach ${shardsNamed(unreachable(scrape))}`);
  place(process, card, TONES[state] !== "good" || notes.some(Boolean));
  if (hasReplica(process) && !name.endsWith(`s${process.shard}`)) notes.push(`Shard ${process.shard}`);
  if (joining) notes.push(...showJoining(card, scrape, joining));
  else if (scrape) notes.push(...(isRouter(process) ? showRouter : isSpare(process) ? showSpare : showMember)(card, scrape, interval));
  else notes.push(`No answer from ${address}`, state === "out of reach" && "its peers hear it");
  find(".note", card).textContent = notes.filter(Boolean).join(" · ");
}

function showNewEpoch({ shard, scrape }, isNews) {
  const row = document.createElement("li");
  const time = isNews ? new Date().toLocaleTimeString("en-GB") : "";
  const title = `shard ${shard}, epoch ${scrape.value("epoch")}`;
  row.append(make("b", title), make("span", scrape.chosen("epoch_info").reason), make("time", time));
  find("#epochs").prepend(row);
  find("#epochs").children[EPOCHS_SHOWN]?.remove();
}

/** Lists each shard's epoch if it is newer than the one in `epochs`, and notes it there. */
function followEpochs(nodes, epochs) {
  const answering = nodes.filter((node) => node.scrape && hasReplica(node));
  for (const node of answering.toSorted((a, b) => a.scrape.value("epoch") - b.scrape.value("epoch"))) {
    if (node.scrape.value("epoch") <= (epochs.get(node.shard) ?? 0)) continue;
    showNewEpoch(node, epochs.has(node.shard));
    epochs.set(node.shard, node.scrape.value("epoch"));
  }
}

function addRow(title, template, processes) {
  const row = find("#grid").appendChild(copyOf("#row"));
  find("h2", row).textContent = title;
  for (const [index, process] of processes.entries()) {
    const { name, address, shard } = Object.assign(process, { home: find(".nodes", row) });
    const card = Object.assign(process.home.appendChild(copyOf(template)), { id: name });
    Object.assign(find("a", card), { textContent: name, href: `http://${address}/` });
    // So it keeps its place when it moves, and among those in trouble a shard's replicas stand together.
    card.style.order = shard ?? index - processes.length;
  }
}

function layOut(nodes, routers, spares) {
  const replicas = Map.groupBy(nodes, (node) => node.replica);
  const shards = nodes.length / replicas.size;
  document.body.classList.toggle("wide", Math.max(shards, routers.length) > MOST_LARGE_CARDS);
  document.body.classList.toggle("large", nodes.length + routers.length > MOST_CARDS);
  if (routers.length) addRow("Routers", "#router", routers);
  replicas.forEach((members, replica) => addRow(`Replica set ${replica}`, "#node", members));
  if (spares.length) addRow("Spares", "#node", spares);
}

/** The cluster file has only the first shards. Those that come from splits are known by their replicas' `epochs`. */
function showShape({ cluster, nodes }, epochs) {
  const replicas = new Set(nodes.map((node) => node.replica));
  const shards = new Set([...nodes.map((node) => node.shard), ...epochs.keys()]);
  find("#cluster").textContent = `cluster ${cluster} · ${replicas.size} × ${shards.size} nodes`;
}

function measure(nodes, epoch) {
  const intervals = nodes.map((node) => node.interval).filter(Boolean);
  const rate = (keep) => (intervals.length ? sum(intervals.map((it) => it.rate("answers_total", keep))) : undefined);
  const [p50, p99] = [0.5, 0.99].map((share) => quantile(intervals, "answer_seconds", share));
  return { at: performance.now(), epoch, decided: rate(isDecided), failed: rate((it) => !isDecided(it)), p50, p99 };
}

const grid = await (await fetch("grid.json")).json();
const [nodes, spares] = [grid.nodes, grid.spares].map((list) => list.map((it) => new Node(it)));
const routers = grid.routers.map((it) => new Node(it, true));
const isNamed = (scrape) => scrape.value("voter_chains") > 0 && scrape.value("voter_chains_named") === scrape.value("voter_chains");
const voters = grid.voters.map((it) => new Service(it, isNamed));
const edges = grid.edges.map((it) => new Service(it, (scrape) => scrape.value("edge_ready") === 1));
const [processes, epochs] = [[...nodes, ...spares, ...routers], new Map()];
let moments = [];
layOut(nodes, routers, spares);

for (;;) {
  // A frozen process holds up no round.
  const round = sleep(Math.max(ROUND_MILLIS, MILLIS_FOR_A_PROCESS * processes.length));
  await Promise.race([Promise.all([...processes, ...voters, ...edges].map((process) => process.ask())), round]);

  const scrapes = processes.map((process) => process.scrape).filter(Boolean);
  followEpochs(processes, epochs);
  showShape(grid, epochs);
  const moment = measure(routers.length ? routers : processes, epochs.size ? sum([...epochs.values()]) : undefined);
  moments = [...moments.filter(({ at }) => performance.now() - at < SPAN_MILLIS), moment];
  processes.forEach((process) => (process.state = stateOf(process, scrapes)));
  showHeader(processes, scrapes);
  showServices(find("#voters"), "voter", voters, Math.floor(voters.length / 2) + 1);
  showServices(find("#edges"), "edge", edges, 1);
  if (grid.has_archiver) showArchive(scrapes);
  showBackup(scrapes);
  showTraffic(moments);
  processes.forEach(showProcess);
  await round;
}
