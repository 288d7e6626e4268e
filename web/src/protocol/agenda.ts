// A register's rounds, in the order in which they are held. See "Which vote is meant" in docs/spec-clients.md.
//
// `parmix-client` has the same rule, and vectors/agendas.json holds both to it.

import type { ListedRound, RegisterStatus } from "./api.ts";

export interface Agenda {
  /** In the order of their openings, which need not be that of their proposals. */
  opened: ListedRound[];
  /** Those that are approved, by the dates of their openings. */
  coming: ListedRound[];
  /** Those that were called off before they opened, while members may still be waiting for them. */
  calledOff: ListedRound[];
  /** A node of 0.4.0 does not say how its rounds are related, so the order of several is then unknown. */
  isOrdered: boolean;
  /** Whether a chair can still call a vote. */
  isSitting: boolean;
  /** Whether later votes are on a successor, which this page does not know. */
  hasMoved: boolean;
}

export function agendaOf({ rounds, series, successor, now_ms }: RegisterStatus): Agenda {
  const opened = rounds.filter((round) => round.has_opened);
  opened.sort((one, other) => one.opened_at! - other.opened_at!);
  const coming = rounds.filter((round) => round.standing === "approved");
  const isMissed = (round: ListedRound, at: number) => {
    const later = rounds.slice(at + 1);
    // A withdrawal is news only if it leaves the members' letters with no vote at all.
    if (round.standing === "withdrawn")
      return (
        later.length + series.length === 0 &&
        rounds.every(({ standing }) => standing === "withdrawn")
      );
    const replaces = (other: ListedRound) =>
      other.vote === round.vote && (other.has_opened || isAborted(other) || coming.includes(other));
    const isOld = (round.open_ms ?? 0) < (opened.at(-1)?.open_ms ?? 0);
    return !isOld && !later.some(replaces);
  };
  return {
    opened,
    calledOff: rounds.filter(
      (round, at) =>
        !round.has_opened &&
        (isAborted(round) || round.standing === "withdrawn") &&
        isMissed(round, at),
    ),
    coming: coming.sort((one, other) => one.open_ms! - other.open_ms!),
    isOrdered: opened.length + coming.length < 2 || rounds.every(({ vote }) => vote != null),
    isSitting: series.some(({ standing, ends_ms }) => standing === "approved" && now_ms < ends_ms!),
    hasMoved: !!successor,
  };
}

export const isAborted = ({ standing }: ListedRound) => standing === "aborted";

/** Whether a coming round takes the place of one that had ballots. */
export const isRerun = ({ opened }: Agenda, { vote }: ListedRound) =>
  opened.some((earlier) => earlier.vote === vote);
