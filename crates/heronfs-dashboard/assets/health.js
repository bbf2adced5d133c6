// Decides which figures are current, and what the headline says.

import { formatQuantity } from "./format.js";

/** With one poll interval, an older result is shown as outdated within 5 s. */
export const MAX_AGE_SECONDS = 3.5;
/** Chunks of an upload are below 3 copies for less than this after the last stored chunk. */
const MAX_SHORTAGE_SECONDS = 30;

/** Returns whether the figures of each survey describe the present. */
export function assessFreshness({ now, ring, volumes, files, pollError }) {
  const isRecent = ({ error, updated_at }) =>
    !pollError && !error && updated_at !== null && now - updated_at <= MAX_AGE_SECONDS;
  const isCheckValid = files.updated_at !== null && !files.report.may_miss_loss && !hasIndexError({ volumes, files });
  return {
    isRingCurrent: isRecent(ring),
    areVolumesCurrent: isRecent(volumes),
    areFilesCurrent: isRecent(ring) && isRecent(volumes) && isCheckValid,
  };
}

function hasIndexError({ volumes, files }) {
  const errors = [volumes.error, files.error, ...files.report.volume_errors, ...volumes.report.map((row) => row.error)];
  return errors.some(Boolean);
}

/** Returns the class and the text of the worst condition. Only current figures give "good". */
export function assessHealth(state) {
  const { now, ring, files, pollError, is_administrator } = state;
  const { isRingCurrent, areFilesCurrent } = assessFreshness(state);
  const { volume_count, file_count, unreadable_file_count, at_risk_file_count } = files.report;
  const countPeers = (predicate) => ring.report.peers.filter(predicate).length;
  const qualifier = areFilesCurrent ? "" : " at the last check";

  if (pollError) return ["bad", pollError];
  if (ring.error) return ["bad", "The ring cannot be reached"];
  if (ring.updated_at === null) return ["unknown", "Crawling the ring…"];
  if (unreadable_file_count) {
    const indexProblem = hasIndexError(state) ? ", and an index cannot be read" : "";
    return ["bad", `${formatQuantity(unreadable_file_count, "file")} unreadable${qualifier}${indexProblem}`];
  }
  if (hasIndexError(state)) return ["bad", "An index cannot be read"];
  const writeProblem = state.has_refusing_index ? "an index refuses writes" : null;
  if (at_risk_file_count) {
    return ["warning", `Some chunks have fewer than 3 copies${qualifier}${writeProblem ? `, and ${writeProblem}` : ""}`];
  }
  if (!isRingCurrent) return ["unknown", "Unknown: waiting for peers to answer"];
  if (!areFilesCurrent) return ["unknown", "Unknown: checking the files…"];
  if (now - (ring.report.shortage_start ?? now) > MAX_SHORTAGE_SECONDS) {
    return ["warning", "Some chunks outside the checked files have fewer than 3 copies"];
  }
  const scope = is_administrator ? "" : ` in the ${formatQuantity(volume_count, "volume")} that you can read`;
  const copyState = `Every chunk has at least 3 copies${scope}`;
  if (writeProblem) return ["warning", `${copyState}, but ${writeProblem}`];
  const unreachableCount = countPeers((peer) => peer.state === "unreachable");
  if (unreachableCount) return ["warning", `${formatQuantity(unreachableCount, "peer")} cannot be reached`];
  if (countPeers((peer) => peer.state === "online") < 3) {
    return ["warning", `${copyState}, but fewer than 3 peers accept uploads`];
  }
  const warningCount = countPeers((peer) => peer.is_online && peer.warnings.length);
  if (warningCount) return ["warning", `${formatQuantity(warningCount, "peer")} with warnings`];
  const clusterWarningCount = ring.report.cluster_warnings.length;
  if (clusterWarningCount) return ["warning", `The cluster has ${formatQuantity(clusterWarningCount, "warning")}`];
  if (!file_count) {
    return ["unknown", is_administrator ? "No file is stored" : "Unknown: this credential can check no file"];
  }
  const { unchecked_file_count } = files.report;
  return ["good", copyState + (unchecked_file_count ? `; ${formatQuantity(unchecked_file_count, "new file")} not checked yet` : "")];
}
