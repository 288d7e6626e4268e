// Who could read a member's ballot.

import type { Form, Manifest } from "../protocol/api.ts";
import { quorumOf } from "../protocol/round.ts";
import { type Child, h, note } from "../ui/dom.ts";
import { constituencyNames } from "../ui/weights.ts";
import { fold } from "./parts.ts";
import { t } from "./text.ts";

export const openConstituencies = ({ weighting }: Form) =>
  weighting?.blocs.flatMap(({ open, constituencies }) => (open ? constituencies : [])) ?? [];

/** Names those whose ballots are not secret, if there are any. */
export function openVoters(form: Form): Child {
  const names = constituencyNames(form, openConstituencies(form));
  return names && note("calm", t("result.openly", { names }));
}

export function secrecy({
  form,
  servers,
  witnesses,
  tolerate,
  strict_secrecy,
}: Manifest): HTMLElement {
  const numbers = { servers: servers.length, tolerate, threshold: tolerate + 1 };
  // A fork takes as many liars as two quorums have in common.
  const nodes = servers.length + witnesses.length;
  const canFork = tolerate + witnesses.length >= 2 * quorumOf(nodes) - nodes;
  const fewer = canFork && !strict_secrecy ? "withWitnesses" : "fewer";
  const parties = ["servers", fewer, "page", "checker"] as const;
  const points = parties.map((party) => h("p", {}, t(`secrecy.${party}`, numbers)));
  const hasBoth = form.comment_bytes > 0 && form.questions.length > 0;
  const comment = hasBoth && h("p", {}, t(`secrecy.${form.comments}`));
  return fold(
    "secrecy",
    t("secrecy.title"),
    h("div", { class: "card" }, openVoters(form), points, comment),
  );
}
