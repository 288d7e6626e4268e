// The library's messages name settings of round.toml. An officer knows them by the forms' labels.

import { type Child, h } from "../ui/dom.ts";

const PLACES: Record<string, string> = {
  id_column: "“Membership number”, under Members",
  constituency_column: "“Region”, under Members",
  member_count: "“How many members?”, under Members, or for a later vote under Details",
  candidate_count: "“How many candidates?”, below the file of candidates",
  address_columns: "“The postal address”, under Members",
  email_column:
    "“Mail address”, under Members, or once the codes are made in Details, All settings",
  lowest_turnout: "“Lowest turnout”, under Details",
  fewest_ballots: "“Fewest ballots to open”, under Details",
  ballot_page: "“The ballot page”, under Details",
  checker_page: "“The checker”, under Details",
  electorate: "“Who are they?”, under Details",
  proxy_count: "“How many proxies?”, under Details",
  most_proxies: "“Most for one holder”, under Details",
  chair_closes_from: "“The chair may stop it from”, under Details",
  roles: "the box “I have checked”, below the motion's options. Put them in order first",
};

/** Says where the field is, for each setting that a message names. */
export function whereToSet(message: string): Child {
  const words = new Set(message.split(/\W+/));
  const named = Object.entries(PLACES).filter(([setting]) => words.has(setting));
  return named.map(([setting, place]) => h("p", {}, `Here, ${setting} is ${place}.`));
}
