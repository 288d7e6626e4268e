// Among whom each answer is hidden, and how it counts, in a round with constituencies.

import { t } from "../member/text.ts";
import type { Constituency, Form, Manifest } from "../protocol/api.ts";
import { electorsAmong } from "../protocol/voters.ts";
import { type Child, h, note } from "../ui/dom.ts";
import { words } from "../ui/wording.ts";

/** Below this, an organiser has had to ask for the crowd explicitly. */
const TINY_CROWD = 10;

/** A member's constituency, with only those `members` who may vote, and the bloc that it is in. */
type Home = Constituency & { bloc?: NonNullable<Form["weighting"]>["blocs"][number] };

/** All of a manifest that its ballot shows. */
export type Asking = Pick<Manifest, "form" | "electors">;

export function homeOf(manifest: Asking, constituency: number): Home | undefined {
  const { constituencies = [], weighting } = manifest.form;
  const own = constituencies[constituency];
  const first = constituencies.slice(0, constituency).reduce((sum, it) => sum + it.members, 0);
  const bloc = weighting?.blocs.find((it) => it.constituencies.includes(constituency));
  return own && { ...own, members: electorsAmong(manifest, first, own.members), bloc };
}

/** It stands on the ballot and on its review, if the member's constituency votes openly. */
export const openNote = (own?: Home): Child =>
  own?.bloc?.open && note("bad", t("crowd.open", { name: words(own.name) }));

/** What stands above the questions that every member is asked. */
export function commonIntro(form: Form, own: Home): Child {
  if (form.questions.length === 0) return;
  const { bloc } = own;
  const hidden = form.by_constituency
    ? among(own, "own")
    : bloc
      ? among({ ...own, ...bloc }, "bloc")
      : h("p", {}, t("crowd.all"));
  const weight = bloc && bloc.weight > 1 && h("p", {}, t("crowd.weight", { weight: bloc.weight }));
  return h("div", { class: "crowd" }, hidden, weight);
}

/** What stands above the constituency's own questions. */
export function localIntro(own: Home): Child {
  if (!own.questions) return;
  const title = h("h2", {}, t("crowd.title", { name: words(own.name) }));
  return h("div", { class: "crowd" }, title, among(own, "local"));
}

/** A comment that is mixed with the common answers comes out in their track. */
export function commentCrowd(form: Form, own: Home): Child {
  const isNamed = (form.by_constituency || own.bloc) && form.comments === "together";
  return isNamed && note("warn", t("crowd.commentOwn", { name: words(own.name) }));
}

function among(own: Home, kind: "own" | "local" | "bloc"): Child {
  const { name, members, min_inputs: least, assumed_known } = own;
  return (
    openNote(own) || [
      h("p", {}, t(`crowd.${kind}`, { name: words(name), members, least })),
      least - assumed_known < TINY_CROWD && note("warn", t("crowd.tiny")),
    ]
  );
}
