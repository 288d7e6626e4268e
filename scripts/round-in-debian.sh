#!/usr/bin/env bash
# Holds votes with the packaged parmix, as root inside the throwaway Debian of scripts/check-dist.sh.
# North's node is the packaged service, on port 443, with a certificate by ACME. Three more servers share its machine.
#
#   round         North loses its disk during a vote, and comes back from its backup, installed from the tarball
#   upgrade       the last release holds a vote and approves the next. This one holds that as a correction, and a third, with the same letters
#   upgrade-0.3   0.3.0 holds a vote, this release replaces it, and the same nodes hold another
set -Eeuo pipefail
[[ $(systemd-detect-virt --container) == systemd-nspawn ]] || { echo "Run \`make check-dist\` instead." >&2 && exit 2; }
trap 'echo "Failed at $(date +%T): $BASH_COMMAND"; journalctl --no-pager --lines 40 --unit "parmix*" --unit "chrony*"' ERR
cd /srv

step() { printf '\n== %s\n' "$*"; }
retry() { timeout 180 bash -c 'until "$@" >/dev/null 2>&1; do sleep 0.2; done' - "$@"; }
trust() { cp "$1" /usr/local/share/ca-certificates/ && update-ca-certificates >/dev/null 2>&1; }
north() { sudo -iu parmix parmix "$@"; }
URL=https://vote.north.test
OTHERS=(south east west)
all_answer() { for url in $URL http://127.0.0.1:800{0,1,2}; do retry curl -fsS "$url/healthz"; done; }

step "Start a certificate authority"
echo "127.0.0.1 localhost vote.north.test $(uname -n)" >/etc/hosts
openssl req -x509 -newkey rsa:2048 -noenc -keyout pebble.key -out pebble.crt -subj /CN=pebble \
    -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:false 2>/dev/null
trust pebble.crt
echo '{"pebble": {"listenAddress": "127.0.0.1:14000", "managementListenAddress": "127.0.0.1:15000",
    "certificate": "/srv/pebble.crt", "privateKey": "/srv/pebble.key", "tlsPort": 443}}' >pebble.json
systemd-run --quiet --setenv=PEBBLE_VA_NOSLEEP=1 --setenv=PEBBLE_WFE_NONCEREJECT=0 pebble -config /srv/pebble.json
retry curl -fsS https://127.0.0.1:15000/roots/0 --output root.crt
trust root.crt

step "Offer the time with NTS, from a server on this machine"
# Neither daemon sets the clock, which is the host's. Otherwise chrony's service is as Debian ships it.
printf '%s\n' 'local stratum 3' 'allow 127.0.0.0/8' 'bindaddress 127.0.0.2' 'cmdport 0' 'bindcmdaddress /' 'pidfile /run/nts.pid' \
    'ntsservercert /srv/nts.crt' 'ntsserverkey /srv/nts.key' >nts.conf
openssl req -x509 -newkey rsa:2048 -noenc -keyout nts.key -out nts.crt -subj /CN=nts -addext subjectAltName=IP:127.0.0.2 2>/dev/null
trust nts.crt
systemd-run --quiet /srv/time-server -x -d -u root -f /srv/nts.conf
mkdir -p /etc/chrony/sources.d /etc/systemd/system/chrony.service.d
echo 'server 127.0.0.2 iburst nts' >/etc/chrony/sources.d/local.sources
printf '%s\n' '[Unit]' 'ConditionCapability=' '[Service]' 'ExecStart=' 'ExecStart=!/usr/sbin/chronyd -x $DAEMON_OPTS' \
    >/etc/systemd/system/chrony.service.d/container.conf
systemctl daemon-reload
[[ ! -e /usr/sbin/chronyd ]] || systemctl start chrony

install_package() { DEBIAN_FRONTEND=noninteractive apt-get install --quiet=2 --no-install-recommends "$1"; }

set_up_federation() {
    step "Set up the federation"
    north init --name North --host vote.north.test --acme-directory https://127.0.0.1:14000/dir
    cp /var/lib/parmix/node/public.json north.json
    for n in "${!OTHERS[@]}"; do
        parmix init "${OTHERS[n]}" --name "${OTHERS[n]}" --host 127.0.0.1 --port "72${n}0" --url "http://127.0.0.1:800$n" >/dev/null
    done
    cat >federation.toml <<END
name = "The Federation"
tolerate = 1
servers = ["north.json", "south/public.json", "east/public.json", "west/public.json"]
END
    federation=$(parmix federation federation.toml | sed -n 's/^Federation //p')
    cp federation/federation.json .
    north join --federation /srv/federation.json --id "$federation"
    systemctl start parmix
    for body in "${OTHERS[@]}"; do
        parmix join "$body" --federation federation.json --id "$federation" >/dev/null
        systemd-run --quiet --unit "$body" parmix serve "/srv/$body"
    done
    all_answer
    systemctl reload parmix
}

# Proposes the vote of this folder, to open in so many seconds, with any further setting. Every body approves it. Sets `round` and `paper`.
approve_vote() {
    cat >round.toml <<END
title = "The ${PWD##*/} vote"
ballot_page = "https://vote.example.org/"
checker_page = "https://check.example.org/"
federation = "../federation"
${2:-}
open = "in $1s"
cutoff = "in $(($1 + 90))s"
fewest_ballots = 3
[[question]]
title = "Do you accept the agreement?"
options = ["Yes", "No"]
END
    round=$(parmix propose <<<yes | sed -n 's/^Round //p')
    north approve --round "$round" <<<yes | tee approval
    paper=$(grep -o 'KEY1[-0-9A-Z]*' approval)
    install --mode=644 "/var/lib/parmix/node/backups/$round.backup" stick.backup
    north backup --check "$PWD/stick.backup" <<<"$paper"
    for body in "${OTHERS[@]}"; do parmix approve "/srv/$body" --round "$round" <<<yes >/dev/null 2>&1; done
    retry curl -fsS $URL/readyz
    north preflight
}

# Works in a new folder of this name, and sets `round`, `paper` and `links`.
open_vote() {
    step "Propose a vote, approve it, and make the letters"
    mkdir "/srv/$1" && cd "/srv/$1"
    printf '%s\n' id 1 2 3 4 >members.csv
    if [[ $(parmix --version) == *" 0.3."* ]]; then approve_vote 0; else approve_vote 0 "member_count = 4"; fi
    retry parmix invite
    mapfile -t links < <(grep -o 'https://vote.example.org/#[^,]*' letters/credentials.csv)
}

# Works in a new folder of this name, on the register of the vote `old`.
plan_later_vote() {
    step "Propose a later vote for the same letters, and approve it"
    parmix new "/srv/$1" --after /srv/old
    cd "/srv/$1"
    approve_later_vote "$2"
}

approve_later_vote() { approve_vote "$1" "$(grep '^register = ' round.toml)"; }

vote() { parmix submit "${links[$1]}" --manifest manifest.json --answer "$2" --receipt "receipt-$1.bin"; }

# The record in this folder must hold all three ballots.
check_record() {
    for receipt in receipt-{0,1,2}.bin; do parmix verify "$1" --round "$round" --receipt "$receipt"; done
    parmix result "$1" --csv | tee counts.csv
    grep -q '"Yes",2' counts.csv
    grep -q '"No",1' counts.csv
}

count() {
    step "Count, and verify"
    parmix status --url $URL --round "$round" --watch
    parmix finish
    check_record record
}

hold_vote() {
    vote 0 Yes
    vote 1 No
    vote 2 Yes
    count
}

# No secret may be left, but that of a round that is `to_come`.
retire() {
    north retire --round "$round" --record "$PWD/record"
    [[ -z $(find /var/lib/parmix -name round.secret ! -path "*/${to_come:-none}/*" -o -name "$round.backup") ]]
}

round() {
    step "Install the package"
    install_package ./parmix_*.deb >/dev/null
    man --where parmix-init
    ls /usr/share/doc/parmix/operator.md
    set_up_federation
    retry chronyc waitsync 1
    open_vote first
    vote 0 Yes
    vote 1 No

    step "Lose North's machine, and restore it from the tarball"
    # The guide's own commands install it.
    sed -n '/^## Any other Linux/,/^## / {s/ && /; /g; /^sudo /p}' /usr/share/doc/parmix/install.md >/srv/install-tarball
    apt-get purge --quiet=2 parmix >/dev/null
    rm -r /var/lib/parmix/node
    (cd /srv && bash -e install-tarball)
    hash -r
    north restore node "$PWD/stick.backup" <<<"$paper"
    systemctl start parmix
    retry curl -fsS $URL/readyz
    vote 2 Yes
    north preflight

    step "Leave only North's share and one other"
    for body in east west; do parmix retire "/srv/$body" --unfinished; done
    count
    retire

    step "Start the console, as an ordinary user"
    systemd-run --quiet --property DynamicUser=yes --property StateDirectory=votes parmix console /var/lib/votes
    retry curl -fsS --compressed http://127.0.0.1:8600/ --output console.html
    grep -q '<script' console.html
}

install_old_package() {
    step "Install the old release"
    install_package ./old.deb >/dev/null
    old_version=$(parmix --version)
    set_up_federation
}

replace_package() {
    step "Upgrade"
    install_package /srv/parmix_*.deb
    [[ $(parmix --version) != "$old_version" ]]
    systemctl restart "${OTHERS[@]}"
    all_answer
    cmp /usr/bin/parmix "/proc/$(systemctl show --property MainPID --value parmix)/exe"
}

# Ends the vote that is open, which has two ballots.
refuse_upgrade_during_vote() {
    step "The package must refuse to replace it during the vote"
    if install_package /srv/parmix_*.deb >refusal 2>&1; then false; fi
    grep "parmix was not replaced: this node takes part in round $round" refusal
    [[ $(parmix --version) == "$old_version" ]]
    retry curl -fsS $URL/readyz
    vote 2 Yes
    count
}

check_old_round() {
    step "The old round is still served, and verifies"
    check_record record
    retry parmix status --url $URL --round "$round"
    parmix result --url $URL --round "$round" --csv | diff - counts.csv
    parmix fetch again --url $URL --round "$round"
    check_record again
    north backup --check "$PWD/stick.backup" <<<"$paper"
    retire
}

hold_new_vote() {
    retry chronyc waitsync 1
    open_vote new
    hold_vote
    retire
}

# The third member's first letter was replaced, and the fourth member revoked. Both codes must stay void.
hold_later_vote() {
    step "Vote with the old letters"
    parmix status --url $URL --round "$round" --until intake
    if parmix submit "$void_link" --manifest manifest.json --answer No --receipt void.bin >refusal 2>&1; then false; fi
    grep replaced refusal
    if parmix submit "${links[3]}" --manifest manifest.json --answer No --receipt void.bin >refusal 2>&1; then false; fi
    grep revoked refusal
    hold_vote
    retire
}

upgrade() {
    install_old_package
    retry chronyc waitsync 1
    open_vote old
    vote 0 Yes
    vote 1 No
    refuse_upgrade_during_vote
    retry bash -c "sudo -iu parmix parmix rounds | grep ${round:0:12} | grep retired"
    local old_round=$round old_paper=$paper

    step "Replace a letter, and revoke a member"
    void_link=${links[2]}
    links[2]=$(parmix issuer reissue 3 | grep -o 'https://vote.example.org/#[^ ]*')
    parmix issuer revoke 4 <<<yes
    plan_later_vote planned 3600

    replace_package
    (cd /srv/old && to_come=$round round=$old_round paper=$old_paper check_old_round)

    step "Take up the desk, and make the pages again, which keeps the codes"
    (cd /srv/old && parmix issuer resume && parmix issuer look-up 4 | grep -i revoked)
    (cd /srv/old && parmix invite && grep -qF "${links[0]}" letters/credentials.csv)

    step "Propose the approved vote again, in the new protocol version"
    retry chronyc waitsync 1
    approve_later_vote 0
    hold_later_vote

    retry chronyc waitsync 1
    plan_later_vote later 0
    hold_later_vote
    hold_new_vote
}

upgrade-0.3() {
    install_old_package
    open_vote old
    vote 0 Yes
    vote 1 No
    refuse_upgrade_during_vote

    replace_package
    check_old_round
    hold_new_vote
}

"$1"
step "The packaged parmix has passed: $1"
touch /srv/passed
