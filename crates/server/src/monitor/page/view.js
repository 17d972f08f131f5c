// Shows what the nodes say. Their words only ever become text, never markup.

import { SPAN_MILLIS, draw, linear, logarithmic } from "./chart.js";
import { Node, quantile, sum } from "./nodes.js";

const ROUND_MILLIS = 500;
const EPOCHS_SHOWN = 6;
const MOST_LARGE_CARDS = 3;
const TONES = { serving: "good", joining: "busy", sealed: "busy", "out of reach": "busy" };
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

function say(element, text, tone) {
  element.textContent = text;
  element.dataset.tone = tone;
}

/** A node that does not answer this browser may be well all the same. Its peers know. */
function stateOf(node, scrapes) {
  const hears = (scrape) => scrape.samples("peer_heard").some(({ peer, value }) => peer === node.name && value);
  if (node.scrape) return node.scrape.chosen("state").state;
  return scrapes.some(hears) ? "out of reach" : scrapes.length ? "down" : "no answer";
}

/** The worst that can be said of the cluster, and its tone. */
function verdict(states, scrapes) {
  const serving = states.filter((state) => state === "serving").length;
  if (!scrapes.length) return ["No node answers", "bad"];
  if (states.includes("diverged")) return ["Replicas disagree", "bad"];
  if (scrapes.some((scrape) => scrape.value("stuck"))) return ["No epoch can begin", "bad"];
  if (!scrapes.some((scrape) => scrape.value("ready"))) return ["Not serving", "bad"];
  const unseen = states.filter((state) => state === "out of reach").length;
  const caveat = unseen ? `, and ${unseen} missing from the totals` : "";
  if (serving < states.length) return [`${serving} of ${states.length} nodes serving${caveat}`, "busy"];
  return [`All ${serving} nodes serving`, "good"];
}

function showHeader(states, scrapes) {
  const [words, tone] = verdict(states, scrapes);
  say(find("#verdict"), words, tone);
  document.title = `${words} · Clockwork`;
  const looks = scrapes.map((scrape) => scrape.value("arbiter_up")).filter((isUp) => isUp !== undefined);
  const missing = looks.length - sum(looks);
  const arbiter = !missing ? "Arbiter up" : missing < looks.length ? `${missing} cannot reach the arbiter` : "Arbiter down";
  say(find("#arbiter"), looks.length ? arbiter : "", missing ? "bad" : "good");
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
  find(".rate", card).textContent = count(interval?.rate("answers_total", isDecided));
  find(".connections", card).textContent = count(scrape.value("gateway_connections"));
  find(".sync", card).textContent = wait(interval && quantile([interval], "sync_seconds", 0.99));
  find(".late", card).textContent = percent(interval?.rate("slots_late_total") / interval?.rate("slots_closed_total"));
  return [`${brief(scrape.value("accounts"))} accounts`, `log ${percent(scrape.value("log_fullness_ratio"))} full`];
}

function showNode({ name, address, scrape, interval }, state) {
  const [card, joining, unhealthy] = [find(`#${name}`), scrape?.chosen("join_stage"), scrape?.chosen("unhealthy")];
  card.dataset.tone = TONES[state] ?? "bad";
  find(".state", card).textContent = state;
  find("dl", card).hidden = !scrape || Boolean(joining);
  find(".join", card).hidden = !joining;
  const notes = [unhealthy && `Unhealthy: ${unhealthy.reason}`, scrape?.value("faults_injected") && "Faults injected"];
  if (joining) notes.push(...showJoining(card, scrape, joining));
  else if (scrape) notes.push(...showMember(card, scrape, interval));
  else notes.push(`No answer from ${address}`, state === "out of reach" && "its peers hear it");
  find(".note", card).textContent = notes.filter(Boolean).join(" · ");
}

function showNewEpoch(scrape, isNews) {
  const row = document.createElement("li");
  const time = isNews ? new Date().toLocaleTimeString("en-GB") : "";
  row.append(make("b", scrape.value("epoch")), make("span", scrape.chosen("epoch_info").reason), make("time", time));
  find("#epochs").prepend(row);
  find("#epochs").children[EPOCHS_SHOWN]?.remove();
}

function layOut(cluster, nodes) {
  const replicas = Map.groupBy(nodes, (node) => node.replica);
  const shards = nodes.length / replicas.size;
  find("#cluster").textContent = `cluster ${cluster} · ${replicas.size} × ${shards} nodes`;
  document.body.classList.toggle("wide", shards > MOST_LARGE_CARDS);
  for (const [replica, members] of replicas) {
    const row = find("#grid").appendChild(copyOf("#replica"));
    find("h2", row).textContent = `Replica ${replica}`;
    for (const { name, address } of members) {
      const card = Object.assign(find(".nodes", row).appendChild(copyOf("#node")), { id: name });
      Object.assign(find("a", card), { textContent: name, href: `http://${address}/` });
    }
  }
}

function measure(nodes, epoch) {
  const intervals = nodes.map((node) => node.interval).filter(Boolean);
  const rate = (keep) => (intervals.length ? sum(intervals.map((it) => it.rate("answers_total", keep))) : undefined);
  const [p50, p99] = [0.5, 0.99].map((share) => quantile(intervals, "answer_seconds", share));
  return { at: performance.now(), epoch, decided: rate(isDecided), failed: rate((it) => !isDecided(it)), p50, p99 };
}

const grid = await (await fetch("grid.json")).json();
const nodes = grid.nodes.map((node) => new Node(node));
let [moments, epoch] = [[], undefined];
layOut(grid.cluster, nodes);

for (;;) {
  // A frozen node holds up no round.
  const round = sleep(ROUND_MILLIS);
  await Promise.race([Promise.all(nodes.map((node) => node.ask())), round]);

  const scrapes = nodes.map((node) => node.scrape).filter(Boolean);
  const newest = scrapes.toSorted((a, b) => b.value("epoch") - a.value("epoch"))[0];
  if (newest?.value("epoch") > (epoch ?? 0)) {
    showNewEpoch(newest, epoch !== undefined);
    epoch = newest.value("epoch");
  }
  moments = [...moments.filter(({ at }) => performance.now() - at < SPAN_MILLIS), measure(nodes, epoch)];
  const states = nodes.map((node) => stateOf(node, scrapes));
  showHeader(states, scrapes);
  showTraffic(moments);
  nodes.forEach((node, index) => showNode(node, states[index]));
  await round;
}
