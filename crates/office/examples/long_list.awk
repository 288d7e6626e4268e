# Prints a list of N made-up members for search_costs. A few names are far commoner than the rest.
function pick(words, count) { return words[1 + int(count * rand() ^ 3)] }
BEGIN {
    f = split("Anna John María Søren Zoë Mohammed Łukasz Aoife José Ingrid Chloé Wei", first)
    s = split("Smith Jones Müller O'Brien García Nguyễn Kowalski Ødegård Patel Dubois Öztürk Rossi", last)
    t = split("London Leeds Malmö Cork Kraków Besançon Tromsø Zürich", town)
    print "id,name,email,address,town,postcode"
    for (id = 1; id <= N; id++)
        printf "M%07d,%s %s-%s,member%d@example.org,%d %s Street,%s,AB%d %dXY\n", id, pick(first, f), pick(last, s), pick(last, s), id, 1 + rand() * 300, pick(last, s), pick(town, t), rand() * 99, rand() * 999
}
