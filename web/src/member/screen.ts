// One screen at a time, under a banner that always says whether the ballot is cast.

import { attempt } from "../crypto/bytes.ts";
import type { PublicKey } from "../crypto/encryption.ts";
import type { Servers } from "../net/servers.ts";
import type { Text } from "../protocol/api.ts";
import { type Child, actions, type Tone, button, fill, h } from "../ui/dom.ts";
import { masthead } from "../ui/masthead.ts";
import { prose } from "../ui/wording.ts";
import { droppedTap, settle } from "./settling.ts";
import { t } from "./text.ts";

const TONES = {
  uncast: "warn",
  unknown: "warn",
  unconfirmed: "warn",
  cast: "good",
  used: "calm",
  unused: "calm",
  refused: "bad",
  void: "bad",
  aborted: "bad",
} satisfies Record<string, Tone>;

export type Standing = keyof typeof TONES;

export interface Screen {
  /** Absent where the page is not handling the member's own ballot. */
  standing?: Standing;
  title: string;
  body: Child;
  /** Shown above the title. */
  above?: Child;
  /** Shown in the banner, beside the standing. */
  aside?: Child;
  /** Set while a ballot is on its way. */
  isSending?: boolean;
  /** What the browser's Back button does. Without it, Back leads out of the page. */
  back?: () => void;
}

/** The state of the one entry that the page adds to the browser's history. */
const FURTHER = "parmix/further";

const top = h("div");
const status = h("p", { role: "status", id: "standing" });
const beside = h("div");
const banner = h("div", {}, h("div", { class: "column" }, status, beside));
const main = h("main", { class: "column" });
fill(document.body, h("header", {}, top, banner, droppedTap), main);

let help: Text | undefined;
let owner: ((isSending: boolean) => Child) | undefined;
let others: (() => Child) | undefined;
let goBack: Screen["back"];

addEventListener("popstate", ({ state }) => state !== FURTHER && goBack?.());

for (const event of ["error", "unhandledrejection"]) {
  addEventListener(event, () =>
    show(() => ({ title: t("crash.title"), body: h("p", {}, t("crash.text")) })),
  );
}

// A member who has seen their ballot locked may think that it is cast.
addEventListener("beforeunload", (event) => {
  if (banner.classList.contains("warn")) event.preventDefault();
});

/** Ends every later screen with the organiser's contact. */
export function offerHelp(contact: Text | undefined): void {
  help = contact;
}

/** Ends every later screen that has a standing with a way to the register's other rounds. */
export function offerOthers(draw: typeof others): void {
  others = draw;
}

/** Begins every later screen with whose it is. */
export function nameOwner(draw: typeof owner): void {
  owner = draw;
}

/** Takes everything off the screen at once, and loads the page again with no warning. */
export function reloadQuietly(): void {
  banner.className = "";
  fill(document.body);
  // A browser that stores nothing still has the link in its address.
  attempt(() => history.replaceState(null, "", location.pathname + location.search));
  location.reload();
}

/** `draw` is called again when the language changes. */
export function show(draw: () => Screen): void {
  const render = () => {
    const { standing, title, body, above, aside, isSending = false, back } = draw();
    fill(top, masthead(t("brand"), t("language"), translate));
    fill(beside, aside);
    fill(droppedTap);
    banner.style.minHeight = "";
    const heading = h("h1", { tabindex: -1, dir: "auto" }, title);
    fill(
      main,
      owner?.(isSending),
      above,
      heading,
      body,
      standing && !back && !isSending && others?.(),
      helpCard(),
    );
    restate(standing);
    goBack = back;
    if (back && history.state !== FURTHER) attempt(() => history.pushState(FURTHER, ""));
  };
  const translate = () => {
    const fields = () => [...main.querySelectorAll<HTMLInputElement>(".entry input")];
    const typed = fields();
    render();
    fields().forEach((field, at) => (field.value = typed[at]!.value));
  };
  render();
  main.querySelector("h1")?.focus({ preventScroll: true });
  scrollTo(0, 0);
  settle(main);
}

/** Changes some words of the screen. If that moves its main button, a tap that is under way must not land. */
export function amend(change: () => void): void {
  const place = () => main.querySelector("button.primary")?.getBoundingClientRect().top;
  const before = place();
  // The countdown's words get shorter at the close, which is the worst moment to hold up Cast.
  banner.style.minHeight = `${banner.getBoundingClientRect().height}px`;
  change();
  if (place() !== before) settle(main);
}

/** Changes the banner, and leaves the rest of the screen as it is. */
export function restate(standing: Standing | undefined): void {
  const said = standing ? t(`standing.${standing}`) : "";
  const title = main.querySelector("h1")?.textContent ?? "";
  document.title = said ? `${said} – ${title}` : title;
  banner.className = standing ? `standing ${TONES[standing]}` : "";
  if (status.textContent !== said) fill(status, said);
}

const helpCard = () =>
  help !== undefined && h("section", { class: "help" }, h("h2", {}, t("help")), prose(help));

export { actions };

export const working = (text: string) => h("p", { class: "working" }, text);

export function showWaiting(text: () => string): void {
  show(() => ({ title: t("loading.title"), body: working(text()) }));
}

/** The round's key. After a failure, the member decides when to try again. */
export async function obtainKey(
  servers: Servers,
  first = servers.key(),
  showing = show,
): Promise<PublicKey> {
  for (let fetching = first; ; fetching = servers.key()) {
    showing(() => ({ title: t("loading.title"), body: working(t("loading.key")) }));
    const key = await fetching;
    if (key) return key;
    await new Promise<void>((again) =>
      showing(() => ({
        title: t("missing.title"),
        body: [h("p", {}, t("missing.key")), actions(button("primary", t("retry"), again))],
      })),
    );
  }
}
