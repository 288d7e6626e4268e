// The end of a round.toml with three languages, descriptions and a help contact.

export const WORDING = String.raw`
languages = ["nb", "en", "ar"]
title = { nb = "Uravstemning", en = "Annual ballot", ar = "الاقتراع السنوي" }
help = "Call 0800 123 456, or write to help@union.example."

[[question]]
title = { nb = "Godtar du avtalen?", en = "Do you accept the agreement?", ar = "هل تقبل الاتفاقية؟" }
description.nb = "Les https://union.example/avtale."
description.en = "It raises pay by 4% from May.\n\nRead it at https://union.example/agreement."
description.ar = "اقرأها على https://union.example/ar"
options = [{ nb = "Ja", en = "Accept", ar = "نعم" }, { nb = "Nei", en = "Reject", ar = "لا" }]

[[question]]
title = { nb = "Hvem skal sitte i styret?", en = "Who should sit on the council?", ar = "من يمثلك؟" }
options = [
    { title = "Candidate A", description = "A nurse, and a steward for nine years." },
    { title = "Candidate B", description = "<b>Bold</b> plans: javascript:alert(1)" },
    { title = "Candidate C", description = "I will stand up for every branch. In twelve years as a steward I have settled two disputes over pay, and doubled the number of members on my site." },
]
rank_up_to = 3
seats = 2`;
