// The two screens for somebody who is not signed in.

import { h } from "../ui/dom.ts";
import { keepKey, post } from "./api.ts";
import { field, form, hint, input } from "./forms.ts";
import type { Invited, Welcome } from "./schema.ts";
import { type Screen, href, redraw } from "./screen.ts";

export function signIn(): Screen {
  const name = input("", { required: true, autocomplete: "username" });
  const password = input("", {
    type: "password",
    required: true,
    autocomplete: "current-password",
  });
  const send = async () => {
    keepKey((await post<Welcome>("session", { name: name.value, password: password.value })).key);
    redraw();
  };
  const fields = [field("Your name", name), field("Password", password)];
  return {
    title: "Sign in",
    body: [
      h("div", { class: "card narrow" }, form(fields, "Sign in", send)),
      hint("Lost your password? An officer can remove you, and add you again."),
    ],
  };
}

export async function join(token: string): Promise<Screen> {
  const invited = await post<Invited>("invitation", { token });
  const name = input(invited.name ?? "", {
    required: true,
    readonly: !!invited.name,
    autocomplete: "username",
  });
  const secret = { type: "password", required: true, autocomplete: "new-password" };
  const [password, again] = [input("", secret), input("", secret)];
  const send = async () => {
    if (password.value !== again.value) throw new Error("The two passwords differ.");
    const given = { token, name: name.value, password: password.value };
    keepKey((await post<Welcome>("join", given)).key);
    location.replace(href());
  };
  const fields = [
    field("Your name", name),
    field("Choose a password", password, "12 characters or more. A few words will do."),
    field("The password again", again),
  ];
  return {
    title: "Welcome",
    lead: `This link makes you ${invited.role === "officer" ? "an" : "a"} ${invited.role}. It works once.`,
    body: h("div", { class: "card narrow" }, form(fields, "Join", send)),
  };
}
