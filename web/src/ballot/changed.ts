// Telling a member that an issuer has replaced or revoked their credential, or voided it for paper.

import { whatIsAhead } from "../member/ahead.ts";
import type { Void } from "../member/following.ts";
import { actions, reloadQuietly, show } from "../member/screen.ts";
import { t } from "../member/text.ts";
import { Servers } from "../net/servers.ts";
import type { Changed, Credential } from "../protocol/credential.ts";
import type { Round } from "../protocol/round.ts";
import { type Child, button, h, note } from "../ui/dom.ts";
import { keepOnlyLinkOf } from "./storage.ts";

/** Whether the code no longer works in a round that takes no ballots now. */
export async function checkCode(round: Round, credential: Credential): Promise<Void | undefined> {
  const servers = new Servers(round, credential.member);
  const options = { credential, withinMs: servers.timing.patienceMs };
  const known = await servers.lookUp(credential.member, "early", options);
  if (known.is !== "void" || known.changed === "on-paper") return undefined;
  const { what, issuer, offer } = describe(round, known.changed);
  return {
    show: () => showChanged(round, credential, known.changed),
    note: () =>
      note(
        "bad",
        h("strong", {}, t(`${what}.title`)),
        ". ",
        t(`${what}.advice`, { issuer }),
        offer(),
      ),
  };
}

function describe({ manifest }: Round, changed: Changed) {
  const { issuers } = manifest.issuing;
  const by = changed === "replaced-first" ? 0 : changed === "replaced-second" ? 1 : undefined;
  const named = issuers.filter((_, issuer) => by === undefined || issuer === by);
  const issuer = named.map(({ name }) => name).join(" / ");
  const what = changed === "revoked" ? "revoked" : changed === "on-paper" ? "paper" : "replaced";
  const enterAnother = () => {
    keepOnlyLinkOf(by === undefined ? undefined : 1 - by);
    reloadQuietly();
  };
  const offer = () => actions(button("primary", t("replaced.enter"), enterAnother));
  return { what, issuer, offer } as const;
}

/** `isUsed` says that the newer credential has been used already. A member on paper still gets the `news` of the result. */
export function showChanged(
  round: Round,
  { isProxy }: Credential,
  changed: Changed,
  isUsed = false,
  news?: () => Child,
): void {
  const { what, issuer, offer } = describe(round, changed);
  // The servers' reason does not say whether it concerns the holder or the member who gave the proxy.
  if (isProxy && what !== "replaced")
    return show(() => ({ standing: "void", title: t("proxy.void"), body: [] }));
  show(() => ({
    standing: "void",
    // A mark for paper is for one vote only.
    above: what === "paper" && whatIsAhead(),
    title: t(`${what}.title`),
    body: [
      h("p", { class: "lead" }, t(`${what}.text`, { issuer })),
      isUsed && note("warn", t("replaced.used")),
      h("p", {}, t(`${what}.advice`, { issuer })),
      what === "paper" && news?.(),
      !isUsed && what !== "paper" && offer(),
    ],
  }));
}
