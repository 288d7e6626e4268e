//! A crowd that looks at the result: straight at a node, and through nginx as `deploy/nginx.conf` sets it up.

use std::{
    fs,
    net::{IpAddr, TcpListener},
    time::Instant,
};

use bytes::Bytes;
use futures::future::join_all;
use parmix_api::Mirror;
use parmix_crypto::{MemberId, ServerId};
use parmix_lab::Front;
use parmix_protocol::ballot::Ballot;
use parmix_server::folder::{Moderation, Settings};
use reqwest::{Client, Method, StatusCode, header::HeaderMap};
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpSocket,
};

use super::nodes::{Nodes, eventually};

/// What the public page asks for once there is a result.
const VISIT: [&str; 6] =
    ["/", "/v1/manifest", "/v1/overview", "/v1/summary", "/v1/winners", "/v1/comments?limit=8"];
const RUDE: &str = "a rude word";

struct Answer {
    status: StatusCode,
    headers: HeaderMap,
    body: Bytes,
}

impl Answer {
    fn has(&self, text: &str) -> bool {
        String::from_utf8_lossy(&self.body).contains(text)
    }
}

/// A node's settings, in which only this machine's own address is listed: as a proxy, and for the lab's client.
fn as_deployed(nodes: &Nodes, node: usize) -> Settings {
    let (mut settings, own) = (nodes.settings(node), vec!["127.0.0.1/32".parse().unwrap()]);
    (settings.port.bundles_from, settings.port.proxies) = (own.clone(), own);
    settings
}

/// A reader with a loopback address of their own.
fn reader(number: u8) -> Client {
    let client = Client::builder().local_address(IpAddr::from([127, 2, 0, number]));
    client.no_proxy().danger_accept_invalid_certs(true).build().unwrap()
}

async fn get(reader: &Client, url: String, headers: &[(&str, &str)]) -> Option<Answer> {
    let mut request = reader.get(url);
    for (name, value) in headers {
        request = request.header(*name, *value);
    }
    let response = request.send().await.ok()?;
    let (status, headers) = (response.status(), response.headers().clone());
    Some(Answer { status, headers, body: response.bytes().await.ok()? })
}

/// Asks until the answer is as wanted.
#[track_caller]
fn get_until(nodes: &Nodes, url: &str, what: &str, wanted: impl Fn(&Answer) -> bool) -> Answer {
    let reader = reader(1);
    eventually(what, || nodes.runtime.block_on(get(&reader, url.to_owned(), &[])).filter(&wanted))
}

/// Has 32 members vote, with numbers that [`Nodes::ballot`] does not reach. Half of them are rude.
fn comment(nodes: &Nodes) {
    let (round, key) = (&nodes.stage.round, nodes.runtime.block_on(nodes.client.key()).unwrap());
    let vote = |number: u8| {
        let comment = if number.is_multiple_of(2) { RUDE.into() } else { format!("word {number}") };
        let plaintext = round
            .manifest()
            .form
            .encode(&Ballot { choices: vec![], comment, local: vec![] })
            .unwrap();
        let credential =
            nodes.stage.issuer.credential(round.id(), MemberId(900 + u32::from(number)));
        let submission = credential.submission(key, &plaintext, &[number; 32]).unwrap();
        nodes.client.submit(submission, ServerId(2))
    };
    nodes.runtime.block_on(join_all((0..32).map(vote))).into_iter().for_each(|it| nodes.keep(it));
}

#[test]
fn a_crowd_gets_cacheable_files_at_a_bounded_rate_and_takes_nothing_from_auditors() {
    let mut nodes = Nodes::new();
    nodes.configure(0, &as_deployed(&nodes, 0));
    nodes.open();
    comment(&nodes);
    nodes.close();
    nodes.until_status(0, |status| status.mirror == Mirror::Verified);
    let url = nodes.url(0);
    for path in
        VISIT.into_iter().chain(["/v1/result", "/v1/result.json", "/v1/result.csv", "/v1/roll"])
    {
        eventually(&format!("{path} was not sent again to a reader who had it"), || {
            let ask =
                |headers| nodes.runtime.block_on(get(&reader(1), url.clone() + path, headers));
            let first = ask(&[]).filter(|answer| answer.status == StatusCode::OK)?;
            assert!(
                first.headers["cache-control"].to_str().unwrap().starts_with("public, max-age=")
            );
            let etag = [("if-none-match", first.headers["etag"].to_str().unwrap())];
            ask(&etag).filter(|again| again.status == StatusCode::NOT_MODIFIED)
        });
    }

    // Each reader loads the page and searches, without a pause, on several connections.
    let (began, readers) = (Instant::now(), Vec::from_iter((0..40).map(reader)));
    let read = async |reader: &Client| {
        let mut bytes = 0;
        while began.elapsed().as_secs() < 3 {
            for path in ["/", "/v1/comments?q=word"] {
                bytes += get(reader, url.clone() + path, &[]).await.map_or(0, |it| it.body.len());
            }
        }
        bytes
    };
    let audit = async {
        let (auditor, mut statuses) = (reader(200), Vec::new());
        while began.elapsed().as_secs() < 3 {
            for path in ["/v1/blocks?from=1", "/v1/roll", "/v1/result"] {
                statuses.push(get(&auditor, url.clone() + path, &[]).await.map(|it| it.status));
            }
        }
        statuses
    };
    let crowd = join_all(readers.iter().cycle().take(160).map(read));
    let (bytes, statuses) = nodes.runtime.block_on(async { tokio::join!(crowd, audit) });
    // The rate is 4 MB a second, with a second's worth at once. The rest is for "busy".
    let (bytes, most) = (bytes.iter().sum::<usize>(), 5e6 * (began.elapsed().as_secs_f64() + 1.0));
    assert!(bytes > 0 && (bytes as f64) < most, "{bytes} bytes in {:?}", began.elapsed());
    assert!(statuses.iter().all(|status| *status == Some(StatusCode::OK)), "{statuses:?}");
    nodes.finish(0);
}

#[test]
fn addresses_that_ask_and_never_read_keep_nobody_from_the_record() {
    parmix_system::make_room_for_files();
    // The roll must not fit into a socket's buffers.
    let mut nodes = Nodes::with(json!({"members": 140_000}));
    nodes.configure(0, &as_deployed(&nodes, 0));
    nodes.open();
    nodes.vote(32);
    nodes.close();
    nodes.until_status(0, |status| status.mirror == Mirror::Verified);
    let (port, url) = (nodes.settings(0).listen.http, nodes.url(0));
    let request = format!("GET {}/v1/roll HTTP/1.1\r\nhost: x\r\n\r\n", nodes.prefix());
    let stall = async |number: u8| {
        let socket = TcpSocket::new_v4().ok()?;
        socket.set_recv_buffer_size(4096).ok()?;
        socket.bind(([127, 200, 0, number], 0).into()).ok()?;
        let (mut stream, mut status) = (socket.connect(port).await.ok()?, [0; 12]);
        stream.write_all(request.as_bytes()).await.ok()?;
        stream.read_exact(&mut status).await.ok()?;
        assert!(status.ends_with(b"200"), "reader {number} was kept out by those before it");
        Some(stream)
    };
    let stalled =
        Vec::from_iter((1..=200).map(|number| {
            eventually("a download began", || nodes.runtime.block_on(stall(number)))
        }));

    // An auditor's browser, on a page of another origin.
    let page = [("origin", "https://audit.example.org")];
    let mut blobs = fs::read_dir(nodes.in_round(0, "data/blobs"))
        .unwrap()
        .flatten()
        .map(|file| format!("/v1/blobs/{}", file.file_name().display()));
    let auditor = reader(1);
    let fetch = |path: &str, headers: &[_]| {
        eventually("an answer came", || {
            nodes.runtime.block_on(get(&auditor, url.clone() + path, headers))
        })
    };
    let blob = blobs.find(|path| fetch(path, &page).status == StatusCode::OK).unwrap();
    assert_eq!(fetch("/v1/blocks?from=1", &page).headers["access-control-allow-origin"], "*");
    for (path, first) in [("/v1/roll", 300_000), (&blob, 7)] {
        let (whole, range) = (fetch(path, &page).body, format!("bytes={first}-"));
        let rest = eventually("an answer came", || {
            nodes.runtime.block_on(get(&auditor, url.clone() + path, &[page[0], ("range", &range)]))
        });
        assert_eq!((rest.status, rest.body), (StatusCode::PARTIAL_CONTENT, whole.slice(first..)));
        assert_eq!(
            rest.headers["content-range"],
            format!("bytes {first}-{}/{}", whole.len() - 1, whole.len())
        );
        assert_eq!(rest.headers["access-control-expose-headers"], "*");
        assert_eq!(fetch(path, &[("range", "bytes=1-2")]).body, whole.slice(1..3));
        assert_eq!(
            fetch(path, &[("range", "bytes=999999999-")]).status,
            StatusCode::RANGE_NOT_SATISFIABLE
        );
    }
    let preflight =
        auditor.request(Method::OPTIONS, url.clone() + &blob).header(page[0].0, page[0].1);
    let preflight = preflight
        .header("access-control-request-method", "GET")
        .header("access-control-request-headers", "range");
    let allowed = nodes.runtime.block_on(async { preflight.send().await }).unwrap();
    assert_eq!(allowed.headers()["access-control-allow-headers"], "*");
    nodes.finish(0);
    drop(stalled);
}

/// The real nginx, with the shipped file and only its addresses and paths changed.
struct Nginx {
    _front: Front,
    /// The round's address on it.
    url: String,
}

impl Nginx {
    fn before(nodes: &Nodes, node: usize) -> Self {
        let dir = nodes.path("nginx");
        fs::create_dir(&dir).unwrap();
        let certified = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
        fs::write(dir.join("chain.pem"), certified.cert.pem()).unwrap();
        fs::write(dir.join("chain.key"), certified.signing_key.serialize_pem()).unwrap();
        // No other test listens on this address, so the port stays free.
        let address = TcpListener::bind("127.2.1.1:0").unwrap().local_addr().unwrap();
        let front = Front::start(&dir, address, nodes.settings(node).listen.http, 1).unwrap();
        let nginx = Self { _front: front, url: format!("https://{address}{}", nodes.prefix()) };
        get_until(nodes, &format!("{}/", nginx.url), "nginx answered", |it| it.status.is_success());
        nginx
    }
}

/// How many of the public page's requests a node has answered.
fn answered(nodes: &Nodes, node: usize) -> u64 {
    let metrics = Client::builder().no_proxy().build().unwrap();
    let metrics = nodes.runtime.block_on(get(&metrics, nodes.url(node) + "/metrics", &[])).unwrap();
    let routes = VISIT.map(|path| format!("route=\"{}\"", path.split('?').next().unwrap()));
    let text = String::from_utf8_lossy(&metrics.body);
    let counts = text.lines().filter(|line| routes.iter().any(|route| line.contains(route)));
    counts.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
}

/// 300 visits through nginx cost the node one request a second for each file at most.
fn assert_crowd_is_absorbed(nodes: &Nodes, nginx: &Nginx, node: usize) {
    let (before, began) = (answered(nodes, node), Instant::now());
    let visit = async |number: u8| {
        let reader = reader(number);
        for (turn, path) in VISIT.into_iter().cycle().take(10 * VISIT.len()).enumerate() {
            // Neither a query nor a spelling of the encodings is a way round the cache.
            let query =
                if path.contains('?') { String::new() } else { format!("?{number}-{turn}") };
            let encodings = [("accept-encoding", &*format!("gzip, x{number}-{turn}"))];
            get(&reader, format!("{}{path}{query}", nginx.url), &encodings).await.unwrap();
        }
    };
    nodes.runtime.block_on(join_all((10..40).map(visit)));
    let (asked, seconds) = (answered(nodes, node) - before, began.elapsed().as_secs());
    let most = VISIT.len() as u64 * (seconds + 2);
    assert!((1..=most).contains(&asked), "{asked} of 1,800 reached the node in {seconds} s");
}

/// The proxy's own address has no limit. So if a reader is told "busy" after the seal, the node has seen theirs.
fn assert_limits_go_by_the_members_address(nodes: &Nodes, nginx: &Nginx) {
    let look_up = async |reader: &Client, claimed: &str| {
        let forged = [("x-forwarded-for", claimed)];
        get(reader, format!("{}/v1/members/1", nginx.url), &forged).await.unwrap().status
    };
    let greedy = reader(100);
    eventually("a reader who claims the proxy's address was told busy", || {
        let statuses = join_all((0..200).map(|_| look_up(&greedy, "127.0.0.1")));
        nodes.runtime.block_on(statuses).contains(&StatusCode::SERVICE_UNAVAILABLE).then_some(())
    });
    let neighbour = nodes.runtime.block_on(look_up(&reader(101), "127.2.0.100"));
    assert_eq!(neighbour, StatusCode::NOT_FOUND);
    let metrics = nodes.runtime.block_on(get(&reader(101), format!("{}/metrics", nginx.url), &[]));
    assert_eq!(metrics.unwrap().status, StatusCode::FORBIDDEN);
}

#[test]
fn nginx_absorbs_a_crowd_and_soon_forgets_a_hidden_comment_and_a_withdrawn_result() {
    // Two liars are too many, and falsify the result. Node 2 serves it until it is made to verify.
    let mut nodes = Nodes::new();
    let mut settings = as_deployed(&nodes, 2);
    settings.verify = false;
    nodes.configure(2, &settings);
    nodes.start_liar(0, "--as replace --accomplices 1");
    nodes.start_liar(1, "--as false-attest --accomplices 0");
    nodes.open();
    comment(&nodes);
    let nginx = Nginx::before(&nodes, 2);
    let [result, comments] = ["/v1/result", "/v1/comments"].map(|path| nginx.url.clone() + path);
    assert_crowd_is_absorbed(&nodes, &nginx, 2);

    nodes.close();
    get_until(&nodes, &result, "nginx had the result", |it| it.status.is_success());
    assert_limits_go_by_the_members_address(&nodes, &nginx);
    get_until(&nodes, &comments, "nginx had the comments", |it| it.has(RUDE));
    assert_crowd_is_absorbed(&nodes, &nginx, 2);

    for url in [&result, &comments] {
        let kept = get_until(&nodes, url, "nginx answered", |it| it.status.is_success());
        assert_eq!(kept.headers["cache-control"], "public, max-age=5, stale-while-revalidate=5");
    }
    let hidden = [Moderation::fingerprint(RUDE)].into();
    nodes.round_folder(2).set_moderation(&Moderation { show: true, hidden }).unwrap();
    let is_clean = |it: &Answer| it.status.is_success() && !it.has(RUDE);
    assert!(get_until(&nodes, &comments, "nginx forgot the comment", is_clean).has("word"));

    nodes.kill(2);
    settings.verify = true;
    nodes.configure(2, &settings);
    nodes.start(2);
    get_until(&nodes, &result, "nginx forgot the result", |it| it.has("withdrew"));
}
